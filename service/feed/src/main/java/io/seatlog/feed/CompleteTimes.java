package io.seatlog.feed;

import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Defines "complete through the time T": every change whose timestamp is at most T is included. A feed that is complete through a rank
 * is not complete through the same time, since a change's rank can exceed its timestamp. Thread-safe, with one writer.
 */
public final class CompleteTimes {
    /**
     * The assumed bound of a rank's lead over its timestamp, where nothing is recorded. One predecessor adds at most a second, and usually
     * less than a message delay.
     */
    public static final long MAX_RANK_LEAD_MICROS = 10_000_000;

    private final NavigableMap<Long, Long> completeMicrosByRank = new ConcurrentSkipListMap<>();
    private long lastCompleteMicros;

    /** Returns the last millisecond that {@code completeMicros} covers entirely. */
    public static long toCompleteMillis(long completeMicros) {
        return Math.max(0, (completeMicros + 1) / 1000 - 1);
    }

    /** Returns the last microsecond of the millisecond {@code millis}. */
    public static long toEndMicros(long millis) {
        return millis * 1000 + 999;
    }

    /** Records that no change above {@code rankMicros} has a timestamp up to {@code completeMicros}. */
    public void addSample(long rankMicros, long completeMicros) {
        if (toCompleteMillis(completeMicros) > toCompleteMillis(lastCompleteMicros)) {
            lastCompleteMicros = completeMicros;
            completeMicrosByRank.put(rankMicros, completeMicros);
            // The lead is as good a bound as older samples.
            while (completeMicrosByRank.firstKey() < rankMicros - MAX_RANK_LEAD_MICROS) {
                completeMicrosByRank.pollFirstEntry();
            }
        }
    }

    /** Returns a timestamp through which the changes up to {@code rankMicros} are complete. */
    public long findCompleteMicros(long rankMicros) {
        Map.Entry<Long, Long> sample = completeMicrosByRank.floorEntry(rankMicros);
        return Math.max(rankMicros - MAX_RANK_LEAD_MICROS, sample == null ? 0 : sample.getValue());
    }
}
