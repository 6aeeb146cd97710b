package io.seatlog.server.catalog;

import io.seatlog.catalog.state.LaneRunner;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the first lane on the calling thread, and then each that no helper thread has started, so a late helper delays nothing.
 * It uses as few helpers as end with the first lane, since waking one costs as much as a short lane. See journal/catalog-fast-path.md.
 */
public final class ThreadLaneRunner implements LaneRunner {
    /** With fewer cores, helpers would only displace the other stages. */
    private static final int CORES_PER_HELPER = 2;

    private static final int MAX_HELPER_COUNT =
            Math.min(MAX_COMMAND_LANES - 1, Runtime.getRuntime().availableProcessors() / CORES_PER_HELPER);

    /** Starts its threads at their first task. With the default queue, the second would wake only after the first. */
    private static final Executor HELPERS = new ThreadPoolExecutor(
            Math.max(1, MAX_HELPER_COUNT),
            Math.max(1, MAX_HELPER_COUNT),
            0,
            TimeUnit.SECONDS,
            new LinkedTransferQueue<>(),
            Thread.ofPlatform().daemon().name("catalog-lane-", 1).factory());

    /** About the time that parking and waking take on a virtual machine. */
    private static final long MAX_SPIN_NANOS = 100_000;

    /** The caller takes this much of the other lanes, in durations of the first, before another helper starts. */
    private static final double CALLER_SHARE = 0.4;

    private static final double RATIO_STEP = 0.02;

    /** The helpers that are queued, running or spinning. */
    private final AtomicInteger activeHelperCount = new AtomicInteger();

    private volatile @Nullable RunningWindow currentWindow;

    /** The recent median duration of all other lanes, divided by that of the first. A mean would count the time of a descheduled helper as work. */
    private double workRatio = 1;

    @Override
    public void runLanes(int laneCount, IntConsumer lane) {
        if (laneCount == 1) {
            lane.accept(0);
            return;
        }
        int helperCount = Math.clamp((long) Math.ceil(workRatio - CALLER_SHARE), 1, laneCount - 1);
        var window = new RunningWindow(laneCount, Math.min(helperCount, MAX_HELPER_COUNT), lane);
        currentWindow = window;
        startHelper(window);
        long firstNanos = window.runLane(0);
        window.runUnclaimedLanes();
        window.awaitLanes();
        currentWindow = null;
        window.throwFailure();
        double ratio = (double) (window.totalNanos.get() - firstNanos) / Math.max(1, firstNanos);
        workRatio = Math.min(MAX_COMMAND_LANES, workRatio + Math.copySign(RATIO_STEP, ratio - workRatio));
    }

    @Override
    public void pauseReader(long nanos) {
        LockSupport.parkNanos(nanos);
    }

    /** Each helper starts the next, so the caller makes at most one system call. */
    private void startHelper(RunningWindow window) {
        int activeCount = activeHelperCount.get();
        if (activeCount < window.helperCount && activeHelperCount.compareAndSet(activeCount, activeCount + 1)) {
            HELPERS.execute(this::helpWithWindows);
        }
    }

    /** Stays for the next window, which in a backlog follows sooner than a parked thread wakes. */
    private void helpWithWindows() {
        long idleSinceNanos = System.nanoTime();
        do {
            RunningWindow window = currentWindow;
            if (window == null || !window.hasUnclaimedLanes()) {
                Thread.onSpinWait();
                continue;
            }
            int activeCount = activeHelperCount.get();
            if (activeCount > window.helperCount && activeHelperCount.compareAndSet(activeCount, activeCount - 1)) {
                return;
            }
            startHelper(window);
            window.runUnclaimedLanes();
            idleSinceNanos = System.nanoTime();
        } while (System.nanoTime() - idleSinceNanos < MAX_SPIN_NANOS);
        activeHelperCount.decrementAndGet();
    }

    private static final class RunningWindow {
        final int helperCount;
        final AtomicLong totalNanos = new AtomicLong();

        private final Thread caller = Thread.currentThread();
        private final int laneCount;
        private final IntConsumer lane;
        private final AtomicInteger nextLane = new AtomicInteger(1);
        private final AtomicInteger unfinishedCount;
        private volatile @Nullable Throwable failure;

        RunningWindow(int laneCount, int helperCount, IntConsumer lane) {
            this.laneCount = laneCount;
            this.helperCount = helperCount;
            this.lane = lane;
            unfinishedCount = new AtomicInteger(laneCount);
        }

        boolean hasUnclaimedLanes() {
            return nextLane.get() < laneCount;
        }

        void runUnclaimedLanes() {
            for (int index; (index = nextLane.getAndIncrement()) < laneCount; ) {
                runLane(index);
            }
        }

        /** Returns its duration in nanoseconds. */
        @SuppressWarnings("ReferenceEquality")
        long runLane(int index) {
            long startNanos = System.nanoTime();
            try {
                lane.accept(index);
            } catch (RuntimeException | Error cause) {
                failure = cause;
            }
            long elapsedNanos = System.nanoTime() - startNanos;
            totalNanos.addAndGet(elapsedNanos);
            if (unfinishedCount.decrementAndGet() == 0 && Thread.currentThread() != caller) {
                LockSupport.unpark(caller);
            }
            return elapsedNanos;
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
        }

        void throwFailure() {
            if (failure instanceof RuntimeException exception) {
                throw exception;
            }
            if (failure instanceof Error error) {
                throw error;
            }
        }
    }
}
