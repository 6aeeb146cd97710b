package io.seatlog.server.feed;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import io.grpc.Status;
import io.grpc.StatusException;
import io.seatlog.api.ChangeFilter;
import io.seatlog.api.GetOwnershipRequest;
import io.seatlog.api.Ownership;
import io.seatlog.api.SeatState;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogOperation;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.catalog.Item;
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
import java.util.function.Function;
import java.util.function.Predicate;

/** Finds the owner of one seat at one time, from its last changes before that. */
final class OwnershipFinder {
    private record SeatChange(Ownership.Builder ownership, boolean isExtension) {}

    private record EventChange(Ownership.Builder ownership, CatalogRecord record) {}

    private final GetOwnershipRequest request;
    private final ChangeSelection selection;
    private long firstVersionEndMicros = Long.MAX_VALUE;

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

    /** See {@link FeedHost#getFirstVersionEndMicros}. */
    OwnershipFinder withFirstVersionEnd(long endMicros) {
        firstVersionEndMicros = endMicros;
        return this;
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
            Ownership.Builder ownership = request.getEvent() == 0
                    ? findNumberedSeat(feed, throughMicros, atMillis)
                    : findEventSeat(feed, throughMicros, atMillis);
            return ownership.setAtMs(atMillis).build();
        } catch (MissingChangesException exception) {
            throw FeedErrors.convertException(new MissingChangesException(
                    exception.isTemporary(), "the seat's last change is not retained: " + exception.getMessage()));
        }
    }

    /** Starts at the last change with a time up to {@code atMillis}. Its predecessors count whatever their times are. */
    private Ownership.Builder findNumberedSeat(ChangeFeed feed, long throughMicros, long atMillis)
            throws MissingChangesException {
        var scan = new BackwardScan(feed, selection.listTerms(), throughMicros);
        boolean hasReachedTime = false;
        long expiresAtMs = 0;
        for (ChangeBlock block = scan.readPreviousBlock(); block != null; block = scan.readPreviousBlock()) {
            for (SeatChange change : decodeChanges(block, selection::isSelected, OwnershipFinder::decodeSeatChange)
                    .reversed()) {
                Ownership.Builder ownership = change.ownership();
                hasReachedTime |= ownership.getChangedAtMs() <= atMillis;
                if (!hasReachedTime) {
                    continue;
                }
                expiresAtMs = Math.max(expiresAtMs, ownership.getExpiresAtMs());
                if (!change.isExtension()) {
                    if (ownership.getState() == SeatState.HELD && expiresAtMs <= atMillis) {
                        ownership.setState(SeatState.FREE).clearOwner();
                    }
                    return expiresAtMs == 0 ? ownership : ownership.setExpiresAtMs(expiresAtMs);
                }
            }
        }
        return Ownership.newBuilder().setState(SeatState.FREE);
    }

    private Ownership.Builder findEventSeat(ChangeFeed feed, long throughMicros, long atMillis)
            throws MissingChangesException, StatusException {
        long[] terms =
                Longs.concat(selection.listTerms(), new long[] {InventorySchema.getCreationTerm(request.getEvent())});
        EventSeatHistory history = createHistory(atMillis);
        Ownership.Builder ownership = scanEventSeat(new BackwardScan(feed, terms, throughMicros), history, atMillis);
        // In an old index, blocks and the archiving take a scan of the whole event. They do not affect a sold seat.
        if (ownership.getState() != SeatState.SOLD) {
            return scanEventSeat(
                    new BackwardScan(feed, terms, throughMicros).withOldIndexTerms(selection.listOldIndexTerms()),
                    createHistory(atMillis),
                    atMillis);
        }
        long scanMicros = history.getPartialScanMillis() * 1000;
        if (scanMicros == 0 || scanMicros > firstVersionEndMicros) {
            return ownership;
        }
        long endMicros = Math.min(
                throughMicros, LongMath.saturatedAdd(firstVersionEndMicros, 1000 + CompleteTimes.MAX_RANK_LEAD_MICROS));
        long[] eventTerms = {InventorySchema.getEventTerm(request.getEvent())};
        return findTransferAfterScan(new BackwardScan(feed, eventTerms, endMicros), ownership, atMillis);
    }

    private EventSeatHistory createHistory(long atMillis) {
        return new EventSeatHistory(
                Item.ofSeats(request.getEvent(), request.getSection(), request.getSeat(), 1), atMillis);
    }

    /** Under cluster version 1, a transfer's result omits scanned seats, so only the event's term finds it. */
    private Ownership.Builder findTransferAfterScan(BackwardScan scan, Ownership.Builder ownership, long atMillis)
            throws MissingChangesException {
        long cartId = ownership.getCartId();
        for (ChangeBlock block = scan.readPreviousBlock(); block != null; block = scan.readPreviousBlock()) {
            for (EventChange change : decodeChanges(
                            block, candidate -> isScanOrTransfer(candidate, cartId), OwnershipFinder::decodeEventChange)
                    .reversed()) {
                if (change.record().command() instanceof CatalogCommand.Scan entry
                        && entry.event() == request.getEvent()) {
                    return ownership;
                }
                if (change.record().command() instanceof CatalogCommand.Transfer transfer
                        && transfer.events().contains(request.getEvent())
                        && change.ownership().getChangedAtMs() <= atMillis) {
                    return change.ownership()
                            .setState(SeatState.SOLD)
                            .setOwner(transfer.newOwner())
                            .setCartId(cartId);
                }
            }
        }
        return ownership;
    }

    private static boolean isScanOrTransfer(Change change, long cartId) {
        CatalogOperation operation = CommandCodec.findOperation(change);
        return (operation == CatalogOperation.SCAN || operation == CatalogOperation.TRANSFER)
                && CommandCodec.readSubjectId(change) == cartId;
    }

    /** The times of an event's changes never decrease. */
    private Ownership.Builder scanEventSeat(BackwardScan scan, EventSeatHistory history, long atMillis)
            throws MissingChangesException, StatusException {
        for (ChangeBlock block = scan.readPreviousBlock(); block != null; block = scan.readPreviousBlock()) {
            for (EventChange change : decodeChanges(block, this::concernsEventSeat, OwnershipFinder::decodeEventChange)
                    .reversed()) {
                if (change.ownership().getChangedAtMs() <= atMillis) {
                    Ownership.Builder ownership = history.addEarlierChange(change.record(), change.ownership());
                    if (ownership != null) {
                        return ownership;
                    }
                }
            }
        }
        throw Status.NOT_FOUND
                .withDescription("event is %d, which did not exist at %s"
                        .formatted(request.getEvent(), Instant.ofEpochMilli(atMillis)))
                .asException();
    }

    private boolean concernsEventSeat(Change change) {
        CatalogOperation operation = CommandCodec.findOperation(change);
        if (operation == CatalogOperation.CREATE_EVENT || operation == CatalogOperation.ARCHIVE_EVENT) {
            return CommandCodec.readSubjectId(change) == request.getEvent();
        }
        return selection.isSelected(change);
    }

    private static <T> List<T> decodeChanges(
            ChangeBlock block, Predicate<Change> isSelected, Function<Change, T> decode) {
        List<T> changes = new ArrayList<>();
        for (var reader = new BlockReader(block); reader.moveToNext(); ) {
            if (reader.isSuccessful() && isSelected.test(reader)) {
                changes.add(decode.apply(reader));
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

    private static SeatChange decodeSeatChange(Change change) {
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
        return new SeatChange(ownership, operation == SeatOperation.EXTEND);
    }

    private static EventChange decodeEventChange(Change change) {
        CatalogRecord record = CatalogRecord.decodeChange(change);
        String operation = ChangeJson.findOperationField(RequestMapper.toRequest(record.command()))
                .getJsonName();
        long timeMs = ((CatalogResult.Success) record.result()).timeMs();
        return new EventChange(describeRequest(change, operation, timeMs), record);
    }
}
