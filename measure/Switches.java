/** An agent that copies a properties file into the system properties every 200 ms. */
public class Switches {
    public static void premain(String path) {
        Thread.ofPlatform().daemon().name("switches").start(() -> {
            while (true) {
                try (var input = new java.io.FileInputStream(path)) { Thread.sleep(200); System.getProperties().load(input); } catch (Exception _) { java.util.concurrent.locks.LockSupport.parkNanos(200_000_000); }
            }
        });
    }
}
