package io.seatlog.server.feed;

import io.grpc.Status;
import io.grpc.StatusException;
import io.seatlog.api.ChangeFilter;
import io.seatlog.api.GetOwnershipRequest;
import io.seatlog.api.Ownership;
import io.seatlog.api.SeatState;
import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogOperation;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.catalog.SoldCart;
import io.seatlog.feed.BackwardScan;
import io.seatlog.feed.BlockReader;
import io.seatlog.feed.Change;
import io.seatlog.feed.ChangeBlock;
import io.seatlog.feed.ChangeFeed;
import io.seatlog.feed.CompleteTimes;
import io.seatlog.feed.MissingChangesException;
import io.seatlog.mapping.RequestMapper;
import io.seatlog.seats.SeatOperation;
import io.seatlog.seats.SeatPayload;
import io.seatlog.seats.SeatResult;
import io.seatlog.server.submission.InvalidInputException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Finds the owner of one seat at one time, from its last changes before that. */
final class OwnershipFinder {
    /** @param isFinal false for an extension or a scan, which only continue an earlier change */
    private record SeatChange(Ownership.Builder ownership, boolean isFinal) {}

    private final GetOwnershipRequest request;
    private final ChangeSelection selection;

    OwnershipFinder(GetOwnershipRequest request, int seatCount) throws InvalidInputException {
        this.request = request;
        if (!request.hasSeat() || (request.getEvent() == 0 && request.getSeat() >= seatCount)) {
            throw new InvalidInputException(
                    "seat",
                    request.hasSeat() ? request.getSeat() : "missing",
                    "0 to " + (seatCount - 1) + ", or a seat of an event");
        }
        var filter = ChangeFilter.newBuilder().addSeats(request.getSeat());
        if (request.getEvent() != 0) {
            filter.addEvents(request.getEvent());
        }
        if (request.hasSection()) {
            filter.setSection(request.getSection());
        }
        selection = new ChangeSelection(filter.build());
        FeedQueries.checkTime("time", request.getAtMs());
    }

    /** Whether {@code feed} has every change up to the requested time. */
    boolean isAnswerable(ChangeFeed feed) {
        return request.getAtMs() <= findCompleteMillis(feed, feed.getHeadMicros());
    }

    private static long findCompleteMillis(ChangeFeed feed, long headMicros) {
        return CompleteTimes.toCompleteMillis(feed.getCompleteTimes().findCompleteMicros(headMicros));
    }

    /** Reads files. */
    Ownership findOwnership(ChangeFeed feed) throws StatusException {
        long headMicros = feed.getHeadMicros();
        long completeMillis = findCompleteMillis(feed, headMicros);
        long atMillis = request.hasAtMs() ? request.getAtMs() : completeMillis;
        if (headMicros == 0 || atMillis > completeMillis) {
            throw Status.UNAVAILABLE
                    .withDescription("this replica's history ends at " + Instant.ofEpochMilli(completeMillis))
                    .asException();
        }
        long throughMicros =
                Math.min(headMicros, CompleteTimes.toEndMicros(atMillis) + CompleteTimes.MAX_RANK_LEAD_MICROS);
        try {
            Ownership.Builder ownership = scanChanges(new BackwardScan(feed, listTerms(), throughMicros), atMillis);
            ownership.setAtMs(atMillis);
            if (ownership.getState() == SeatState.HELD && ownership.getExpiresAtMs() <= ownership.getAtMs()) {
                ownership.setState(SeatState.FREE).clearOwner();
            }
            return ownership.build();
        } catch (MissingChangesException exception) {
            throw FeedErrors.convertException(new MissingChangesException(
                    exception.isTemporary(), "the seat's last change is not retained: " + exception.getMessage()));
        }
    }

    private long[] listTerms() {
        long seatTerm = selection.listTerms()[0];
        return request.getEvent() == 0
                ? new long[] {seatTerm}
                : new long[] {seatTerm, InventorySchema.getCreationTerm(request.getEvent())};
    }

    /** Starts at the last change with a time up to {@code atMillis}. Its predecessors count whatever their times are. */
    private Ownership.Builder scanChanges(BackwardScan scan, long atMillis) throws MissingChangesException {
        boolean hasReachedTime = false;
        long extendedExpiryMs = 0;
        for (ChangeBlock block = scan.readPreviousBlock(); block != null; block = scan.readPreviousBlock()) {
            for (SeatChange change : listSeatChanges(block).reversed()) {
                Ownership.Builder ownership = change.ownership();
                hasReachedTime |= ownership.getChangedAtMs() <= atMillis;
                if (!hasReachedTime) {
                    continue;
                }
                extendedExpiryMs = Math.max(extendedExpiryMs, ownership.getExpiresAtMs());
                if (change.isFinal()) {
                    return extendedExpiryMs == 0 ? ownership : ownership.setExpiresAtMs(extendedExpiryMs);
                }
            }
        }
        return Ownership.newBuilder().setState(SeatState.FREE);
    }

    private List<SeatChange> listSeatChanges(ChangeBlock block) {
        List<SeatChange> changes = new ArrayList<>();
        for (var reader = new BlockReader(block); reader.moveToNext(); ) {
            if (reader.isSuccessful()) {
                SeatChange change = request.getEvent() == 0 ? decodeSeatChange(reader) : decodeCatalogChange(reader);
                if (change != null) {
                    changes.add(change);
                }
            }
        }
        return changes;
    }

    private static Ownership.Builder describeRequest(Change change, String operation, long timeMs) {
        return Ownership.newBuilder()
                .setRequestId(new UUID(change.getRequestIdHigh(), change.getRequestIdLow()).toString())
                .setOperation(operation)
                .setChangedAtMs(timeMs)
                .setState(SeatState.FREE);
    }

    private @Nullable SeatChange decodeSeatChange(Change change) {
        if (!selection.isSelected(change)) {
            return null;
        }
        var payload = new SeatPayload();
        payload.decode(change.readPayload());
        SeatOperation operation = payload.getOperation();
        Ownership.Builder ownership =
                describeRequest(change, ChangeJson.formatOperation(operation), change.getTimestampMicros() / 1000);
        if (operation == SeatOperation.PURCHASE) {
            ownership.setState(SeatState.SOLD).setOwner(payload.getOwner());
        } else if (operation == SeatOperation.HOLD || operation == SeatOperation.EXTEND) {
            ownership
                    .setState(SeatState.HELD)
                    .setOwner(payload.getOwner())
                    .setExpiresAtMs(new SeatResult().decode(change.readResult()).getExpiresAtMillis());
        }
        return new SeatChange(ownership, operation != SeatOperation.EXTEND);
    }

    private @Nullable SeatChange decodeCatalogChange(Change change) {
        if (!CommandCodec.isCatalogCommand(change)) {
            return null;
        }
        if (!isCreationOfEvent(change) && !selection.isSelected(change)) {
            return null;
        }
        CatalogRecord record = CatalogRecord.decodeChange(change);
        CatalogCommand command = record.command();
        Ownership.Builder ownership = describeRequest(
                change,
                ChangeJson.findOperationField(RequestMapper.toRequest(command)).getJsonName(),
                ((CatalogResult.Success) record.result()).timeMs());
        if (command instanceof CatalogCommand.CartCommand cartCommand
                && record.result() instanceof CatalogResult.CartResult cart) {
            addCart(ownership, cartCommand, cart);
        }
        for (SoldCart cart : record.listImportedCarts()) {
            if (selection.hasSelectedSeat(cart.items())) {
                ownership.setState(SeatState.SOLD).setOwner(cart.owner()).setCartId(cart.cartId());
            }
        }
        return new SeatChange(
                ownership, !(command instanceof CatalogCommand.Extend || command instanceof CatalogCommand.Scan));
    }

    private boolean isCreationOfEvent(Change change) {
        return CommandCodec.findOperation(change) == CatalogOperation.CREATE_EVENT
                && CommandCodec.readSubjectId(change) == request.getEvent();
    }

    private void addCart(
            Ownership.Builder ownership, CatalogCommand.CartCommand command, CatalogResult.CartResult cart) {
        ownership.setCartId(command.cartId());
        if (!selection.hasSelectedSeat(cart.items())) {
            return;
        }
        ownership.setOwner(command instanceof CatalogCommand.Transfer transfer ? transfer.newOwner() : command.owner());
        if (cart.state() == CartState.HELD || cart.state() == CartState.EXPIRED) {
            ownership.setState(SeatState.HELD).setExpiresAtMs(cart.expiresAtMs());
        } else {
            ownership.setState(SeatState.SOLD);
        }
    }
}
