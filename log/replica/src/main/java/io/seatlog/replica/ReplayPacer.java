package io.seatlog.replica;

import com.google.common.util.concurrent.Uninterruptibles;
import io.seatlog.command.ExecutionListener;
import java.time.Duration;

/** Keeps the execution of a log before the start from outrunning the listener. */
final class ReplayPacer {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(1);

    /** The listener holds the unwritten commands of at most two such steps. */
    private static final long STEP_BYTES = 4 << 20;

    private final ExecutionListener listener;
    private long stepBytes;
    private long stepStartMicros;

    ReplayPacer(ExecutionListener listener) {
        this.listener = listener;
    }

    void onRecordReplayed(int byteCount, long watermarkMicros) {
        stepBytes += byteCount;
        if (stepBytes >= STEP_BYTES) {
            waitUntilDurable(stepStartMicros);
            stepBytes = 0;
            stepStartMicros = watermarkMicros;
        }
    }

    /** @throws IllegalStateException after a timeout; the log may be a needed copy of the commands, so it must stay */
    void waitUntilDurable(long watermarkMicros) {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (!listener.requestDurability(watermarkMicros)) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IllegalStateException(
                        "the log must be executed before the start, but the execution listener has not stored its commands within "
                                + TIMEOUT.toSeconds()
                                + " s; for a change feed, repair its disk or start the peers, and start again");
            }
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
    }
}
