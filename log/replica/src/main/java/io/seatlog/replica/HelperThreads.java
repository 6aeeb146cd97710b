package io.seatlog.replica;

import io.seatlog.command.Probe;
import io.seatlog.applier.Helpers;
import java.time.Duration;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The threads that take over all of the executor's work outside the state machine while it has a backlog. */
public final class HelperThreads {
    /** With fewer cores the threads would only take turns. */
    private static final int MIN_CORE_COUNT = 4;

    /** Waking a thread takes about 30 µs on a virtual machine; see journal/executor-pipeline.md. */
    private static final int HANDOFF_COMMANDS = 50;

    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(10);

    private HelperThreads() {}

    /** The threads end when they are idle, so the result needs no closing. The applier bounds its queue. */
    public static Helpers createHelpers() {
        if (Runtime.getRuntime().availableProcessors() < MIN_CORE_COUNT) {
            return Helpers.NONE;
        }
        var pool = new ThreadPoolExecutor(
                Helpers.MAX_COUNT,
                Helpers.MAX_COUNT,
                IDLE_TIMEOUT.toNanos(),
                TimeUnit.NANOSECONDS,
                new LinkedBlockingQueue<>() {
                    private final java.util.concurrent.atomic.AtomicBoolean isSpinning = new java.util.concurrent.atomic.AtomicBoolean();

                    @Override
                    public Runnable poll(long timeout, TimeUnit unit) throws InterruptedException {
                        if (Probe.has('H') && isSpinning.compareAndSet(false, true)) {
                            for (long t = System.nanoTime(); isEmpty() && System.nanoTime() - t < 2_000_000; ) {
                                Thread.onSpinWait();
                            }
                            isSpinning.set(false);
                        }
                        return super.poll(timeout, unit);
                    }
                },
                Thread.ofPlatform().daemon().name("seatlog-helper").factory());
        pool.allowCoreThreadTimeOut(true);
        return new Helpers(pool, HANDOFF_COMMANDS);
    }
}
