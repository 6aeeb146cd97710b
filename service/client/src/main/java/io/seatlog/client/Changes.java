package io.seatlog.client;

import io.seatlog.api.CartColumnReader;
import io.seatlog.api.CatalogChange;
import io.seatlog.api.ChangeBatch;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * The commands between two cursors of the change feed. Those that share a seat are in execution order.
 *
 * @param batches the commands in columns, for a consumer that avoids an object per command
 * @param cursor resumes after these commands; save it in the same transaction as their effects
 */
public record Changes(List<ChangeBatch> batches, String cursor) {
    public Changes {
        batches = List.copyOf(batches);
    }

    /** Counts the commands on numbered seats, events and carts. */
    public int getCommandCount() {
        return batches.stream()
                .mapToInt(batch -> batch.getOperationsCount()
                        + batch.getCatalogChangesCount()
                        + batch.getCartChanges().getCartIdsCount())
                .sum();
    }

    /** Whether failed commands may be missing, because they are no longer retained. Successful ones never are. */
    public boolean omitsFailedCommands() {
        return batches.stream().anyMatch(ChangeBatch::getOmitsFailedCommands);
    }

    /** Returns the commands on events and carts. Those that share an event, a cart or an owner are in execution order. */
    public List<CatalogChange> listCatalogChanges() {
        return batches.stream()
                .flatMap(batch -> CartColumnReader.listCatalogChanges(batch).stream())
                .toList();
    }

    /** Returns the effects of the successful commands on one cart, several times faster than {@link #listCatalogChanges}. */
    public List<CartChange> listCartChanges() {
        List<CartChange> changes = new ArrayList<>();
        batches.forEach(batch -> CartChange.decodeColumns(batch.getCartChanges(), changes));
        return changes;
    }

    /** Requires {@link FeedQuery#withExpiries}. Like a command, each precedes {@link #cursor} exactly once. */
    public List<ExpiredHold> listExpiredHolds() {
        return batches.stream()
                .flatMap(batch -> batch.getExpiryNoticesList().stream())
                .map(notice -> new ExpiredHold(
                        UUID.fromString(notice.getRequestId()),
                        notice.getOwner(),
                        Instant.ofEpochMilli(notice.getExpiresAtMs()),
                        notice.getSeatsList(),
                        notice.getCartId(),
                        notice.getItemsList()))
                .toList();
    }

    /** Returns the commands on numbered seats. */
    public List<Change> listChanges() {
        List<Change> changes = new ArrayList<>(getCommandCount());
        for (ChangeBatch batch : batches) {
            ByteBuffer requestIds = batch.getRequestIds().asReadOnlyByteBuffer();
            int seatOffset = 0;
            for (int index = 0; index < batch.getOperationsCount(); index++) {
                int endOffset = seatOffset + batch.getSeatCounts(index);
                SeatCommand command = new SeatCommand(
                        batch.getOperations(index),
                        batch.getSeatsList().subList(seatOffset, endOffset),
                        batch.getOwners(index),
                        Duration.ofMillis(batch.getTtlsMs(index)));
                changes.add(new Change(
                        Instant.EPOCH.plus(batch.getTimestampsMicros(index), ChronoUnit.MICROS),
                        command,
                        Statuses.createExecutedResult(
                                new UUID(requestIds.getLong(), requestIds.getLong()),
                                command.operation(),
                                batch.getStatuses(index),
                                batch.getDetails(index))));
                seatOffset = endOffset;
            }
        }
        return changes;
    }
}
