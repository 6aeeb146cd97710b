package io.seatlog.feed;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import io.seatlog.command.Batch;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.Results;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Sorts executed commands by a rank that all replicas agree on, so that one number is a cursor on any of them.
 *
 * <p>A command's rank is the maximum of its timestamp and the ranks of the earlier commands on its keys. It depends
 * only on the per-key order, which is the same everywhere, and never decreases along that order. A command that has
 * yet to execute has a rank above the watermark, so the ranks through the watermark are complete. A snapshot carries the
 * executed commands with higher ranks. Without them, as in a backup, the sequencer starts at the snapshot's horizon.
 *
 * <p>Only a rank above a command's timestamp can raise its rank. So keys enter {@link KeyRanks} only when a lower
 * timestamp follows them, and execution in timestamp order needs no lookup. Not thread-safe.
 */
final class ChangeSequencer implements ExecutionListener {
    /** The changes of one instance that have one rank. */
    private record Group(long rankMicros, long timestampMicros, long sequence, ChangeBlock changes) {}

    private static final int STATE_FORMAT_VERSION = 1;
    private static final long OVERHEAD_BYTES_PER_GROUP = 384;
    /** Smaller groups are joined, since each block costs its readers a message. */
    private static final int MIN_UNCOPIED_BYTES = 24 << 10;

    private static final Comparator<Group> FEED_ORDER =
            Comparator.comparingLong(Group::rankMicros).thenComparingLong(Group::sequence);

    private final InstanceEncoder encoder;
    private final Consumer<ChangeBlock> output;
    private final BlockBuilder builder = new BlockBuilder();
    private final Map<Long, IntArrayList> raisedIndexesByRank = new HashMap<>();
    private final NavigableSet<Group> pendingGroups = new TreeSet<>(FEED_ORDER);
    /** The pending groups whose keys are not in {@link #ranks}. */
    private final NavigableSet<Group> unindexedGroups = new TreeSet<>(FEED_ORDER);

    /** The timestamps of the pending groups that are below their ranks. */
    private final TreeMultiset<Long> raisedTimestamps = TreeMultiset.create();

    private final CompleteTimes completeTimes = new CompleteTimes();

    private KeyRanks ranks = new KeyRanks();

    /** Of the commands of one instance whose rank is its timestamp. */
    private int[] unraisedIndexes = {};

    private long nextSequence;
    private long watermarkMicros;
    private long emittedMicros;
    private long pendingBytes;

    /** @param output gets adjacent blocks, except that a snapshot causes a gap, followed by a block with an empty range */
    ChangeSequencer(ChangeSchema schema, Consumer<ChangeBlock> output) {
        encoder = new InstanceEncoder(schema);
        this.output = output;
    }

    @Override
    public void onExecuted(int coordinator, long timestampMicros, Batch batch, Results results) {
        Group group = addInstance(timestampMicros, batch, results);
        if (group != null) {
            unindexedGroups.add(group);
        }
    }

    /** No later command on their keys has a lower timestamp, so only those with a raised rank can raise another. */
    @Override
    public void onExecutedEarly(int coordinator, long timestampMicros, Batch batch, Results results) {
        var _ = addInstance(timestampMicros, batch, results);
    }

    /** Returns the commands whose rank is {@code timestampMicros}, if any. */
    private @Nullable Group addInstance(long timestampMicros, Batch batch, Results results) {
        checkState(
                timestampMicros > watermarkMicros,
                "timestampMicros %s is not above the watermark %s",
                timestampMicros,
                watermarkMicros);
        indexGroupsAbove(timestampMicros);
        int commandCount = encoder.loadInstance(timestampMicros, batch, results);
        if (unraisedIndexes.length < commandCount) {
            unraisedIndexes = new int[2 * commandCount];
        }
        boolean canBeRaised = ranks.hasRankAbove(timestampMicros);
        int unraisedCount = 0;
        for (int index = 0; index < commandCount; index++) {
            if (!canBeRaised || !raiseRank(index, timestampMicros)) {
                unraisedIndexes[unraisedCount++] = index;
            }
        }
        raisedIndexesByRank.forEach((rankMicros, indexes) ->
                addGroup(encoder.encodeBlock(rankMicros, indexes.toIntArray(), indexes.size()), timestampMicros));
        raisedIndexesByRank.clear();
        return unraisedCount == 0
                ? null
                : addGroup(encoder.encodeBlock(timestampMicros, unraisedIndexes, unraisedCount), timestampMicros);
    }

    /** Returns false if the rank of the encoder's command with {@code index} is {@code timestampMicros}. */
    private boolean raiseRank(int index, long timestampMicros) {
        long rankMicros = ranks.computeRank(encoder.readKeys(index), timestampMicros);
        if (rankMicros == timestampMicros) {
            return false;
        }
        ranks.addRank(encoder.readKeys(index), rankMicros);
        raisedIndexesByRank.computeIfAbsent(rankMicros, _ -> new IntArrayList()).addInt(index);
        return true;
    }

    private void indexGroupsAbove(long timestampMicros) {
        while (!unindexedGroups.isEmpty() && unindexedGroups.last().rankMicros() > timestampMicros) {
            var reader = new BlockReader(unindexedGroups.removeLast().changes());
            while (reader.moveToNext()) {
                ranks.addRank(reader.readKeys(), reader.getRankMicros());
            }
        }
    }

    private Group addGroup(ChangeBlock changes, long timestampMicros) {
        long rankMicros = changes.throughMicros();
        var group = new Group(rankMicros, timestampMicros, nextSequence++, changes);
        if (group.rankMicros() > emittedMicros) {
            pendingGroups.add(group);
            pendingBytes += countBytes(group);
            if (group.timestampMicros() < rankMicros) {
                raisedTimestamps.add(group.timestampMicros());
            }
        }
        return group;
    }

    @Override
    public void onWatermarkAdvanced(long newWatermarkMicros) {
        watermarkMicros = newWatermarkMicros;
    }

    private static long countBytes(Group group) {
        return OVERHEAD_BYTES_PER_GROUP + group.changes().countBytes();
    }

    /** Returns the heap that the commands above the watermark take. */
    long countPendingBytes() {
        return pendingBytes + ranks.countBytes();
    }

    @Override
    public byte[] captureState() {
        emitBlocks();
        var state = new ByteWriter(Math.toIntExact(pendingBytes + 32));
        state.writeVarint(STATE_FORMAT_VERSION);
        state.writeVarint(emittedMicros);
        pendingGroups.forEach(group -> BlockCodec.writeContent(List.of(group.changes()), null, state));
        return state.toByteArray();
    }

    @Override
    public void restoreState(long newWatermarkMicros, byte[] state) {
        var input = ByteReader.wrap(state);
        input.expectVarint("the format version of the change feed's state in a snapshot", STATE_FORMAT_VERSION);
        restartAt(newWatermarkMicros, input.readVarint());
        while (input.getRemaining() > 0) {
            ChangeBlock changes = BlockCodec.readContent(input);
            var first = new BlockReader(changes);
            unindexedGroups.add(
                    addGroup(changes, first.moveToNext() ? first.getTimestampMicros() : changes.throughMicros()));
        }
    }

    @Override
    public void onSnapshotRestored(long newWatermarkMicros, long horizonMicros) {
        if (newWatermarkMicros != watermarkMicros) {
            // The snapshot has no state, so the ranks through its horizon are unknown.
            restartAt(newWatermarkMicros, horizonMicros);
        }
    }

    private void restartAt(long newWatermarkMicros, long unknownThroughMicros) {
        emitBlocks();
        pendingGroups.clear();
        raisedTimestamps.clear();
        pendingBytes = 0;
        unindexedGroups.clear();
        ranks = new KeyRanks();
        watermarkMicros = newWatermarkMicros;
        emittedMicros = Math.max(emittedMicros, unknownThroughMicros);
        emitBlock(emittedMicros);
    }

    /** Passes the changes through the watermark to the output. */
    void emitBlocks() {
        while (!pendingGroups.isEmpty() && pendingGroups.first().rankMicros() <= watermarkMicros) {
            Group group = pendingGroups.removeFirst();
            pendingBytes -= countBytes(group);
            if (group.timestampMicros() < group.rankMicros()) {
                raisedTimestamps.remove(group.timestampMicros());
            }
            boolean endsRank = pendingGroups.isEmpty() || pendingGroups.first().rankMicros() > group.rankMicros();
            if (endsRank && builder.isEmpty() && group.changes().countBytes() >= MIN_UNCOPIED_BYTES) {
                recordCompleteTime(group.rankMicros());
                output.accept(group.changes().extendRange(emittedMicros));
                emittedMicros = group.rankMicros();
                continue;
            }
            builder.addBlock(group.changes());
            if (endsRank && (builder.isFull() || isNextGroupLarge())) {
                recordCompleteTime(group.rankMicros());
                emitBlock(group.rankMicros());
            }
        }
        if (watermarkMicros > emittedMicros) {
            recordCompleteTime(watermarkMicros);
            emitBlock(watermarkMicros);
        }
        while (!unindexedGroups.isEmpty() && unindexedGroups.first().rankMicros() <= watermarkMicros) {
            unindexedGroups.removeFirst();
        }
        ranks.dropRanksThrough(watermarkMicros);
    }

    /** Every command up to the watermark has executed, so only a pending one can have a timestamp up to {@code rankMicros}. */
    private void recordCompleteTime(long rankMicros) {
        Multiset.Entry<Long> earliest = raisedTimestamps.firstEntry();
        completeTimes.addSample(
                rankMicros, earliest == null ? rankMicros : Math.min(rankMicros, earliest.getElement() - 1));
    }

    CompleteTimes getCompleteTimes() {
        return completeTimes;
    }

    private boolean isNextGroupLarge() {
        return !pendingGroups.isEmpty() && pendingGroups.first().changes().countBytes() >= MIN_UNCOPIED_BYTES;
    }

    private void emitBlock(long throughMicros) {
        output.accept(builder.buildBlock(emittedMicros, throughMicros));
        emittedMicros = throughMicros;
    }
}
