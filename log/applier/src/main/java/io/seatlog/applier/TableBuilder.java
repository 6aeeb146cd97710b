package io.seatlog.applier;

import io.seatlog.command.Batch;
import io.seatlog.command.BatchReader;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Recreates the entries that {@link CommandApplier#captureParts} has omitted, from their commands and results, in any order. */
public final class TableBuilder {
    private final long firstRetainedNumber;
    private final NavigableMap<Long, EntryArena> arenas = new TreeMap<>();
    private final BatchReader commands = new BatchReader();
    private EntryArena lastArena = new EntryArena(-1);

    /** @param parts those of the snapshot to complete; only the first is read */
    public TableBuilder(List<byte[]> parts) {
        firstRetainedNumber = SnapshotHeader.decodeHeader(parts).firstRetainedNumber();
    }

    public void loadBatch(Batch batch) {
        commands.load(batch);
    }

    /** Adds a command of the loaded batch that had the outcome EXECUTED. Its result is a range of {@code results}. */
    public void addEntry(int commandIndex, byte[] results, int resultStart, int resultBytes) {
        long idHigh = commands.getRequestIdHigh(commandIndex);
        long bucketNumber = TimeBucket.getNumberOfId(idHigh);
        if (bucketNumber < firstRetainedNumber) {
            return;
        }
        if (lastArena.bucketNumber != bucketNumber) {
            lastArena = arenas.computeIfAbsent(bucketNumber, EntryArena::new);
        }
        lastArena.appendEntry(
                idHigh,
                commands.getRequestIdLow(commandIndex),
                Hashes.computeStoredFingerprint(commands, commandIndex),
                results,
                resultStart,
                resultBytes);
    }

    /** Returns the parts to append to the snapshot. */
    public List<byte[]> buildChunks() {
        List<byte[]> chunks = new ArrayList<>();
        arenas.values().forEach(arena -> arena.captureChunks(chunks));
        return chunks;
    }
}
