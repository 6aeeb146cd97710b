package io.seatlog.server.submission;

import io.netty.util.concurrent.FastThreadLocal;
import java.util.concurrent.TimeUnit;

/**
 * Tells an event loop that receives commands all the time to read them once per batch of the log, just before that closes.
 * Confined to that loop. See journal/critical-path-turns.md.
 */
public final class ReadPacer {
    /** Covers the timer's lateness, and the reading of a batch of streamed commands. */
    private static final long MIN_LEAD_NANOS = 400_000;

    /** A shorter sleep saves no wake-up. */
    private static final long MIN_DELAY_NANOS = 200_000;

    /** What it takes to read one call or one message of a stream. */
    private static final long LEAD_NANOS_PER_MESSAGE = 20_000;

    private static final long WINDOW_NANOS = 100_000_000;

    /** At a lower rate, a sleep saves few wake-ups, and would delay the loop's other requests. */
    private static final int MIN_MESSAGES_PER_WINDOW = 50;

    private static final FastThreadLocal<ReadPacer> CURRENT = new FastThreadLocal<>() {
        @Override
        protected ReadPacer initialValue() {
            return new ReadPacer(System.nanoTime());
        }
    };

    private long windowStartNanos;
    private int messageCount;
    private long previousMessageCount;

    ReadPacer(long nowNanos) {
        windowStartNanos = nowNanos;
    }

    public static ReadPacer getCurrentPacer() {
        return CURRENT.get();
    }

    void recordMessage() {
        messageCount++;
    }

    /** Returns for how long the loop may leave its sockets unread, if the log's next batch closes in {@code slackMicros}. */
    public long computeDelayNanos(long slackMicros, long nowNanos) {
        if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
            previousMessageCount = messageCount * WINDOW_NANOS / (nowNanos - windowStartNanos);
            windowStartNanos = nowNanos;
            messageCount = 0;
        }
        if (previousMessageCount < MIN_MESSAGES_PER_WINDOW) {
            return 0;
        }
        long slackNanos = TimeUnit.MICROSECONDS.toNanos(slackMicros);
        long expectedMessageCount = previousMessageCount * slackNanos / WINDOW_NANOS;
        long delayNanos = slackNanos - MIN_LEAD_NANOS - expectedMessageCount * LEAD_NANOS_PER_MESSAGE;
        return delayNanos < MIN_DELAY_NANOS ? 0 : delayNanos;
    }
}
