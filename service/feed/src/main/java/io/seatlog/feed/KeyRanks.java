package io.seatlog.feed;

import io.seatlog.command.Command;
import org.agrona.collections.Long2LongHashMap;

/** The highest rank per key, for ranks above the watermark. Two tables in turn drop the lower ones without a scan. */
final class KeyRanks {
    private static final class Table {
        final Long2LongHashMap ranksByKey;
        long maxRankMicros;

        Table(int expectedKeyCount) {
            ranksByKey = new Long2LongHashMap(3 * expectedKeyCount, 0.5f, 0);
        }

        long raiseRank(Command command, long minRankMicros) {
            long rankMicros = minRankMicros;
            for (int index = 0; rankMicros < maxRankMicros && index < command.getKeyCount(); index++) {
                rankMicros = Math.max(rankMicros, ranksByKey.get(command.getKey(index)));
            }
            return rankMicros;
        }
    }

    private Table currentTable = new Table(0);
    private Table previousTable = new Table(0);

    /** Returns the maximum of {@code timestampMicros} and the added ranks on the keys of {@code command}. */
    long computeRank(Command command, long timestampMicros) {
        return previousTable.raiseRank(command, currentTable.raiseRank(command, timestampMicros));
    }

    void addRank(Command command, long rankMicros) {
        for (int index = 0; index < command.getKeyCount(); index++) {
            long previousMicros = currentTable.ranksByKey.put(command.getKey(index), rankMicros);
            if (previousMicros > rankMicros) {
                currentTable.ranksByKey.put(command.getKey(index), previousMicros);
            }
        }
        currentTable.maxRankMicros = Math.max(currentTable.maxRankMicros, rankMicros);
    }

    void dropRanksThrough(long watermarkMicros) {
        if (previousTable.maxRankMicros <= watermarkMicros
                && (currentTable.maxRankMicros > 0 || previousTable.maxRankMicros > 0)) {
            previousTable = currentTable;
            currentTable = new Table(previousTable.ranksByKey.size());
        }
    }
}
