package io.seatlog.client;

import io.seatlog.api.CartItem;
import io.seatlog.api.CatalogChange;
import io.seatlog.api.CatalogRequest;
import io.seatlog.api.CatalogResponse;
import io.seatlog.api.ChangeBatch;
import io.seatlog.api.Operation;
import io.seatlog.api.Status;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Follows the open holds through the change feed, and finds those that expire. Not thread-safe. */
final class HoldTracker {
    /** A purchase of numbered seats just before their expiry can follow a later command in the feed. */
    static final long NOTICE_DELAY_MILLIS = 2_000;

    private static final int NO_SEAT = -1;

    /** One numbered seat, or one cart. */
    private record OpenHold(
            UUID requestId, long owner, long expiryMillis, int seat, long cartId, List<CartItem> items) {}

    private record NoticeKey(UUID requestId, long expiryMillis) {}

    private final Map<Long, OpenHold> holdsBySeat = new HashMap<>();
    private final Map<Long, OpenHold> holdsByCart = new HashMap<>();
    /** Also has the expired holds whose seats another hold has taken. */
    private final NavigableSet<OpenHold> holdsByExpiry = new TreeSet<>(Comparator.comparingLong(OpenHold::expiryMillis)
            .thenComparing(OpenHold::requestId)
            .thenComparingInt(OpenHold::seat));

    void applyBatch(ChangeBatch batch) {
        for (Change change : new Changes(List.of(batch), "").listChanges()) {
            if (change.result().isSuccessful()) {
                change.command().seats().forEach(seat -> applySeatChange(change, seat));
            }
        }
        for (CatalogChange change : batch.getCatalogChangesList()) {
            if (change.getResponse().getStatus() == Status.OK) {
                applyCartChange(change.getRequest(), change.getResponse());
            }
        }
    }

    private void applySeatChange(Change change, int seat) {
        Operation operation = change.command().operation();
        long expiryMillis =
                change.result().expiresAt().map(Instant::toEpochMilli).orElse(0L);
        if (operation != Operation.HOLD) {
            OpenHold previous = removeHold(holdsBySeat, seat);
            // The result of an extension has the earliest expiry of its seats.
            expiryMillis = previous == null ? expiryMillis : Math.max(expiryMillis, previous.expiryMillis);
        }
        if (operation == Operation.HOLD || operation == Operation.EXTEND) {
            addHold(
                    holdsBySeat,
                    seat,
                    new OpenHold(
                            change.result().requestId(), change.command().owner(), expiryMillis, seat, 0, List.of()));
        }
    }

    private void applyCartChange(CatalogRequest request, CatalogResponse response) {
        switch (request.getCommandCase()) {
            case HOLD ->
                addCart(request.getHold().getCartId(), request.getHold().getOwner(), request, response);
            case EXTEND ->
                replaceCart(request.getExtend().getCartId(), request.getExtend().getOwner(), request, response);
            case EXCHANGE ->
                replaceCart(
                        request.getExchange().getCartId(), request.getExchange().getOwner(), request, response);
            case RELEASE -> removeHold(holdsByCart, request.getRelease().getCartId());
            case PURCHASE -> removeHold(holdsByCart, request.getPurchase().getCartId());
            default -> {}
        }
    }

    private void replaceCart(long cartId, long owner, CatalogRequest request, CatalogResponse response) {
        removeHold(holdsByCart, cartId);
        addCart(cartId, owner, request, response);
    }

    private void addCart(long cartId, long owner, CatalogRequest request, CatalogResponse response) {
        if (response.getExpiresAtMs() != 0) {
            addHold(
                    holdsByCart,
                    cartId,
                    new OpenHold(
                            UUID.fromString(request.getRequestId()),
                            owner,
                            response.getExpiresAtMs(),
                            NO_SEAT,
                            cartId,
                            response.getItemsList()));
        }
    }

    private @Nullable OpenHold removeHold(Map<Long, OpenHold> holdsByKey, long key) {
        OpenHold hold = holdsByKey.remove(key);
        if (hold != null) {
            holdsByExpiry.remove(hold);
        }
        return hold;
    }

    private void addHold(Map<Long, OpenHold> holdsByKey, long key, OpenHold hold) {
        holdsByKey.put(key, hold);
        holdsByExpiry.add(hold);
    }

    /** Removes and returns the holds whose notices are due at a cursor with this time, by expiry. */
    List<ExpiredHold> pollExpiredHolds(long cursorMicros) {
        Map<NoticeKey, List<OpenHold>> holdsByNotice = new LinkedHashMap<>();
        while (!holdsByExpiry.isEmpty()
                && holdsByExpiry.first().expiryMillis + NOTICE_DELAY_MILLIS <= cursorMicros / 1000) {
            OpenHold hold = holdsByExpiry.first();
            holdsByExpiry.remove(hold);
            holdsBySeat.remove((long) hold.seat, hold);
            holdsByCart.remove(hold.cartId, hold);
            holdsByNotice
                    .computeIfAbsent(new NoticeKey(hold.requestId, hold.expiryMillis), key -> new ArrayList<>())
                    .add(hold);
        }
        return holdsByNotice.values().stream().map(HoldTracker::createNotice).toList();
    }

    private static ExpiredHold createNotice(List<OpenHold> holds) {
        OpenHold first = holds.get(0);
        return new ExpiredHold(
                first.requestId,
                first.owner,
                Instant.ofEpochMilli(first.expiryMillis),
                holds.stream()
                        .map(OpenHold::seat)
                        .filter(seat -> seat != NO_SEAT)
                        .toList(),
                first.cartId,
                first.items);
    }
}
