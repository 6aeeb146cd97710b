package io.seatlog.cli;

import java.time.Duration;
import java.util.function.LongSupplier;

/** Ends a process whose stop hangs, also if the monotonic clock keeps stepping back. */
final class StopTimeout {
    /** The systemd unit sends SIGKILL after 30 s, but not to a process that stops by itself. */
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private StopTimeout() {}

    static void startTimeout() {
        Thread.ofPlatform().name("stop-timeout").daemon().start(() -> {
            waitUntilElapsed(TIMEOUT, System::nanoTime);
            System.err.println("seatlog: the shutdown has not finished within " + TIMEOUT.toSeconds() + " s");
            AsyncErrorStream.drainStream();
            Runtime.getRuntime().halt(ExitCode.ERROR);
        });
    }

    /** Counts only forward steps of {@code nanoClock}. It polls, since a backward step extends every timed wait. */
    static void waitUntilElapsed(Duration duration, LongSupplier nanoClock) {
        long remainingNanos = duration.toNanos();
        long previousNanos = nanoClock.getAsLong();
        while (remainingNanos > 0) {
            Thread.onSpinWait();
            long nanos = nanoClock.getAsLong();
            remainingNanos -= Math.max(0, nanos - previousNanos);
            previousNanos = nanos;
        }
    }
}
