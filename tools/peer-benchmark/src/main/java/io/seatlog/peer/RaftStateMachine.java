package io.seatlog.peer;

import static com.google.common.base.Preconditions.checkState;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import io.seatlog.applier.CommandApplier;
import io.seatlog.applier.OrderedBatch;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.Metric;
import io.seatlog.command.Results;
import io.seatlog.command.chunk.ChunkStore.WritePace;
import io.seatlog.replica.pipeline.SnapshotPacer;
import io.seatlog.storage.SnapshotStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Applies committed entries. The state goes to seatlog's incremental {@link SnapshotStore}; JRaft's own snapshot holds
 * only the log position, and so cannot be sent to a follower.
 */
final class RaftStateMachine extends StateMachineAdapter {
    private static final int SNAPSHOT_FORMAT_VERSION = 1;
    private static final int MAX_ORDERED_ENTRIES = 64;

    private final CommandApplier applier;
    private final IncrementalCapture capture;
    private final SnapshotStore snapshotStore;
    private final SnapshotPacer snapshotPacer;
    private final ExecutionListener listener;
    private final BiConsumer<Entry, Results> onResults;
    private final Consumer<Throwable> onFailure;
    private final List<Entry> orderedEntries = new ArrayList<>();
    private final List<OrderedBatch> orderedBatches = new ArrayList<>();
    private long appliedIndex;
    private long watermarkMicros;
    private long executedCount;
    private volatile long snapshotCount;
    private volatile long capturedCommandCount;
    private volatile Progress progress = new Progress(0, 0);

    private record Progress(long watermarkMicros, long executedCount) {}

    RaftStateMachine(
            CommandApplier applier,
            IncrementalCapture capture,
            SnapshotStore snapshotStore,
            SnapshotPacer snapshotPacer,
            ExecutionListener listener,
            BiConsumer<Entry, Results> onResults,
            Consumer<Throwable> onFailure) {
        this.applier = applier;
        this.capture = capture;
        this.snapshotStore = snapshotStore;
        this.snapshotPacer = snapshotPacer;
        this.listener = listener;
        this.onResults = onResults;
        this.onFailure = onFailure;
    }

    long getLagMicros() {
        return Math.max(0, System.currentTimeMillis() * 1000 - progress.watermarkMicros);
    }

    long countCommandsSinceSnapshot() {
        return progress.executedCount - capturedCommandCount;
    }

    Map<Metric, Long> getMetrics() {
        return Map.of(
                Metric.EXECUTED_COMMANDS_TOTAL,
                progress.executedCount,
                Metric.EXECUTED_WATERMARK_MICROS,
                progress.watermarkMicros,
                Metric.EXECUTION_LAG_MICROS,
                getLagMicros(),
                Metric.SNAPSHOTS_SAVED_TOTAL,
                snapshotCount);
    }

    @Override
    public void onApply(Iterator entries) {
        try {
            for (; entries.hasNext(); entries.next()) {
                // After a crash between the two saves, the stored state is newer than JRaft's snapshot.
                if (entries.getIndex() > appliedIndex) {
                    appliedIndex = entries.getIndex();
                    orderEntry(Entry.decodeEntry(entries.getData()));
                }
            }
            applyOrderedEntries();
            applier.expireResults(watermarkMicros);
            listener.onWatermarkAdvanced(watermarkMicros);
        } catch (RuntimeException exception) {
            // Otherwise JRaft would pass the following entries until the process has ended.
            entries.setErrorAndRollback(1, null);
            onFailure.accept(exception);
        }
    }

    private void orderEntry(Entry entry) {
        // The leader's threads can enqueue entries out of timestamp order.
        watermarkMicros = Math.max(watermarkMicros + 1, entry.timestampMicros());
        if (entry.batch().commandCount() > 0) {
            orderedEntries.add(entry);
            orderedBatches.add(new OrderedBatch(entry.batch(), watermarkMicros, null));
        }
        if (orderedEntries.size() == MAX_ORDERED_ENTRIES) {
            applyOrderedEntries();
        }
    }

    private void applyOrderedEntries() {
        applier.applyBatches(orderedBatches, false, (index, results, _) -> {
            Entry entry = orderedEntries.get(index);
            executedCount += results.getCount();
            listener.onExecuted(entry.origin(), orderedBatches.get(index).timestampMicros(), entry.batch(), results);
            onResults.accept(entry, results);
        });
        orderedEntries.clear();
        orderedBatches.clear();
        progress = new Progress(watermarkMicros, executedCount);
    }

    /** JRaft starts no other snapshot until {@code done} has run. */
    @Override
    public void onSnapshotSave(SnapshotWriter writer, Closure done) {
        capturedCommandCount = executedCount;
        var header = new ByteWriter(32);
        header.writeVarint(SNAPSHOT_FORMAT_VERSION);
        header.writeVarint(appliedIndex);
        header.writeVarint(watermarkMicros);
        List<byte[]> parts = new ArrayList<>(List.of(header.toByteArray()));
        // seatlog rebuilds the request IDs from its log. The peer gets that gain for free, and forgets them in a
        // restart.
        parts.addAll(applier.captureParts(capture.captureParts(), /* isTableWhole= */ false));
        long newSnapshotCount = snapshotCount + 1;
        Thread.ofPlatform()
                .daemon()
                .name("raft-snapshot")
                .uncaughtExceptionHandler((_, cause) -> onFailure.accept(cause))
                .start(() -> {
                    snapshotStore.save(parts, new WritePace(false, snapshotPacer.createSnapshotThrottle(() -> true)));
                    snapshotCount = newSnapshotCount;
                    done.run(Status.OK());
                });
    }

    @Override
    public boolean onSnapshotLoad(SnapshotReader snapshot) {
        List<byte[]> parts = snapshotStore.load();
        checkState(parts != null, "the snapshot %s has no stored state", snapshot.getPath());
        ByteReader header = ByteReader.wrap(parts.getFirst());
        header.expectVarint("snapshot format version", SNAPSHOT_FORMAT_VERSION);
        appliedIndex = header.readVarint();
        watermarkMicros = header.readVarint();
        applier.restoreSnapshot(parts.subList(1, parts.size()));
        listener.onSnapshotRestored(watermarkMicros, watermarkMicros);
        return true;
    }

    @Override
    public void onError(RaftException exception) {
        onFailure.accept(exception);
    }
}
