package io.seatlog.bench.workload;

import io.seatlog.api.CartInfo;
import io.seatlog.api.CartItem;
import io.seatlog.api.CatalogResponse;
import io.seatlog.api.Status;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CatalogResult.CartResult;
import io.seatlog.catalog.Item;
import io.seatlog.mapping.ResponseMapper;
import io.seatlog.mapping.ValueMapper;
import java.util.List;

/** A hash of all fields of a catalog result, which is the same for its response. It creates no objects for a cart. */
public final class ResultHashes {
    private ResultHashes() {}

    public static int hashResult(CatalogResult result) {
        if (!(result instanceof CartResult cart)) {
            return result.hashCode();
        }
        long hash = hashCart(cart.timeMs(), ValueMapper.toMessage(cart.state()), cart.version(), cart.expiresAtMs());
        return finishHash(addItems(addItems(hash, cart.items()), cart.freedItems()), cart.scannedEvents());
    }

    /** Requires the response to an executed command. */
    public static int hashResponse(CatalogResponse response) {
        if (response.getStatus() != Status.OK || !response.hasCartState()) {
            return ResponseMapper.toResult(response).hashCode();
        }
        long hash = hashCart(
                response.getTimeMs(), response.getCartState(), response.getVersion(), response.getExpiresAtMs());
        return finishHash(
                addMessages(addMessages(hash, response.getItemsList()), response.getFreedItemsList()),
                response.getScannedEventsList());
    }

    private static long hashCart(long timeMs, CartInfo.State state, long version, long expiresAtMs) {
        return addValue(addValue(addValue(addValue(0, timeMs), state.getNumber()), version), expiresAtMs);
    }

    private static long addItems(long hash, List<Item> items) {
        for (int index = 0; index < items.size(); index++) {
            Item item = items.get(index);
            hash = addItem(
                    hash,
                    item.event(),
                    item.section(),
                    item.hasSeats() ? item.firstSeat() : Long.MIN_VALUE,
                    item.count());
        }
        return addValue(hash, items.size());
    }

    private static long addMessages(long hash, List<CartItem> items) {
        for (int index = 0; index < items.size(); index++) {
            CartItem item = items.get(index);
            long firstSeat = item.hasFirstSeat() ? item.getFirstSeat() : Long.MIN_VALUE;
            hash = addItem(hash, item.getEvent(), item.getSection(), firstSeat, item.getCount());
        }
        return addValue(hash, items.size());
    }

    private static long addItem(long hash, long event, int section, long firstSeat, int count) {
        return addValue(addValue(addValue(hash, event), firstSeat), ((long) section << Integer.SIZE) + count);
    }

    private static int finishHash(long hash, List<Long> scannedEvents) {
        return (int) Hashes.mixBits(scannedEvents.isEmpty() ? hash : addValue(hash, scannedEvents.hashCode()));
    }

    private static long addValue(long hash, long value) {
        return Long.rotateLeft((hash + value) * 0x9E3779B97F4A7C15L, 29);
    }
}
