package io.seatlog.catalog.state;

import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogCommand.CartCommand;
import io.seatlog.catalog.CatalogCommand.Exchange;
import io.seatlog.catalog.CatalogCommand.Extend;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.CatalogCommand.ImportCarts;
import io.seatlog.catalog.CatalogCommand.Purchase;
import io.seatlog.catalog.CatalogCommand.ReadCart;
import io.seatlog.catalog.CatalogCommand.Refund;
import io.seatlog.catalog.CatalogCommand.Release;
import io.seatlog.catalog.CatalogCommand.Scan;
import io.seatlog.catalog.CatalogCommand.Transfer;
import io.seatlog.catalog.CatalogLimits;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CatalogResult.CartResult;
import io.seatlog.catalog.CatalogResult.Failure;
import io.seatlog.catalog.CatalogResult.ImportResult;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.SoldCart;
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
        allocator = new Allocator(tables, limits);
        exchanger = new CartExchanger(tables, occupancy, limits, allocator, writer);
    }

    /** @param startMs the time from which a TTL counts, unless the effective time is later */
    CatalogResult executeCommand(CartCommand command, long timestampMs, long startMs) {
        nameEvents(command, timestampMs);
        if (named.getFirstUnknownId() != 0) {
            return Failures.blameEventId(CatalogStatus.EVENT_NOT_FOUND, named.getFirstUnknownId());
        }
        Failure failure = command instanceof Hold hold ? checkNewHold(hold) : preconditions.loadCart(command, cart);
        if (failure != null) {
            return failure;
        }
        long ttlStartMs = Math.max(startMs, named.getTimeMs());
        return switch (command) {
            case Hold hold -> holdCart(hold, ttlStartMs + hold.ttlMs());
            case Release _ -> releaseCart();
            case Purchase _ -> purchaseCart();
            case Extend extend -> extendCart(ttlStartMs + extend.ttlMs());
            case Refund _ -> refundCart();
            case Transfer transfer -> transferCart(transfer.newOwner());
            case Exchange exchange -> exchanger.exchangeItems(exchange, named, cart);
            case Scan scan -> scanCart(named.getEvent(scan.event()));
            case ReadCart _ -> readCart();
        };
    }

    private void nameEvents(CartCommand command, long timestampMs) {
        named.startCommand(timestampMs);
        if (command instanceof Hold hold) {
            named.addItemEvents(hold.items());
        } else {
            List<Long> eventIds = command.events();
            for (int index = 0; index < eventIds.size(); index++) {
                named.addEvent(eventIds.get(index));
            }
        }
        if (command instanceof Exchange exchange) {
            named.addItemEvents(exchange.items());
        }
        named.advanceTime(limits.getOwnerTimeMs(command.owner()));
    }

    private @Nullable Failure checkNewHold(Hold hold) {
        if (finder.findCart(hold.cartId(), named, cart) != CartFinder.Match.NONE) {
            return new Failure(CatalogStatus.CART_EXISTS);
        }
        if (hold.notAfterMs() != 0 && hold.notAfterMs() < named.getTimeMs()) {
            return new Failure(CatalogStatus.NOT_AFTER_PASSED);
        }
        return hold.notAfterMs() > named.getTimeMs() + CatalogLimits.MAX_NOT_AFTER_LEAD_MS
                ? new Failure(CatalogStatus.NOT_AFTER_TOO_FAR)
                : null;
    }

    private CatalogResult holdCart(Hold hold, long deadlineMs) {
        long keepUntilMs = hold.notAfterMs() != 0 ? hold.notAfterMs() + 1 : named.getTimeMs() + Cart.GRACE_MS;
        startCart(hold.cartId(), hold.owner(), CartState.HELD, deadlineMs, keepUntilMs);
        Failure failure = createCart(hold.items(), hold.channel());
        return failure != null ? failure : createResult(listActiveItems(), List.of());
    }

    private void startCart(long cartId, long owner, CartState state, long deadlineMs, long keepUntilMs) {
        cart.slot = 0;
        cart.cartId = cartId;
        cart.createdAtMs = named.getTimeMs();
        cart.keepUntilMs = keepUntilMs;
        cart.owner = owner;
        cart.version = 1;
        cart.state = state;
        cart.deadlineMs = deadlineMs;
        cart.isCredited = false;
        cart.itemCount = 0;
    }

    private @Nullable Failure createCart(List<Item> items, String channel) {
        limits.clearDemand();
        Failure failure = allocator.checkItems(named, items, cart.owner, null, cart.wasSold());
        failure = failure != null ? failure : allocator.allocateItems(named, items, channel, cart);
        if (failure == null) {
            limits.creditExpiredHolds(cart.owner, named.getTimeMs());
            limits.chargeCart(cart, 1);
            writer.saveCart(cart);
            List<Event> events = named.listEvents();
            for (int index = 0; index < events.size(); index++) {
                occupancy.addCart(events.get(index), cart);
            }
        }
        return failure;
    }

    ImportResult importCarts(ImportCarts command, long timestampMs) {
        named.startCommand(timestampMs);
        long ownersTimeMs = 0;
        for (SoldCart soldCart : command.carts()) {
            named.addItemEvents(soldCart.items());
            ownersTimeMs = Math.max(ownersTimeMs, limits.getOwnerTimeMs(soldCart.owner()));
        }
        named.advanceTime(ownersTimeMs);
        long nowMs = named.getTimeMs();
        List<CatalogStatus> statuses = new ArrayList<>(command.carts().size());
        for (SoldCart soldCart : command.carts()) {
            statuses.add(importCart(soldCart, nowMs));
        }
        return new ImportResult(nowMs, statuses);
    }

    private CatalogStatus importCart(SoldCart soldCart, long nowMs) {
        named.startCommand(nowMs);
        named.addItemEvents(soldCart.items());
        if (named.getFirstUnknownId() != 0) {
            return CatalogStatus.EVENT_NOT_FOUND;
        }
        CartFinder.Match match = finder.findCart(soldCart.cartId(), named, cart);
        if (match != CartFinder.Match.NONE) {
            return match == CartFinder.Match.ONE && isSameSale(soldCart)
                    ? CatalogStatus.ALREADY_PURCHASED
                    : CatalogStatus.CART_EXISTS;
        }
        startCart(soldCart.cartId(), soldCart.owner(), CartState.SOLD, 0, nowMs);
        Failure failure = createCart(soldCart.items(), "");
        return failure == null ? CatalogStatus.OK : failure.status();
    }

    private boolean isSameSale(SoldCart soldCart) {
        boolean isSame = cart.state == CartState.SOLD
                && cart.owner == soldCart.owner()
                && cart.itemCount == soldCart.items().size();
        for (int index = 0; isSame && index < cart.itemCount; index++) {
            Event event = tables.events.getItemEvent(cart.items[index]);
            isSame = named.containsEvent(event)
                    && !event.isArchived()
                    && event.unpackItem(cart.items[index])
                            .equals(soldCart.items().get(index));
        }
        return isSame;
    }

    private CartResult releaseCart() {
        List<Item> freedItems = listActiveItems();
        limits.chargeCart(cart, -1);
        occupancy.reclaimCart(cart);
        cart.state = CartState.RELEASED;
        cart.deadlineMs = 0;
        saveChange();
        writer.removalQueue.addCart(cart);
        return createResult(List.of(), freedItems);
    }

    private CartResult purchaseCart() {
        for (int index = 0; index < cart.itemCount; index++) {
            Event event = tables.accessEvent(cart.items[index]);
            event.getSeats().sellItem(cart.items[index]);
            limits.chargeItem(cart.owner, cart.items[index], -1, 1);
            if (cart.isFirstOfEvent(index)) {
                occupancy.endHold(event, cart);
            }
        }
        cart.state = CartState.SOLD;
        cart.deadlineMs = 0;
        saveChange();
        return createResult(listActiveItems(), List.of());
    }

    private CartResult extendCart(long deadlineMs) {
        if (deadlineMs > cart.deadlineMs) {
            cart.deadlineMs = deadlineMs;
            for (int index = 0; index < cart.itemCount; index++) {
                if (cart.isFirstOfEvent(index)) {
                    HoldTable.updateDeadline(tables.accessEvent(cart.items[index]).holds, cart);
                }
            }
        }
        saveChange();
        return createResult(listActiveItems(), List.of());
    }

    /** The cart keeps its items, so that a repeated refund finds it. */
    private CartResult refundCart() {
        List<Item> freedItems = listActiveItems();
        for (int index = 0; index < cart.itemCount; index++) {
            long item = cart.items[index];
            Event event = tables.accessEvent(item);
            if (CartItems.isActive(cart, item, event)) {
                event.getSeats().freeItem(item, true);
                limits.chargeItem(cart.owner, item, 0, -1);
            }
        }
        cart.state = CartState.REFUNDED;
        saveChange();
        return createResult(List.of(), freedItems);
    }

    /** The buyer's count stays, and no later command on the cart has the buyer's key to lower it. */
    private CartResult transferCart(long newOwner) {
        for (int index = 0; index < cart.itemCount; index++) {
            cart.items[index] &= ~PackedItem.CHARGED;
        }
        tables.reportOwnerAccess(newOwner);
        cart.owner = newOwner;
        saveChange();
        return createResult(listActiveItems(), List.of());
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
        return createResult(scannedItems, List.of());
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

    private List<Item> listActiveItems() {
        return CartItems.listItems(tables.events, cart, 0, false);
    }

    private CartResult createResult(List<Item> items, List<Item> freedItems) {
        return new CartResult(
                named.getTimeMs(), cart.state, cart.version, cart.deadlineMs, items, freedItems, List.of());
    }
}
