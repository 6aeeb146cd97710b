package io.seatlog.transport;

public final class X {
    public static volatile long turn = 4000, inline = 1, pacer = 1, critical = 1, early = 0, emu = 1, own = 1, tail = 1, a = 0, b = 0, c = 0;
    static long A, T;
    static final java.util.Map<String, int[]> H = new java.util.concurrent.ConcurrentHashMap<>();
    public static void record(String name, long micros) {
        H.computeIfAbsent(name, _ -> new int[20000])[Math.clamp(micros / 20, 0, 19999)]++;
    }
    static {
        String file = System.getenv("SEATLOG_SWITCHES");
        if (file != null) Thread.ofPlatform().daemon().name("x").start(() -> {
            String last = "";
            try {
                while (true) {
                    String text = java.nio.file.Files.readString(java.nio.file.Path.of(file));
                    if (!text.equals(last)) {
                        last = text;
                        long al = ((com.sun.management.ThreadMXBean) java.lang.management.ManagementFactory.getThreadMXBean()).getTotalThreadAllocatedBytes(), t = System.nanoTime();
                        var out = new StringBuilder((al - A) * 1000 / (t - T) + "MB/s "); A = al; T = t;
                        new java.util.TreeMap<>(H).forEach((k, h) -> {
                            long n = 0, s = 0; for (int v : h) n += v;
                            int p50 = 0, p99 = 0;
                            for (int i = 0; i < h.length; i++) { if (s < n * 0.5) p50 = i; if (s < n * 0.99) p99 = i; s += h[i]; }
                            out.append(String.format("%s=%.1f/%.1f ", k, p50 / 50.0, p99 / 50.0));
                        });
                        if (!H.isEmpty()) java.nio.file.Files.writeString(java.nio.file.Path.of(file + "." + ProcessHandle.current().pid()), out);
                        H.clear();
                        for (String line : text.split("\n")) if (line.contains("=")) X.class.getField(line.split("=")[0]).setLong(null, Long.parseLong(line.split("=")[1]));
                    }
                    Thread.sleep(200);
                }
            } catch (Exception e) { e.printStackTrace(); }
        });
    }
}
