package io.seatlog.server.feed;

import com.google.common.primitives.Ints;
import io.seatlog.api.ExpiryNotice;
import io.seatlog.catalog.CartChangeReader;
import io.seatlog.catalog.CatalogOperation;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.catalog.Item;
import io.seatlog.feed.Change;
import io.seatlog.mapping.ValueMapper;
import io.seatlog.seats.SeatOperation;
import io.seatlog.seats.SeatPayload;
import io.seatlog.seats.SeatResult;
import java.util.Arrays;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.UUID;
import org.agrona.collections.Long2ObjectHashMap;

/** The holds that the applied changes have left open, by the rank of their notices. Not thread-safe. */
final class OpenHolds {
    /** A notice's position in the feed. It follows nearly all changes with an earlier timestamp than the expiry. */
    static final long NOTICE_DELAY_MILLIS = 2_000;

    private static final long BYTES_PER_HOLD = 176;
    private static final long BYTES_PER_ELEMENT = 40;
    private static final int[] NO_SEATS = {};
    private static final Item[] NO_ITEMS = {};

    /** A cart, or the numbered seats of one request that expire together. */
    private static final class Hold {
        final long requestIdHigh;
        final long requestIdLow;
        final long owner;
        final long expiresAtMs;
        long cartId;
        Item[] items = NO_ITEMS;
        int[] seats = NO_SEATS;

        Hold(Change change, long owner, long expiresAtMs) {
            requestIdHigh = change.getRequestIdHigh();
            requestIdLow = change.getRequestIdLow();
            this.owner = owner;
            this.expiresAtMs = expiresAtMs;
        }
    }

    private final SeatPayload seatPayload = new SeatPayload();
    private final SeatResult seatResult = new SeatResult();
    private final CartChangeReader cart = new CartChangeReader();
    private final Long2ObjectHashMap<Hold> holdsBySeat = new Long2ObjectHashMap<>();
    private final Long2ObjectHashMap<Hold> holdsByCart = new Long2ObjectHashMap<>();
    /** Also has the expired holds whose seats or cart ID another hold has taken. */
    private final NavigableSet<Hold> holdsByExpiry =
            new TreeSet<>(Comparator.<Hold>comparingLong(hold -> hold.expiresAtMs)
                    .thenComparingLong(hold -> hold.requestIdLow)
                    .thenComparingLong(hold -> hold.requestIdHigh));

    private long elementCount;

    static long computeNoticeRank(long expiresAtMs) {
        return (expiresAtMs + NOTICE_DELAY_MILLIS) * 1000;
    }

    long countBytes() {
        return BYTES_PER_HOLD * holdsByExpiry.size() + BYTES_PER_ELEMENT * elementCount;
    }

    /** Requires a successful change. */
    void applyChange(Change change) {
        if (!CommandCodec.isCatalogCommand(change)) {
            applySeatChange(change);
        } else if (cart.decodeChange(change.readPayload(), change.readResult())) {
            applyCartChange(change);
        }
    }

    private void applySeatChange(Change change) {
        seatPayload.decode(change.readPayload());
        SeatOperation operation = seatPayload.getOperation();
        long expiresAtMs = seatResult.decode(change.readResult()).getExpiresAtMillis();
        Hold hold = null;
        for (int index = 0; index < change.getKeyCount(); index++) {
            int seat = (int) change.getKey(index);
            long previousExpiryMs = operation == SeatOperation.HOLD ? 0 : removeSeat(seat);
            if (operation == SeatOperation.HOLD || operation == SeatOperation.EXTEND) {
                // The result of an extension has the earliest expiry of its seats.
                long seatExpiryMs = Math.max(expiresAtMs, previousExpiryMs);
                if (hold == null || hold.expiresAtMs != seatExpiryMs) {
                    hold = addHold(new Hold(change, seatPayload.getOwner(), seatExpiryMs));
                }
                hold.seats = Arrays.copyOf(hold.seats, hold.seats.length + 1);
                hold.seats[hold.seats.length - 1] = seat;
                holdsBySeat.put(seat, hold);
                elementCount++;
            }
        }
    }

    /** Returns the equal hold that is present afterwards. */
    private Hold addHold(Hold hold) {
        return holdsByExpiry.add(hold)
                ? hold
                : holdsByExpiry.tailSet(hold, true).first();
    }

    /** Returns the expiry that {@code seat} had, or 0. */
    private long removeSeat(int seat) {
        Hold hold = holdsBySeat.remove(seat);
        if (hold == null) {
            return 0;
        }
        int index = Ints.indexOf(hold.seats, seat);
        int[] seats = Arrays.copyOf(hold.seats, hold.seats.length - 1);
        System.arraycopy(hold.seats, index + 1, seats, index, seats.length - index);
        hold.seats = seats;
        elementCount--;
        if (seats.length == 0) {
            holdsByExpiry.remove(hold);
        }
        return hold.expiresAtMs;
    }

    private void applyCartChange(Change change) {
        Hold previous = holdsByCart.remove(cart.getCartId());
        // After its expiry, the ID can belong to an imported cart.
        if (previous != null
                && cart.getOperation() != CatalogOperation.HOLD
                && cart.getTimeMs() < previous.expiresAtMs) {
            holdsByExpiry.remove(previous);
            elementCount -= previous.items.length;
        }
        if (cart.getExpiresAtMs() != 0) {
            Hold hold = addHold(new Hold(change, cart.getOwner(), cart.getExpiresAtMs()));
            hold.cartId = cart.getCartId();
            hold.items = new Item[cart.getItemCount()];
            Arrays.setAll(hold.items, cart::createItem);
            holdsByCart.put(hold.cartId, hold);
            elementCount += hold.items.length;
        }
    }

    /** Returns the lowest rank of a notice, or Long.MAX_VALUE. */
    long getNextNoticeRank() {
        return holdsByExpiry.isEmpty() ? Long.MAX_VALUE : computeNoticeRank(holdsByExpiry.first().expiresAtMs);
    }

    /** Removes the hold with {@link #getNextNoticeRank}. */
    ExpiryNotice removeNextHold() {
        Hold hold = holdsByExpiry.removeFirst();
        elementCount -= hold.seats.length + (long) hold.items.length;
        var notice = ExpiryNotice.newBuilder()
                .setRequestId(new UUID(hold.requestIdHigh, hold.requestIdLow).toString())
                .setOwner(hold.owner)
                .setExpiresAtMs(hold.expiresAtMs)
                .setCartId(hold.cartId);
        holdsByCart.remove(hold.cartId, hold);
        for (int seat : hold.seats) {
            holdsBySeat.remove(seat, hold);
            notice.addSeats(seat);
        }
        for (Item item : hold.items) {
            notice.addItems(ValueMapper.toMessage(item));
        }
        return notice.build();
    }
}
