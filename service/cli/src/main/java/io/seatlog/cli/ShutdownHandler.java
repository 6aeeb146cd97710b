package io.seatlog.cli;

/** While open, makes SIGINT and SIGTERM close a resource and then end the process with exit code 0. */
final class ShutdownHandler implements AutoCloseable {
    private final Thread hook;

    ShutdownHandler(AutoCloseable resource) {
        hook = new Thread(() -> closeAndHalt(resource), "shutdown");
        Runtime.getRuntime().addShutdownHook(hook);
    }

    /** Halting replaces the JVM's exit code for a signal, 128 + its number, which supervisors count as a failure. */
    private static void closeAndHalt(AutoCloseable resource) {
        ProcessSupervision.setStopping(true);
        int exitCode = ExitCode.OK;
        try {
            resource.close();
        } catch (Exception e) {
            System.err.println("seatlog: the shutdown failed: " + e);
            exitCode = ExitCode.ERROR;
        }
        AsyncErrorStream.drainStream();
        Runtime.getRuntime().halt(exitCode);
    }

    @Override
    public void close() {
        try {
            Runtime.getRuntime().removeShutdownHook(hook);
        } catch (IllegalStateException _) {
            // A signal has arrived, and the hook decides the exit code.
        }
    }
}
