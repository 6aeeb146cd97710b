package io.seatlog.server.feed;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.seatlog.applier.CommandApplier;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogKeys;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.catalog.ResultCodec;
import io.seatlog.catalog.state.Catalog;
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
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Advances the state of a backup by the change feed. The backup already reflects some changes above its watermark, which
 * its deduplication table identifies. From its horizon on, the state reflects exactly the changes through the cursor. Not
 * thread-safe.
 */
public final class StateReplayer {
    /** A later change can have a timestamp below the cursor, and cleanup must stay below all of those. */
    private static final long CLEANUP_DELAY_MICROS = 10_000_000;

    private record RecordedResult(long requestIdHigh, long requestIdLow, byte[] bytes) {}

    private final Inventory inventory;
    private final BatchBuilder batch = new BatchBuilder();
    private final CatalogKeys catalogKeys = new CatalogKeys();
    private final ByteWriter payload = new ByteWriter(64);
    private final Queue<RecordedResult> recordedResults = new ArrayDeque<>();
    private List<CatalogCommand> windowCommands = new ArrayList<>();
    private List<CatalogResult.Success> windowResults = new ArrayList<>();
    private @Nullable CommandApplier applier;
    private long cursorMicros;
    private long batchTimestampMicros;
    private long batchMaxLagMillis;

    /** Replaces the state of {@code inventory}, which must not execute any command afterwards, with a backup's. */
    public StateReplayer(Inventory inventory, long retryWindowMillis, long watermarkMicros, List<byte[]> parts) {
        this.inventory = inventory;
        cursorMicros = watermarkMicros;
        inventory.setResultSource(this::takeRecordedResult);
        applier = new CommandApplier(inventory, retryWindowMillis * 1000);
        applier.restoreSnapshot(parts);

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

    /** Returns the parts of a backup at the cursor, in which the applied requests are deduplicated too. */
    public List<byte[]> captureSnapshot() {
        checkState(applier != null, "the request IDs were dropped");
        return applier.captureSnapshot();
    }

    /** @throws IllegalStateException if a change does not fit the state, which is then unusable */
    public void applyBlock(ChangeBlock block) {
        checkArgument(
                block.afterMicros() == cursorMicros,
                "the block follows the rank %s; expected %s",
                block.afterMicros(),
                cursorMicros);
        CommandApplier deduplicator = applier;
        for (var change = new BlockReader(block); change.moveToNext(); ) {
            if (change.isSuccessful() && deduplicator == null) {
                replayChange(change);
            } else if (change.isSuccessful() && deduplicator != null) {
                addToBatch(deduplicator, change);
            }
        }
        cursorMicros = block.throughMicros();
        if (deduplicator != null) {
            applyBatch(deduplicator);
            deduplicator.expireResults(cursorMicros - CLEANUP_DELAY_MICROS);
        } else {
            replayCatalogWindow();
            inventory.getCatalog().discardChanges();
        }
        inventory.onWatermarkAdvanced(Math.max(0, cursorMicros - CLEANUP_DELAY_MICROS));
    }

    /** Catalog changes wait for a window, so that their cache misses overlap. They share no state with numbered seats. */
    private void replayChange(Change change) {
        if (!CommandCodec.isCatalogCommand(change)) {
            inventory.replayChange(change, change.readResult());
            return;
        }
        windowCommands.add(CommandCodec.readPayload(change.readPayload()));
        windowResults.add((CatalogResult.Success) ResultCodec.readResult(change.readResult()));
        if (windowCommands.size() == Catalog.REPLAY_WINDOW_SIZE) {
            replayCatalogWindow();
        }
    }

    private void replayCatalogWindow() {
        inventory.getCatalog().replayChanges(windowCommands, windowResults);
        // A young list needs no work of the collector's write barrier.
        windowCommands = new ArrayList<>(Catalog.REPLAY_WINDOW_SIZE);
        windowResults = new ArrayList<>(Catalog.REPLAY_WINDOW_SIZE);
    }

    /** The table recognizes a request by the bytes of its command, so they are those that the replica executed. */
    private void addToBatch(CommandApplier deduplicator, Change change) {
        if (change.getTimestampMicros() != batchTimestampMicros || change.getMaxLagMillis() != batchMaxLagMillis) {
            applyBatch(deduplicator);
            batchTimestampMicros = change.getTimestampMicros();
            batchMaxLagMillis = change.getMaxLagMillis();
        }
        payload.truncate(0);
        change.readPayload().copyRemainingTo(payload);
        long requestIdHigh = change.getRequestIdHigh();
        long requestIdLow = change.getRequestIdLow();
        if (CommandCodec.isCatalogCommand(change)) {
            catalogKeys.load(CommandCodec.readPayload(change.readPayload()));
            batch.addCommand(requestIdHigh, requestIdLow, catalogKeys.getArray(), catalogKeys.getCount(), payload);
        } else {
            long[] seats = IntStream.range(0, change.getKeyCount())
                    .mapToLong(change::getKey)
                    .toArray();
            batch.addCommand(requestIdHigh, requestIdLow, seats, seats.length, payload);
        }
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
