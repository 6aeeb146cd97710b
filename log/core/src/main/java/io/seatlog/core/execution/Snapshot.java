package io.seatlog.core.execution;

import static com.google.common.base.Preconditions.checkArgument;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Epoch;
import io.seatlog.core.model.EpochState;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.InstanceSums;
import io.seatlog.core.model.ResultSums;
import io.seatlog.core.model.RetainedSums;
import java.util.AbstractList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The immutable state of an executor, and exactly which commands it reflects.
 *
 * @param watermark every instance up to this timestamp has executed
 * @param executedCommands the indexes of the executed commands of instances above the watermark
 * @param partialSums by checkpoint above {@code resultSums}, the sum of the executed commands since the previous one
 * @param listenerState see {@link io.seatlog.command.ExecutionListener#captureState}
 * @param applierParts the state machine and the deduplication table
 */
public record Snapshot(
        long watermark,
        NavigableMap<InstanceId, BitSet> executedCommands,
        ResultSums resultSums,
        NavigableMap<Long, Long> partialSums,
        RetainedSums retainedSums,
        EpochState epochState,
        byte[] listenerState,
        List<byte[]> applierParts) {
    /** Version 1 has no sums, version 2 no lineage, version 3 no retained sums, and version 4 neither epoch nor listener. In version 5, the instance sums are optional. */
    private static final int FORMAT_VERSION = 6;
    /** What release 0.5.0 reads. It ignores the instance sums at the header's end. */
    private static final int COMPATIBLE_FORMAT_VERSION = 5;

    private static final byte[] NO_STATE = {};

    public Snapshot {
        listenerState = listenerState.length == 0 ? NO_STATE : listenerState;
    }

    public Snapshot(
            long watermark,
            NavigableMap<InstanceId, BitSet> executedCommands,
            ResultSums resultSums,
            NavigableMap<Long, Long> partialSums,
            List<byte[]> applierParts) {
        this(
                watermark,
                executedCommands,
                resultSums,
                partialSums,
                RetainedSums.EMPTY,
                EpochState.FIRST,
                NO_STATE,
                applierParts);
    }

    /** Returns this snapshot as one of a first epoch with {@code version}. */
    public Snapshot withFirstClusterVersion(int version) {
        return new Snapshot(
                watermark,
                executedCommands,
                resultSums,
                partialSums,
                retainedSums,
                new EpochState(null, null, version),
                listenerState,
                applierParts);
    }

    /** Creates a snapshot of a state whose results are unknown. Its sums start after the last command that it reflects. */
    public Snapshot(long watermark, NavigableMap<InstanceId, BitSet> executedCommands, List<byte[]> applierParts) {
        this(
                watermark,
                executedCommands,
                ResultSums.createEmpty(findHorizon(watermark, executedCommands)),
                new TreeMap<>(),
                applierParts);
    }

    /** Returns this snapshot as the state of a replica that has received it from {@code source}. */
    public Snapshot recordTransfer(int source) {
        ResultSums copiedSums = resultSums.withLineage(resultSums.lineage().appendTransfer(source, watermark));
        return new Snapshot(
                watermark,
                executedCommands,
                copiedSums,
                partialSums,
                retainedSums,
                epochState,
                listenerState,
                applierParts);
    }

    public Snapshot withParts(List<byte[]> parts) {
        return new Snapshot(
                watermark, executedCommands, resultSums, partialSums, retainedSums, epochState, listenerState, parts);
    }

    /** Returns the sums to compare with {@code replicaSums}: the recent ones, or else those retained for {@code replica}. */
    public ResultSums selectComparableSums(int replica, ResultSums replicaSums) {
        ResultSums retained = retainedSums.getSums(replica);
        return retained != null && resultSums.findCommonCheckpoint(replicaSums) == ResultSums.NO_CHECKPOINT
                ? retained
                : resultSums;
    }

    /** Returns the timestamp above which this snapshot reflects no command. */
    public long getHorizon() {
        return findHorizon(watermark, executedCommands);
    }

    static long findHorizon(long watermark, NavigableMap<InstanceId, BitSet> executedCommands) {
        return executedCommands.isEmpty()
                ? watermark
                : executedCommands.lastKey().timestamp();
    }

    /** Returns the form for disk and wire: a header, followed by {@link #applierParts}. */
    public List<byte[]> encodeParts() {
        var header = new ByteWriter(256);
        boolean hasInstanceSums = !retainedSums.instanceSums().sums().isEmpty();
        header.writeVarint(
                hasInstanceSums && epochState.clusterVersion() >= Epoch.SECOND_CLUSTER_VERSION
                        ? FORMAT_VERSION
                        : COMPATIBLE_FORMAT_VERSION);
        header.writeVarint(watermark);
        header.writeVarint(executedCommands.size());
        executedCommands.forEach((id, indexes) -> {
            byte[] bits = indexes.toByteArray();
            header.writeVarint(id.coordinator());
            header.writeVarint(id.timestamp() - watermark);
            header.writeVarint(bits.length);
            header.writeBytes(bits, 0, bits.length);
        });
        resultSums.encodeSums(header);
        header.writeVarint(partialSums.size());
        partialSums.forEach((checkpoint, sum) -> {
            header.writeVarint(checkpoint);
            header.writeLong(sum);
        });
        retainedSums.encodeRanges(header);
        epochState.encodeSeals(header);
        header.writeVarint(listenerState.length);
        header.writeBytes(listenerState, 0, listenerState.length);
        if (hasInstanceSums) {
            retainedSums.instanceSums().encodeSums(header);
        }
        byte[] headerBytes = header.toByteArray();
        // The parts may be read from disk on demand.
        return new AbstractList<>() {
            @Override
            public byte[] get(int index) {
                return index == 0 ? headerBytes : applierParts.get(index - 1);
            }

            @Override
            public int size() {
                return 1 + applierParts.size();
            }
        };
    }

    /** @throws IllegalArgumentException if the header is malformed or has an unknown version */
    public static Snapshot decodeParts(List<byte[]> parts) {
        checkArgument(!parts.isEmpty(), "snapshot has no header");
        var header = ByteReader.wrap(parts.getFirst());
        long version = header.readVarint();
        checkArgument(
                version >= 1 && version <= FORMAT_VERSION,
                "snapshot has format version %s; this release reads versions 1 to %s",
                version,
                FORMAT_VERSION);
        long watermark = header.readVarint();
        var executedCommands = new TreeMap<InstanceId, BitSet>();
        for (int remaining = header.readCount(); remaining > 0; remaining--) {
            var id = new InstanceId((int) header.readVarint(), watermark + header.readVarint());
            executedCommands.put(id, BitSet.valueOf(header.readBytes(header.readCount())));
        }
        List<byte[]> applierParts = List.copyOf(parts.subList(1, parts.size()));
        if (version == 1) {
            return new Snapshot(watermark, executedCommands, applierParts);
        }
        ResultSums resultSums = version == 2 ? ResultSums.decodeWithoutLineage(header) : ResultSums.decodeSums(header);
        var partialSums = new TreeMap<Long, Long>();
        for (int remaining = header.readCount(); remaining > 0; remaining--) {
            partialSums.put(header.readVarint(), header.readLong());
        }
        RetainedSums retainedSums = version <= 3 ? RetainedSums.EMPTY : RetainedSums.decodeRanges(header);
        EpochState epochState = version <= 4 ? EpochState.FIRST : EpochState.decodeSeals(header);
        byte[] listenerState = version <= 4 ? NO_STATE : header.readBytes(header.readCount());
        if (version == FORMAT_VERSION || (version == COMPATIBLE_FORMAT_VERSION && header.getRemaining() > 0)) {
            retainedSums = retainedSums.withInstanceSums(InstanceSums.decodeSums(header));
        }
        return new Snapshot(
                watermark,
                executedCommands,
                resultSums,
                partialSums,
                retainedSums,
                epochState,
                listenerState,
                applierParts);
    }
}
