package io.seatlog.catalog.state;

import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogCommand.ImportCarts;
import io.seatlog.catalog.CatalogLimits;
import io.seatlog.catalog.CatalogOperation;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CatalogResult.CartResult;
import io.seatlog.catalog.CatalogResult.Failure;
import io.seatlog.catalog.CatalogResult.ImportResult;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.ResultCodec;
import io.seatlog.catalog.SoldCart;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Epoch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Executes the commands on carts. */
final class CartExecutor {
    private final CatalogTables tables;
    private final Occupancy occupancy;
    private final TicketLimits limits;
    private final LaneWriter writer;
    private final NamedEvents named;
    private final CartFinder finder;
    private final CartPreconditions preconditions;
    private final Allocator allocator;
    private final CartExchanger exchanger;
    private final Cart cart = new Cart();

    CartExecutor(CatalogTables tables, NamedEvents named, Occupancy occupancy, TicketLimits limits, LaneWriter writer) {
        this.tables = tables;
        this.occupancy = occupancy;
        this.limits = limits;
        this.writer = writer;
        this.named = named;
        finder = new CartFinder(tables);
        preconditions = new CartPreconditions(tables, named, finder);
        allocator = new Allocator(tables, occupancy, limits);
        exchanger = new CartExchanger(tables, occupancy, limits, allocator, writer);
    }

    /** @param startMs the time from which a TTL counts, unless the effective time is later */
    void executeRequest(CartRequest request, String channel, long timestampMs, long startMs, ByteWriter output) {
        named.startCommand(timestampMs);
        named.addEvents(request);
        named.advanceTime(limits.getOwnerTimeMs(request.getOwner()));
        CatalogOperation operation = request.getOperation();
        long ttlStartMs = Math.max(startMs, named.getTimeMs());
        CatalogResult result;
        if (named.getFirstUnknownId() != 0) {
            result = Failures.blameEventId(CatalogStatus.EVENT_NOT_FOUND, named.getFirstUnknownId());
        } else if (operation == CatalogOperation.HOLD) {
            result = holdCart(request, channel, ttlStartMs + request.getArgument());
        } else {
            Failure failure = preconditions.loadCart(request, cart);
            result = failure != null ? failure : changeCart(request, channel, ttlStartMs);
        }
        if (result != null) {
            ResultCodec.writeResult(output, result);
        } else {
            boolean areItemsFreed = operation == CatalogOperation.RELEASE || operation == CatalogOperation.REFUND;
            CartItems.writeResult(output, tables.events, cart, named.getTimeMs(), areItemsFreed);
        }
    }

    /** Returns null if the result is the cart with its active items. */
    private @Nullable CatalogResult changeCart(CartRequest request, String channel, long ttlStartMs) {
        named.prefetchItems(cart, request.getOperation() == CatalogOperation.PURCHASE);
        switch (request.getOperation()) {
            case RELEASE -> releaseCart();
            case PURCHASE -> purchaseCart();
            case EXTEND -> extendCart(ttlStartMs + request.getArgument());
            case REFUND -> refundCart();
            case TRANSFER -> {
                return transferCart(request.getArgument());
            }
            case EXCHANGE -> {
                return exchanger.exchangeItems(request, channel, named, cart);
            }
            case SCAN -> {
                return scanCart(named.getEvent(request.getArgument()));
            }
            case READ_CART -> {
                return readCart();
            }
            default -> throw new IllegalStateException("operation " + request.getOperation() + " needs no stored cart");
        }
        return null;
    }

    private @Nullable Failure holdCart(CartRequest request, String channel, long deadlineMs) {
        if (finder.findPredecessor(request.getCartId(), named, cart) != CartFinder.Match.NONE) {
            return new Failure(CatalogStatus.CART_EXISTS);
        }
        long notAfterMs = request.getCondition();
        if (notAfterMs != 0 && notAfterMs < named.getTimeMs()) {
            return new Failure(CatalogStatus.NOT_AFTER_PASSED);
        }
        if (notAfterMs > named.getTimeMs() + CatalogLimits.MAX_NOT_AFTER_LEAD_MS) {
            return new Failure(CatalogStatus.NOT_AFTER_TOO_FAR);
        }
        cart.startHold(request.getCartId(), request.getOwner(), named.getTimeMs(), deadlineMs, notAfterMs);
        return createCart(request, channel, /* isTransferred= */ false);
    }

    private @Nullable Failure createCart(CartRequest request, String channel, boolean isTransferred) {
        limits.clearDemand();
        Failure failure = isTransferred
                ? allocator.checkEvents(named, request, null, null, true)
                : allocator.checkItems(named, request, null, null, cart.wasSold());
        failure = failure != null ? failure : allocator.allocateItems(named, request, channel, null, cart);
        if (failure == null) {
            limits.creditExpiredHolds(cart.owner, named.getTimeMs());
            for (int index = 0; cart.wasSold() && index < cart.itemCount; index++) {
                cart.items[index] &= isTransferred ? ~PackedItem.CHARGED : -1L;
                limits.chargeSale(cart.owner, cart.items[index], 1);
            }
            writer.saveCart(cart);
            occupancy.addCart(cart);
        }
        return failure;
    }

    /** @param offset that of the first cart's request in {@code words} */
    ImportResult importCarts(ImportCarts command, long[] words, int offset, long timestampMs) {
        var request = new CartRequest();
        named.startCommand(timestampMs);
        long ownersTimeMs = 0;
        for (int index = 0, next = offset; index < command.carts().size(); index++, next = request.getEndOffset()) {
            named.addEvents(request.moveTo(words, next));
            ownersTimeMs = Math.max(ownersTimeMs, limits.getOwnerTimeMs(request.getOwner()));
        }
        named.advanceTime(ownersTimeMs);
        long nowMs = named.getTimeMs();
        List<CatalogStatus> statuses = new ArrayList<>(command.carts().size());
        for (SoldCart soldCart : command.carts()) {
            statuses.add(importCart(soldCart, request.moveTo(words, offset), command.areTransferred(), nowMs));
            offset = request.getEndOffset();
        }
        return new ImportResult(nowMs, statuses);
    }

    private CatalogStatus importCart(SoldCart soldCart, CartRequest request, boolean isTransferred, long nowMs) {
        named.startCommand(nowMs);
        named.addEvents(request);
        if (named.getFirstUnknownId() != 0) {
            return CatalogStatus.EVENT_NOT_FOUND;
        }
        CartFinder.Match match = finder.findPredecessor(soldCart.cartId(), named, cart);
        if (match != CartFinder.Match.NONE) {
            return match == CartFinder.Match.ONE && isSameSale(soldCart)
                    ? CatalogStatus.ALREADY_PURCHASED
                    : CatalogStatus.CART_EXISTS;
        }
        cart.startCart(soldCart.cartId(), soldCart.owner(), nowMs, CartState.SOLD);
        Failure failure = createCart(request, "", isTransferred);
        return failure == null ? CatalogStatus.OK : failure.status();
    }

    private boolean isSameSale(SoldCart soldCart) {
        boolean isSame = cart.state == CartState.SOLD
                && cart.owner == soldCart.owner()
                && cart.itemCount == soldCart.items().size();
        List<Item> unmatchedItems = new ArrayList<>(soldCart.items());
        for (int index = 0; isSame && index < cart.itemCount; index++) {
            Event event = tables.events.getItemEvent(cart.items[index]);
            // Cluster version 1 also compares the order.
            List<Item> candidates = tables.clusterVersion >= Epoch.SECOND_CLUSTER_VERSION
                    ? unmatchedItems
                    : unmatchedItems.subList(0, 1);
            isSame = named.containsEvent(event)
                    && !event.isArchived()
                    && candidates.remove(event.unpackItem(cart.items[index]));
        }
        return isSame;
    }

    private void releaseCart() {

        occupancy.reclaimCart(cart);
        cart.state = CartState.RELEASED;
        cart.deadlineMs = 0;
        saveStatus();
        writer.removalQueue.addCart(cart);
    }

    private void purchaseCart() {
        occupancy.sellCart(cart);
        for (int index = 0; index < cart.itemCount; index++) {
            limits.chargeSale(cart.owner, cart.items[index], 1);
        }
        cart.state = CartState.SOLD;
        cart.deadlineMs = 0;
        saveStatus();
    }

    private void extendCart(long deadlineMs) {
        if (deadlineMs > cart.deadlineMs) {
            occupancy.extendHold(cart, deadlineMs);
            cart.deadlineMs = deadlineMs;
        }
        saveStatus();
    }

    /** The cart keeps its items, so that a repeated refund finds it. */
    private void refundCart() {

        for (int index = 0; index < cart.itemCount; index++) {
            long item = cart.items[index];
            Event event = tables.accessEvent(item);
            if (CartItems.isActive(cart, item, event)) {
                event.getSeats().freeItem(item, true);
                limits.chargeSale(cart.owner, item, -1);
            }
        }
        cart.state = CartState.REFUNDED;
        saveStatus();
    }

    /** The buyer's count stays, and no later command on the cart has the buyer's key to lower it. */
    private CartResult transferCart(long newOwner) {
        for (int index = 0; index < cart.itemCount; index++) {
            cart.items[index] &= ~PackedItem.CHARGED;
        }
        tables.reportOwnerAccess(newOwner);
        cart.owner = newOwner;
        saveChange();
        // Scanned items change their owner too, and the feed's index knows only those in the result.
        List<Item> items = CartItems.listItems(tables.events, cart, 0, !ClusterVersions.hasFirstVersionRules(tables));
        return new CartResult(named.getTimeMs(), cart.state, cart.version, 0, items, List.of(), List.of());
    }

    private CartResult scanCart(Event event) {
        List<Item> scannedItems = new ArrayList<>(1);
        for (int index = 0; index < cart.itemCount; index++) {
            if (PackedItem.getEventSlot(cart.items[index]) == event.getSlot()) {
                scannedItems.add(event.unpackItem(cart.items[index]));
                cart.items[index] |= PackedItem.SCANNED;
            }
        }
        saveChange();
        return new CartResult(
                named.getTimeMs(), cart.state, cart.version, cart.deadlineMs, scannedItems, List.of(), List.of());
    }

    private CartResult readCart() {
        return new CartResult(
                named.getTimeMs(),
                cart.getState(named.getTimeMs()),
                cart.version,
                cart.deadlineMs,
                CartItems.listItems(tables.events, cart, 0, true),
                List.of(),
                CartItems.listScannedEvents(tables.events, cart));
    }

    private void saveChange() {
        cart.raiseVersion();
        writer.saveCart(cart);
    }

    private void saveStatus() {
        cart.raiseVersion();
        writer.saveStatus(cart);
    }
}
