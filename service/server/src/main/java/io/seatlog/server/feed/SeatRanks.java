package io.seatlog.server.feed;

import io.seatlog.command.Command;
import java.util.BitSet;
import org.agrona.collections.Long2LongHashMap;

/** Caches the rank of the last command on the most recently used seats. Two tables in turn evict without a scan. */
final class SeatRanks {
    /** A key and a value in each of the two tables. */
    static final int BYTES_PER_SLOT = 4 * Long.BYTES;

    /** Raises no rank, and differs from the tables' missing value. */
    private static final long MIN_RANK_MICROS = 1;

    private final int maxSeatCount;
    private final int slotMask;
    /** Has the low bits of the seats from {@link #addSeats}, and spares {@link #restoreRank} most lookups. */
    private final BitSet addedSeatFilter = new BitSet();

    private Long2LongHashMap ranksBySeat = new Long2LongHashMap(0);
    private Long2LongHashMap previousRanksBySeat = new Long2LongHashMap(0);
    private long maxRankMicros;
    private long previousMaxRankMicros;
    private long maxEvictedRankMicros;

    /** @param slotCount a power of two, and at least 4,096 */
    SeatRanks(int slotCount) {
        // A table doubles at a load factor of 0.65, so one more command of 64 seats still fits.
        maxSeatCount = slotCount / 8 * 5;
        slotMask = slotCount - 1;
    }

    int getMaxSeatCount() {
        return maxSeatCount;
    }

    long getMaxEvictedRankMicros() {
        return maxEvictedRankMicros;
    }

    /** Makes room for {@code seatCount} more seats. No other method evicts. */
    void reserveSeats(int seatCount) {
        addedSeatFilter.clear();
        if (ranksBySeat.size() + seatCount > maxSeatCount) {
            Long2LongHashMap evicted = previousRanksBySeat;
            evicted.clear();
            maxEvictedRankMicros = Math.max(maxEvictedRankMicros, previousMaxRankMicros);
            previousRanksBySeat = ranksBySeat;
            previousMaxRankMicros = maxRankMicros;
            ranksBySeat = evicted;
            maxRankMicros = 0;
        }
    }

    /** Makes {@link #restoreRank} apply to the seats of {@code command}, until the next {@link #reserveSeats}. */
    void addSeats(Command command) {
        for (int index = 0; index < command.getKeyCount(); index++) {
            ranksBySeat.putIfAbsent(command.getKey(index), MIN_RANK_MICROS);
            addedSeatFilter.set((int) command.getKey(index) & slotMask);
        }
    }

    /** Takes the rank of an earlier {@code command}, which may have been evicted, for the added seats. */
    void restoreRank(Command command, long rankMicros) {
        for (int index = 0; index < command.getKeyCount(); index++) {
            if (!addedSeatFilter.get((int) command.getKey(index) & slotMask)) {
                continue;
            }
            long cachedMicros = ranksBySeat.get(command.getKey(index));
            if (cachedMicros != ranksBySeat.missingValue() && cachedMicros < rankMicros) {
                ranksBySeat.put(command.getKey(index), rankMicros);
                maxRankMicros = Math.max(maxRankMicros, rankMicros);
            }
        }
    }

    long assignRank(Command command, long timestampMicros) {
        long rankMicros = timestampMicros;
        // A table can raise the rank only if it holds a higher one.
        if (maxRankMicros > rankMicros) {
            rankMicros = findMaxRank(ranksBySeat, command, rankMicros);
        }
        if (previousMaxRankMicros > rankMicros) {
            rankMicros = findMaxRank(previousRanksBySeat, command, rankMicros);
        }
        for (int index = 0; index < command.getKeyCount(); index++) {
            ranksBySeat.put(command.getKey(index), rankMicros);
        }
        maxRankMicros = Math.max(maxRankMicros, rankMicros);
        return rankMicros;
    }

    private static long findMaxRank(Long2LongHashMap ranks, Command command, long minRankMicros) {
        long rankMicros = minRankMicros;
        for (int index = 0; index < command.getKeyCount(); index++) {
            rankMicros = Math.max(rankMicros, ranks.get(command.getKey(index)));
        }
        return rankMicros;
    }
}
