package io.seatlog.server.feed;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.seatlog.api.backup.BackupHeader;
import io.seatlog.applier.CommandApplier;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogKeys;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.catalog.ResultCodec;
import io.seatlog.catalog.state.Inventory;
import io.seatlog.command.Batch;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import io.seatlog.feed.BlockReader;
import io.seatlog.feed.Change;
import io.seatlog.feed.ChangeBlock;
import io.seatlog.server.backup.BackupFile;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Advances the state of a backup by the change feed. The backup already reflects some changes above its watermark, which
 * its deduplication table identifies. From its horizon on, the state reflects exactly the changes through the cursor. Not
 * thread-safe.
 */
public final class StateReplayer {
    /** A later change can have a timestamp below the cursor, and cleanup must stay below all of those. */
    private static final long CLEANUP_DELAY_MICROS = 10_000_000;

    /** A block whose catalog changes are decoded and scheduled. They share no state with numbered seats. */
    public record PreparedBlock(ChangeBlock block, Runnable replayCatalog, boolean hasSeatChanges) {}

    private record RecordedResult(long requestIdHigh, long requestIdLow, byte[] bytes) {}

    private final Inventory inventory;
    private final BatchBuilder batch = new BatchBuilder();
    private final CatalogKeys catalogKeys = new CatalogKeys();
    private final ByteWriter payload = new ByteWriter(64);
    private final Queue<RecordedResult> recordedResults = new ArrayDeque<>();
    private @Nullable CommandApplier applier;
    private long cursorMicros;
    private final long startMicros;
    private long batchTimestampMicros;
    private long batchMaxLagMillis;

    /** Replaces the state of {@code inventory}, which must not execute any command afterwards, with a backup's. */
    public StateReplayer(Inventory inventory, BackupHeader header, List<byte[]> parts) {
        this.inventory = inventory;
        startMicros = header.getWatermarkMicros();
        cursorMicros = startMicros;
        inventory.setResultSource(this::takeRecordedResult);
        applier = new CommandApplier(
                BackupFile.createStateMachine(inventory, BackupFile.getClusterVersion(header)),
                header.getRetryWindowMs() * 1000);
        applier.restoreSnapshot(parts);
        applier.startPartialReplay();

        // The voters have checked each change against the capacity, which may have grown since the backup.
        inventory.getCatalog().setCapacity(Long.MAX_VALUE / 2);
    }

    public long getCursorMicros() {
        return cursorMicros;
    }

    /**
     * Frees the deduplication table and stops recording changed records, for a state that is never saved. The cursor must
     * have reached the backup's horizon.
     */
    public void dropRequestIds() {
        applier = null;
    }

    /**
     * Prepares the state for a cluster. The feed lacks the failed commands, whose retries must not execute there.
     *
     * @return the time below which a request ID without a result is expired, in Unix milliseconds
     */
    public long expireUnknownRequestIds() {
        checkState(applier != null, "the request IDs were dropped");
        return applier.finishPartialReplay(startMicros, cursorMicros);
    }

    /** Returns the parts of a backup at the cursor, in which the applied requests are deduplicated too. */
    public List<byte[]> captureSnapshot() {
        checkState(applier != null, "the request IDs were dropped");
        return applier.captureSnapshot();
    }

    /** Does the part of {@link #applyBlock} that needs no state. Any thread may call this. */
    public PreparedBlock prepareBlock(ChangeBlock block) {
        List<CatalogCommand> commands = new ArrayList<>();
        List<CatalogResult.Success> results = new ArrayList<>();
        for (var change = new BlockReader(block); change.moveToNext(); ) {
            if (change.isSuccessful() && CommandCodec.isCatalogCommand(change)) {
                commands.add(CommandCodec.readPayload(change.readPayload()));
                results.add((CatalogResult.Success) ResultCodec.readResult(change.readResult()));
            }
        }
        return new PreparedBlock(
                block, inventory.getCatalog().prepareReplay(commands, results), commands.size() < block.changeCount());
    }

    /** @throws IllegalStateException if a change does not fit the state, which is then unusable */
    public void applyBlock(ChangeBlock block) {
        applyBlock(applier == null ? prepareBlock(block) : new PreparedBlock(block, () -> {}, false));
    }

    /** Like {@link #applyBlock(ChangeBlock)}. */
    public void applyBlock(PreparedBlock prepared) {
        ChangeBlock block = prepared.block;
        checkArgument(
                block.afterMicros() == cursorMicros,
                "the block follows the rank %s; expected %s",
                block.afterMicros(),
                cursorMicros);
        if (applier == null) {
            replayBlock(prepared);
        } else {
            deduplicateBlock(applier, block);
        }
        cursorMicros = block.throughMicros();
        inventory.onWatermarkAdvanced(Math.max(0, cursorMicros - CLEANUP_DELAY_MICROS));
    }

    /** Applies changes above the cursor, which stays. Returns the highest rank that the state reflects. */
    long applyEarlyChanges(EarlyChanges changes) {
        CommandApplier deduplicator = applier;
        checkState(deduplicator != null, "the request IDs were dropped");
        long maxRankMicros = changes.visitChanges(change -> addToBatch(deduplicator, change));
        applyBatch(deduplicator);
        return maxRankMicros;
    }

    private void replayBlock(PreparedBlock prepared) {
        prepared.replayCatalog.run();
        inventory.getCatalog().discardChanges();
        for (var change = new BlockReader(prepared.block); prepared.hasSeatChanges && change.moveToNext(); ) {
            if (change.isSuccessful() && !CommandCodec.isCatalogCommand(change)) {
                inventory.replayChange(change, change.readResult());
            }
        }
    }

    private void deduplicateBlock(CommandApplier deduplicator, ChangeBlock block) {
        for (var change = new BlockReader(block); change.moveToNext(); ) {
            if (change.isSuccessful()) {
                addToBatch(deduplicator, change);
            }
        }
        applyBatch(deduplicator);
        deduplicator.expireResults(block.throughMicros() - CLEANUP_DELAY_MICROS);
    }

    /** The table recognizes a request by the bytes of its command, so they are those that the replica executed. */
    private void addToBatch(CommandApplier deduplicator, Change change) {
        if (change.getTimestampMicros() <= startMicros) {
            // The backup reflects it, whatever its rank, but may have expired its request ID.
            return;
        }
        if (change.getTimestampMicros() != batchTimestampMicros || change.getMaxLagMillis() != batchMaxLagMillis) {
            applyBatch(deduplicator);
            batchTimestampMicros = change.getTimestampMicros();
            batchMaxLagMillis = change.getMaxLagMillis();
        }
        payload.truncate(0);
        change.readPayload().copyRemainingTo(payload);
        long requestIdHigh = change.getRequestIdHigh();
        long requestIdLow = change.getRequestIdLow();
        long[] keys = EarlyChanges.listKeys(change, catalogKeys);
        batch.addCommand(requestIdHigh, requestIdLow, keys, keys.length, payload);
        ByteReader result = change.readResult();
        recordedResults.add(new RecordedResult(requestIdHigh, requestIdLow, result.readBytes(result.getRemaining())));
    }

    private void applyBatch(CommandApplier deduplicator) {
        if (batch.getCommandCount() == 0) {
            return;
        }
        Batch commands = batch.build();
        boolean isFromEarlierRelease = batchMaxLagMillis == Change.NO_LAG_RULE;
        Results results = deduplicator.applyBatch(
                new Batch(
                        commands.data(), commands.commandCount(), isFromEarlierRelease, Math.max(0, batchMaxLagMillis)),
                batchTimestampMicros,
                null);
        recordedResults.clear();
        for (int entry = 0; entry < results.getCount(); entry++) {
            Outcome outcome = results.getOutcome(entry);
            checkState(
                    outcome == Outcome.EXECUTED || outcome == Outcome.DUPLICATE,
                    "a change with the timestamp %s has the outcome %s in its replay",
                    batchTimestampMicros,
                    outcome);
        }
    }

    /** The commands in between were duplicates. */
    private byte[] takeRecordedResult(Command command) {
        RecordedResult result = recordedResults.remove();
        while (result.requestIdHigh != command.getRequestIdHigh() || result.requestIdLow != command.getRequestIdLow()) {
            result = recordedResults.remove();
        }
        return result.bytes;
    }
}
