package io.seatlog.server.connection;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.concurrent.TimeUnit;

/**
 * Measures for how long an event loop has been reading. It reads all ready sockets before it runs the tasks that submit
 * commands and send results, so nothing is answered meanwhile. Confined to that loop.
 */
public final class ReadTurn {
    private static final long MAX_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Once calls are refused anyway, longer turns would only add latency. */
    private static final long MAX_SHEDDING_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long SHEDDING_DURATION_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A turn with fewer calls is long because of a pause, not because of the load. */
    private static final int MIN_CALL_COUNT = 256;

    /** {@link #MIN_CALL_COUNT} shorter reads delay a turn little. */
    private static final long MIN_SLOW_READ_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    private static final long MAX_SLOW_READS_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final FastThreadLocal<ReadTurn> CURRENT = new FastThreadLocal<>() {
        @Override
        protected ReadTurn initialValue() {
            return new ReadTurn();
        }
    };

    private boolean isRunning;
    private long startNanos;
    private int callCount;
    private long slowReadsNanos;
    private long sheddingEndNanos = System.nanoTime();

    private ReadTurn() {}

    public static ReadTurn getCurrentTurn() {
        return CURRENT.get();
    }

    void recordRead(EventExecutor loop) {
        if (!isRunning) {
            isRunning = true;
            callCount = 0;
            slowReadsNanos = 0;
            startNanos = System.nanoTime();
            loop.execute(() -> isRunning = false);
        }
    }

    /** Counts the time that building the answer of a stale read has taken. */
    public void chargeStaleRead(long durationNanos) {
        slowReadsNanos += durationNanos < MIN_SLOW_READ_NANOS ? 0 : durationNanos;
    }

    /** Returns false if another thread must build the answers of this turn's remaining stale reads. */
    public boolean hasTimeForStaleRead() {
        return !isRunning || slowReadsNanos < MAX_SLOW_READS_NANOS;
    }

    /** Counts a unary call, an HTTP request or a batch of a stream, and returns false if it has to be refused. */
    public boolean admitCall() {
        long nowNanos = System.nanoTime();
        long maxNanos = nowNanos - sheddingEndNanos < 0 ? MAX_SHEDDING_NANOS : MAX_NANOS;
        if (!isRunning || ++callCount <= MIN_CALL_COUNT || nowNanos - startNanos <= maxNanos) {
            return true;
        }
        sheddingEndNanos = nowNanos + SHEDDING_DURATION_NANOS;
        return false;
    }
}
