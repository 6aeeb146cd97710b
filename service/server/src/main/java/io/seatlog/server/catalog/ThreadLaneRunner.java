package io.seatlog.server.catalog;

import io.seatlog.catalog.state.LaneRunner;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Runs the first lane on the calling thread, and then each that no helper thread has started, so a late helper delays nothing. */
public final class ThreadLaneRunner implements LaneRunner {
    /** With fewer cores, helpers would only displace the other stages. */
    private static final int CORES_PER_HELPER = 2;

    private static final int HELPER_COUNT =
            Math.min(MAX_COMMAND_LANES - 1, Runtime.getRuntime().availableProcessors() / CORES_PER_HELPER);

    /** Starts its threads at their first task. With the default queue, the second would wake only after the first. */
    private static final Executor HELPERS = new ThreadPoolExecutor(
            Math.max(1, HELPER_COUNT),
            Math.max(1, HELPER_COUNT),
            0,
            TimeUnit.SECONDS,
            new LinkedTransferQueue<>(),
            Thread.ofPlatform().daemon().name("catalog-lane-", 1).factory());

    /** About the time that parking and waking would take. */
    private static final long MAX_SPIN_NANOS = 50_000;

    @Override
    public void runLanes(int laneCount, IntConsumer lane) {
        var window = new RunningWindow(laneCount, lane);

        for (int count = Math.min(HELPER_COUNT, laneCount - 1); count > 0; count--) {
            HELPERS.execute(window::runUnclaimedLanes);
        }
        window.runLane(0);
        window.runUnclaimedLanes();
        window.awaitLanes();
    }

    private static final class RunningWindow {
        private final Thread caller = Thread.currentThread();
        private final int laneCount;
        private final IntConsumer lane;
        private final AtomicInteger nextLane = new AtomicInteger(1);
        private final AtomicInteger unfinishedCount;
        private volatile @Nullable Throwable failure;

        RunningWindow(int laneCount, IntConsumer lane) {
            this.laneCount = laneCount;
            this.lane = lane;
            unfinishedCount = new AtomicInteger(laneCount);
        }

        void runUnclaimedLanes() {
            for (int index; (index = nextLane.getAndIncrement()) < laneCount; ) {
                runLane(index);
            }
        }

        @SuppressWarnings("ReferenceEquality")
        void runLane(int index) {
            try {
                lane.accept(index);
            } catch (RuntimeException | Error cause) {
                failure = cause;
            }
            if (unfinishedCount.decrementAndGet() == 0 && Thread.currentThread() != caller) {
                LockSupport.unpark(caller);
            }
        }

        void awaitLanes() {
            long startNanos = System.nanoTime();
            while (unfinishedCount.get() > 0) {
                if (System.nanoTime() - startNanos < MAX_SPIN_NANOS) {
                    Thread.onSpinWait();
                } else {
                    LockSupport.park(this);
                }
            }
            if (failure instanceof RuntimeException exception) {
                throw exception;
            }
            if (failure instanceof Error error) {
                throw error;
            }
        }
    }
}
