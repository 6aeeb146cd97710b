package io.seatlog.bench.check;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;

/** Lets the checker yield to replicas on the same machine. The JVM ignores {@link Thread#setPriority} on Linux. */
final class ThreadPriority {
    private static final int NICE_VALUE = 10;

    private static final int PRIO_PROCESS = 0;

    private ThreadPriority() {}

    /** Does nothing if the thread's priority is lower already and may not be raised. See journal/throughput.md. */
    @SuppressWarnings("restricted")
    static void lowerCurrentThread() {
        // Other systems would apply it to the whole process.
        if (!System.getProperty("os.name").equals("Linux")) {
            return;
        }
        Linker linker = Linker.nativeLinker();
        try {
            linker.downcallHandle(
                            linker.defaultLookup().findOrThrow("setpriority"),
                            FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT))
                    .invokeExact(PRIO_PROCESS, 0, NICE_VALUE);
        } catch (Throwable exception) {
            throw new IllegalStateException("setpriority with the nice value " + NICE_VALUE + " failed", exception);
        }
    }
}
