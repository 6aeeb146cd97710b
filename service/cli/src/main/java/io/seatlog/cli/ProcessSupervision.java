package io.seatlog.cli;

import io.seatlog.server.warmup.Warmup;
import java.util.concurrent.ExecutionException;
import org.slf4j.LoggerFactory;

/** Ends a replica or a reader that has failed with an exit code after which a supervisor restarts it. */
final class ProcessSupervision {
    private static volatile boolean isStopping;

    private ProcessSupervision() {}

    /** Otherwise the process would stay ready without the thread's work. */
    static void haltOnUncaughtException() {
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            ThreadGroup group = Thread.currentThread().getThreadGroup();
            boolean isDisposable = group != null && group.getName().equals(Warmup.THREAD_GROUP_NAME);
            try {
                LoggerFactory.getLogger(ProcessSupervision.class)
                        .error("The thread {} has failed", thread.getName(), failure);
            } finally {
                if (!isStopping && !isDisposable) {
                    AsyncErrorStream.drainStream();
                    Runtime.getRuntime().halt(ExitCode.ERROR);
                }
            }
        });
    }

    /** A stop closes resources under running threads, and has its own exit code. */
    static void setStopping(boolean newIsStopping) {
        isStopping = newIsStopping;
    }

    /** Only a start can have invalid input, whose exit code prevents a restart. */
    static ExecutionException convertRuntimeFailure(ExecutionException failure) {
        return failure.getCause() instanceof IllegalArgumentException cause
                ? new ExecutionException(new IllegalStateException(cause.getMessage(), cause))
                : failure;
    }
}
