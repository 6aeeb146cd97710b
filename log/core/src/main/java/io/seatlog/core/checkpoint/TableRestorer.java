package io.seatlog.core.checkpoint;

import io.seatlog.applier.TableBuilder;
import io.seatlog.command.chunk.ChunkContents;
import io.seatlog.command.chunk.ChunkReader;
import io.seatlog.core.execution.ResultRecorder;
import io.seatlog.core.execution.ResultRecorder.RecordedBatch;
import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Proposal;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Completes the deduplication table of a checkpoint from its {@link ResultLog} and the proposals in the log. */
public final class TableRestorer {
    /** Passes every record of a replica's log to {@code onRecord}. */
    public interface LogReader {
        void readRecords(Consumer<Envelope> onRecord);
    }

    /** The log does not reach back as far as its checkpoint requires. */
    public static final class MissingProposalException extends RuntimeException {
        private MissingProposalException(int instanceCount) {
            super("the log lacks " + instanceCount + " instances whose request IDs the snapshot needs");
        }
    }

    private record Key(long epochNumber, InstanceId id) {}

    private final Map<Key, List<RecordedBatch>> pendingBatches = new HashMap<>();
    private final TableBuilder table;

    private TableRestorer(List<byte[]> parts) {
        table = new TableBuilder(parts);
    }

    /** Reads the log only if the table is incomplete. The other parts are read on demand. */
    static Snapshot loadSnapshot(Checkpoint checkpoint, ChunkReader reader, LogReader log) {
        Snapshot snapshot = checkpoint.loadSnapshot(reader);
        if (checkpoint.isSelfContained()) {
            return snapshot;
        }
        var restorer = new TableRestorer(snapshot.applierParts());
        for (byte[] content : new ChunkContents(checkpoint.results().listChunks(), reader)) {
            ResultRecorder.readBatches(ResultLog.decompressBlock(content), restorer::addBatch);
        }
        log.readRecords(restorer::addProposals);
        if (!restorer.pendingBatches.isEmpty()) {
            throw new MissingProposalException(restorer.pendingBatches.size());
        }
        return snapshot.withParts(concatenateParts(snapshot.applierParts(), restorer.table.buildChunks()));
    }

    private void addBatch(RecordedBatch batch) {
        pendingBatches
                .computeIfAbsent(new Key(batch.epochNumber(), batch.id()), _ -> new ArrayList<>(2))
                .add(batch);
    }

    private void addProposals(Envelope record) {
        for (Message message : record.messages()) {
            if (message instanceof Message.Payload(Proposal proposal)) {
                List<RecordedBatch> batches =
                        pendingBatches.remove(new Key(record.epoch().number(), proposal.id()));
                if (batches != null) {
                    table.loadBatch(proposal.batch());
                    batches.forEach(batch -> batch.addEntries(table));
                }
            }
        }
    }

    private static List<byte[]> concatenateParts(List<byte[]> storedParts, List<byte[]> restoredParts) {
        return new AbstractList<>() {
            @Override
            public byte[] get(int index) {
                return index < storedParts.size()
                        ? storedParts.get(index)
                        : restoredParts.get(index - storedParts.size());
            }

            @Override
            public int size() {
                return storedParts.size() + restoredParts.size();
            }
        };
    }
}
