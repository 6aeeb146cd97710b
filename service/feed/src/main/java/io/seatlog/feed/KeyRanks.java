package io.seatlog.feed;

import io.seatlog.command.ByteReader;
import org.agrona.collections.Long2LongHashMap;

/** The highest rank per key, for ranks above the watermark. Two tables in turn drop the lower ones without a scan. */
final class KeyRanks {
    private static final class Table {
        private static final int MIN_FILTER_WORDS = 64;

        final Long2LongHashMap ranksByKey;
        /** One bit per hash. Most keys are absent, and a probe for one mispredicts a branch. */
        private final long[] filter;

        long maxRankMicros;

        Table(int expectedKeyCount) {
            ranksByKey = new Long2LongHashMap(3 * expectedKeyCount, 0.5f, 0);
            filter = new long[Math.max(MIN_FILTER_WORDS, Integer.highestOneBit(expectedKeyCount))];
        }

        private static int hashKey(long key) {
            return (int) ((key * 0x9E3779B97F4A7C15L) >>> Integer.SIZE);
        }

        private int getWordIndex(int hash) {
            return (hash >>> 6) & (filter.length - 1);
        }

        long raiseRank(long key, long minRankMicros) {
            int hash = hashKey(key);
            return minRankMicros < maxRankMicros && (filter[getWordIndex(hash)] & (1L << hash)) != 0
                    ? Math.max(minRankMicros, ranksByKey.get(key))
                    : minRankMicros;
        }

        void addRank(long key, long rankMicros) {
            int hash = hashKey(key);
            filter[getWordIndex(hash)] |= 1L << hash;
            long previousMicros = ranksByKey.put(key, rankMicros);
            if (previousMicros > rankMicros) {
                ranksByKey.put(key, previousMicros);
            }
            maxRankMicros = Math.max(maxRankMicros, rankMicros);
        }
    }

    private Table currentTable = new Table(0);
    private Table previousTable = new Table(0);

    boolean hasRankAbove(long timestampMicros) {
        return timestampMicros < Math.max(currentTable.maxRankMicros, previousTable.maxRankMicros);
    }

    /** Returns the maximum of {@code timestampMicros} and the added ranks on {@code keys}, which are encoded as in a batch. */
    long computeRank(ByteReader keys, long timestampMicros) {
        long rankMicros = timestampMicros;
        long key = 0;
        for (int keyCount = keys.readCount(); keyCount > 0; keyCount--) {
            key += keys.readSignedVarint();
            rankMicros = previousTable.raiseRank(key, currentTable.raiseRank(key, rankMicros));
        }
        return rankMicros;
    }

    void addRank(ByteReader keys, long rankMicros) {
        long key = 0;
        for (int keyCount = keys.readCount(); keyCount > 0; keyCount--) {
            key += keys.readSignedVarint();
            currentTable.addRank(key, rankMicros);
        }
    }

    long countBytes() {
        return 2L * Long.BYTES * (currentTable.ranksByKey.capacity() + previousTable.ranksByKey.capacity());
    }

    void dropRanksThrough(long watermarkMicros) {
        if (previousTable.maxRankMicros <= watermarkMicros
                && (currentTable.maxRankMicros > 0 || previousTable.maxRankMicros > 0)) {
            previousTable = currentTable;
            currentTable = new Table(previousTable.ranksByKey.size());
        }
    }
}
