package io.seatlog.config;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/** Lowers the priority of background threads. The JVM ignores {@link Thread#setPriority} on Linux. */
public final class ThreadPriority {
    private static final int NICE_VALUE = 10;

    private static final int PRIO_PROCESS = 0;
    private static final int CURRENT_THREAD_ID = 0;
    private static final String TASK_DIRECTORY = "/proc/self/task";

    private ThreadPriority() {}

    /** See journal/throughput.md. */
    public static void lowerCurrentThread() {
        lowerThread(CURRENT_THREAD_ID);
    }

    /**
     * A burst or a crash makes new code hot, and the optimizing compiler would then take most of the CPU time. It covers
     * the existing threads, which are all with -XX:-UseDynamicNumberOfCompilerThreads. See journal/storm-size-varies.md.
     */
    public static void lowerCompilerThreads() {
        for (String threadId : Objects.requireNonNullElse(new File(TASK_DIRECTORY).list(), new String[0])) {
            if (isCompilerThread(threadId)) {
                lowerThread(Integer.parseInt(threadId));
            }
        }
    }

    private static boolean isCompilerThread(String threadId) {
        try {
            return Files.readString(Path.of(TASK_DIRECTORY, threadId, "comm")).startsWith("C2 Compiler");
        } catch (IOException _) {
            // The thread has ended.
            return false;
        }
    }

    /** Does nothing if the thread's priority is lower already and may not be raised. */
    @SuppressWarnings("restricted")
    private static void lowerThread(int threadId) {
        // Other systems would apply it to the whole process.
        if (!System.getProperty("os.name").equals("Linux")) {
            return;
        }
        Linker linker = Linker.nativeLinker();
        try {
            linker.downcallHandle(
                            linker.defaultLookup().findOrThrow("setpriority"),
                            FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT))
                    .invokeExact(PRIO_PROCESS, threadId, NICE_VALUE);
        } catch (Throwable exception) {
            throw new IllegalStateException("setpriority with the nice value " + NICE_VALUE + " failed", exception);
        }
    }
}
