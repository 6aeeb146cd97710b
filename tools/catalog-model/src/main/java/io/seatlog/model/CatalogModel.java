package io.seatlog.model;

import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.CartCommand;
import io.seatlog.catalog.CatalogCommand.EventCommand;
import io.seatlog.catalog.CatalogCommand.Exchange;
import io.seatlog.catalog.CatalogCommand.Extend;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.CatalogCommand.ImportCarts;
import io.seatlog.catalog.CatalogCommand.Purchase;
import io.seatlog.catalog.CatalogCommand.ReadCart;
import io.seatlog.catalog.CatalogCommand.Refund;
import io.seatlog.catalog.CatalogCommand.Release;
import io.seatlog.catalog.CatalogCommand.RetireLimitGroup;
import io.seatlog.catalog.CatalogCommand.Scan;
import io.seatlog.catalog.CatalogCommand.Transfer;
import io.seatlog.catalog.CatalogLimits;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CatalogResult.CartResult;
import io.seatlog.catalog.CatalogResult.Failure;
import io.seatlog.catalog.CatalogResult.ImportResult;
import io.seatlog.catalog.CatalogResult.RetirementResult;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.EventState;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.SoldCart;
import io.seatlog.command.Epoch;
import io.seatlog.model.ModelCart.Line;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;

/** Computes the result that each catalog command must have, with one object per event and cart. Not thread-safe. */
public final class CatalogModel {
    private final ModelEvents events;
    private final ModelLimits limits = new ModelLimits();
    private final ModelAllocator allocator;

    /** The latest cart of each ID. */
    private final Long2ObjectHashMap<ModelCart> cartsById = new Long2ObjectHashMap<>();

    /** In the order of their release. */
    private final Deque<ModelCart> releasedCarts = new ArrayDeque<>();

    private long epochStartMs;

    // Of the current command.
    private final List<ModelEvent> namedEvents = new ArrayList<>();
    private long nowMs;

    public CatalogModel(long capacitySeats) {
        events = new ModelEvents(capacitySeats);
        allocator = new ModelAllocator(events, limits);
    }

    /** Selects the rules for the next commands. The default is version 1. */
    public void setClusterVersion(int version) {
        events.isFirstVersion = version == Epoch.FIRST_CLUSTER_VERSION;
    }

    public void setEpochStartMs(long startMs) {
        epochStartMs = startMs;
    }

    /** @param startMs see {@link io.seatlog.command.Command#getStartMillis} */
    public CatalogResult executeCommand(CatalogCommand command, long timestampMs, long startMs) {
        try {
            return switch (command) {
                case EventCommand eventCommand -> events.executeCommand(eventCommand, timestampMs);
                case CartCommand cartCommand -> executeCartCommand(cartCommand, timestampMs, startMs);
                case ImportCarts importCarts -> importCarts(importCarts, timestampMs);
                case RetireLimitGroup retire -> {
                    events.retireGroup(retire.limitGroup());
                    yield new RetirementResult(timestampMs);
                }
            };
        } catch (Rejection rejection) {
            return rejection.failure;
        }
    }

    /** Adds an event whose {@code soldSeats} belong to {@code cartCount} carts that the model does not keep yet. */
    public void addPartlySoldEvent(CatalogCommand.CreateEvent create, List<Item> soldSeats, int cartCount) {
        events.executeCommand(create, 0);
        ModelEvent event = events.getEvent(create.eventId());
        soldSeats.forEach(item -> new Line(event, item, "").setFree(false));
        event.soldCartCount = cartCount;
    }

    /** Adds one of those carts before the first command on it or its owner, unless the model has it. */
    public void adoptSoldCart(SoldCart soldCart) {
        if (!cartsById.containsKey(soldCart.cartId())) {
            var cart = new ModelCart(soldCart.cartId(), soldCart.owner(), 0, 0);
            cart.state = CartState.SOLD;
            cart.lines = soldCart.items().stream()
                    .map(item -> new Line(events.getEvent(item.event()), item, ""))
                    .toList();
            cart.lines.forEach(line -> limits.addBought(cart.owner, line, 1));
            addCart(cart);
        }
    }

    /** Expires all holds of an event, and returns its version and the sold seats of each section. No command may follow. */
    public List<Long> finishEvent(long eventId) {
        ModelEvent event = events.getEvent(eventId);
        event.advanceTime(Long.MAX_VALUE);
        List<Long> values = new ArrayList<>(List.of(event.version));
        event.sections.forEach(section -> values.add((long) section.layout.capacity() - section.countFreeSeats()));
        return values;
    }

    /** Saves memory in a long run, given that no later timestamp is below {@code timeMs}. */
    public void dropReleasedCarts(long timeMs) {
        while (!releasedCarts.isEmpty() && releasedCarts.element().keepUntilMs <= timeMs) {
            dropCart(releasedCarts.remove());
        }
    }

    /** Saves memory, given that the last command has released a cart which no later command names. */
    public void dropLastReleasedCart() {
        dropCart(releasedCarts.removeLast());
    }

    private void dropCart(ModelCart cart) {
        if (cart.earlierCart == null) {
            cartsById.remove(cart.id, cart);
        }
    }

    private void addCart(ModelCart cart) {
        cart.earlierCart = cartsById.put(cart.id, cart);
    }

    private void nameEvents(List<Long> eventIds, long timestampMs) {
        namedEvents.clear();
        nowMs = timestampMs;
        for (long eventId : eventIds) {
            ModelEvent event = events.eventsById.get(eventId);
            if (event != null) {
                namedEvents.add(event);
                nowMs = Math.max(nowMs, event.timeMs);
            }
        }
        namedEvents.forEach(event -> event.advanceTime(nowMs));
    }

    private List<ModelCart> findCarts(long cartId) {
        ModelCart latestCart = cartsById.get(cartId);
        if (latestCart == null) {
            return List.of();
        }
        List<ModelCart> sharingCarts = new ArrayList<>(1);
        List<ModelCart> recentCarts = new ArrayList<>(0);
        for (ModelCart cart = latestCart; cart != null; cart = cart.earlierCart) {
            boolean isRecent = nowMs < cart.getVisibleUntilMs(events.isFirstVersion, epochStartMs);
            if ((isRecent || cart.wasSold()) && sharesEvent(cart)) {
                sharingCarts.add(cart);
            } else if (isRecent) {
                recentCarts.add(cart);
            }
        }
        return sharingCarts.isEmpty() ? recentCarts : sharingCarts;
    }

    private boolean sharesEvent(ModelCart cart) {
        for (ModelEvent event : namedEvents) {
            if (!event.isArchived() && cart.isInEvent(event)) {
                return true;
            }
        }
        return false;
    }

    private CartResult executeCartCommand(CartCommand command, long timestampMs, long startMs) {
        List<Long> eventIds = command.events();
        if (command instanceof Exchange exchange) {
            eventIds = new ArrayList<>(eventIds);
            eventIds.addAll(Item.listEvents(exchange.items()));
        }
        nameEvents(eventIds, Math.max(timestampMs, limits.getOwnerTimeMs(command.owner())));
        if (namedEvents.size() < eventIds.size()) {
            eventIds.forEach(events::getEvent);
        }
        if (command instanceof Hold hold) {
            return holdCart(hold, startMs);
        }
        ModelCart cart = getCart(command);
        checkEvents(command, cart);
        if (command instanceof ReadCart) {
            return readCart(cart);
        }
        List<Item> oldItems = cart.listActiveItems();
        List<Item> items = changeCart(command, cart, startMs);
        boolean frees = command instanceof Release || command instanceof Refund || command instanceof Exchange;
        return new CartResult(
                nowMs, cart.state, ++cart.version, cart.deadlineMs, items, frees ? oldItems : List.of(), List.of());
    }

    private CartResult holdCart(Hold hold, long startMs) {
        if (!findCarts(hold.cartId()).isEmpty()) {
            throw new Rejection(CatalogStatus.CART_EXISTS);
        }
        if (hold.notAfterMs() != 0 && nowMs > hold.notAfterMs()) {
            throw new Rejection(CatalogStatus.NOT_AFTER_PASSED);
        }
        if (hold.notAfterMs() - nowMs > CatalogLimits.MAX_NOT_AFTER_LEAD_MS) {
            throw new Rejection(CatalogStatus.NOT_AFTER_TOO_FAR);
        }
        long keepUntilMs = hold.notAfterMs() == 0 ? nowMs + 60_000 : hold.notAfterMs() + 1;
        var cart = new ModelCart(hold.cartId(), hold.owner(), nowMs, keepUntilMs);
        cart.lines = allocator.replaceLines(cart, hold.items(), hold.channel(), nowMs, false);
        cart.deadlineMs = Math.max(nowMs, startMs) + hold.ttlMs();
        addCart(cart);
        startHold(cart);
        return new CartResult(nowMs, cart.state, 1, cart.deadlineMs, cart.listActiveItems(), List.of(), List.of());
    }

    private void startHold(ModelCart cart) {
        cart.listFirstLines().forEach(line -> line.event.holds.addHold(cart, line, null));
        limits.addHold(cart);
    }

    private void endHold(ModelCart cart) {
        cart.lines.forEach(line -> line.event.holds.removeHold(line));
        limits.removeHold(cart);
    }

    private void sellCart(ModelCart cart) {
        cart.state = CartState.SOLD;
        cart.deadlineMs = 0;
        cart.listEvents().forEach(event -> event.soldCartCount++);
        cart.lines.forEach(line -> limits.addBought(cart.owner, line, 1));
    }

    private ImportResult importCarts(ImportCarts command, long timestampMs) {
        nameEvents(
                command.carts().stream()
                        .flatMap(cart -> cart.items().stream())
                        .map(Item::event)
                        .distinct()
                        .toList(),
                command.carts().stream()
                        .mapToLong(cart -> limits.getOwnerTimeMs(cart.owner()))
                        .reduce(timestampMs, Math::max));
        List<CatalogStatus> statuses = new ArrayList<>();
        for (SoldCart soldCart : command.carts()) {
            try {
                importCart(soldCart, command.areTransferred());
                statuses.add(CatalogStatus.OK);
            } catch (Rejection rejection) {
                statuses.add(rejection.failure.status());
            }
        }
        return new ImportResult(nowMs, statuses);
    }

    private boolean hasItems(ModelCart cart, List<Item> items) {
        List<Item> storedItems = cart.lines.stream()
                .filter(line -> !line.event.isArchived())
                .map(line -> line.item)
                .toList();
        return storedItems.size() == cart.lines.size()
                && storedItems.size() == items.size()
                && (events.isFirstVersion
                        ? storedItems.equals(items)
                        : items.stream()
                                .allMatch(item -> Collections.frequency(items, item)
                                        == Collections.frequency(storedItems, item)));
    }

    private void importCart(SoldCart soldCart, boolean isTransferred) {
        List<Long> eventIds = Item.listEvents(soldCart.items());
        nameEvents(eventIds, nowMs);
        eventIds.forEach(events::getEvent);
        List<ModelCart> found = findCarts(soldCart.cartId());
        if (!found.isEmpty()) {
            boolean isSame = found.size() == 1
                    && found.getFirst().state == CartState.SOLD
                    && found.getFirst().owner == soldCart.owner()
                    && hasItems(found.getFirst(), soldCart.items());
            throw new Rejection(isSame ? CatalogStatus.ALREADY_PURCHASED : CatalogStatus.CART_EXISTS);
        }
        var cart = new ModelCart(soldCart.cartId(), soldCart.owner(), nowMs, nowMs);
        cart.lines = isTransferred
                ? allocator.takeUnchargedLines(cart, soldCart.items(), nowMs)
                : allocator.replaceLines(cart, soldCart.items(), "", nowMs, true);
        addCart(cart);
        sellCart(cart);
    }

    private ModelCart getCart(CartCommand command) {
        List<ModelCart> found = findCarts(command.cartId());
        boolean needsHold = command instanceof Extend || command instanceof Release || command instanceof Purchase;
        boolean needsSale = command instanceof Refund || command instanceof Transfer || command instanceof Scan;
        if (found.isEmpty()) {
            for (ModelEvent event : namedEvents) {
                if (event.isArchived()) {
                    throw new Rejection(CatalogStatus.EVENT_ARCHIVED, event, nowMs);
                }
            }
            throw new Rejection(
                    needsHold
                            ? CatalogStatus.NOT_HELD
                            : needsSale ? CatalogStatus.NOT_PURCHASED : CatalogStatus.CART_NOT_FOUND);
        }
        if (found.size() > 1) {
            throw new Rejection(CatalogStatus.EVENTS_MISMATCH);
        }
        ModelCart cart = found.getFirst();
        boolean isStale = command.version() != 0 && command.version() != cart.version;
        if (isStale && (command instanceof Transfer || command instanceof Exchange)) {
            throw new Rejection(new Failure(CatalogStatus.VERSION_MISMATCH, 0, -1, cart.version, null, null));
        }
        if (cart.owner != command.owner()) {
            throw new Rejection(CatalogStatus.NOT_OWNER);
        }
        CartState state = cart.getState(nowMs);
        CatalogStatus status = isStale ? CatalogStatus.VERSION_MISMATCH : CatalogStatus.OK;
        if (state == CartState.REFUNDED) {
            status = CatalogStatus.ALREADY_REFUNDED;
        } else if (state == CartState.SOLD) {
            status = needsHold ? CatalogStatus.ALREADY_PURCHASED : status;
        } else if (needsSale) {
            status = CatalogStatus.NOT_PURCHASED;
        } else if (state != CartState.HELD) {
            status = CatalogStatus.NOT_HELD;
        }
        if (status != CatalogStatus.OK && !(command instanceof ReadCart)) {
            throw new Rejection(new Failure(status, 0, -1, cart.version, state, null));
        }
        return cart;
    }

    private void checkEvents(CartCommand command, ModelCart cart) {
        for (Line line : cart.lines) {
            if (!namedEvents.contains(line.event)) {
                throw new Rejection(CatalogStatus.EVENTS_MISMATCH, line.event.id);
            }
        }
        if (command instanceof Scan scan) {
            checkScan(events.getEvent(scan.event()), cart);
            return;
        }
        boolean needsSale = !(command instanceof ReadCart || command instanceof Release || command instanceof Refund);
        for (Line line : cart.lines) {
            boolean isCancelled = line.isActive()
                    && line.event.state == EventState.CANCELLED
                    && (events.isFirstVersion || !(command instanceof Exchange));
            if (needsSale && (isCancelled || (line.event.isArchived() && !cart.wasSold()))) {
                throw new Rejection(CatalogStatus.NOT_ON_SALE, line.event, nowMs);
            }
        }
        if (cart.listActiveItems().isEmpty()) {
            Line scanned = cart.lines.stream()
                    .filter(line -> !line.event.isArchived())
                    .findFirst()
                    .orElseThrow(() -> new Rejection(CatalogStatus.EVENT_ARCHIVED, cart.lines.getFirst().event, nowMs));
            if (!(command instanceof ReadCart)) {
                throw new Rejection(CatalogStatus.ALREADY_SCANNED, scanned.event.id);
            }
        }
    }

    private void checkScan(ModelEvent event, ModelCart cart) {
        if (event.isArchived()) {
            throw new Rejection(CatalogStatus.EVENT_ARCHIVED, event, nowMs);
        }
        if (!cart.isInEvent(event)) {
            throw new Rejection(CatalogStatus.EVENTS_MISMATCH, event.id);
        }
        if (cart.lines.stream().anyMatch(line -> line.event == event && line.isScanned)) {
            throw new Rejection(CatalogStatus.ALREADY_SCANNED, event.id);
        }
        if (event.state == EventState.CANCELLED) {
            throw new Rejection(CatalogStatus.NOT_ON_SALE, event, nowMs);
        }
    }

    private CartResult readCart(ModelCart cart) {
        List<Line> lines =
                cart.lines.stream().filter(line -> !line.event.isArchived()).toList();
        return new CartResult(
                nowMs,
                cart.getState(nowMs),
                cart.version,
                cart.deadlineMs,
                lines.stream().map(line -> line.item).toList(),
                List.of(),
                lines.stream()
                        .filter(line -> line.isScanned)
                        .map(line -> line.event.id)
                        .distinct()
                        .toList());
    }

    /** Returns the {@code items} of the result. */
    private List<Item> changeCart(CartCommand command, ModelCart cart, long startMs) {
        switch (command) {
            case Extend extend -> {
                endHold(cart);
                cart.deadlineMs = Math.max(cart.deadlineMs, Math.max(nowMs, startMs) + extend.ttlMs());
                startHold(cart);
            }
            case Purchase _ -> {
                endHold(cart);
                sellCart(cart);
            }
            case Transfer transfer -> {
                cart.owner = transfer.newOwner();
                cart.lines.forEach(line -> line.isCharged = false);
                if (!events.isFirstVersion) {
                    return readCart(cart).items();
                }
            }
            case Scan scan -> {
                List<Line> lines = cart.lines.stream()
                        .filter(line -> line.event.id == scan.event())
                        .toList();
                lines.forEach(line -> line.isScanned = true);
                return lines.stream().map(line -> line.item).toList();
            }
            case Exchange exchange -> exchangeItems(exchange, cart);
            default -> {
                freeCart(cart);
                return List.of();
            }
        }
        return cart.listActiveItems();
    }

    private void freeCart(ModelCart cart) {
        for (Line line : cart.lines) {
            if (line.isActive()) {
                line.setFree(true);
                if (cart.wasSold()) {
                    limits.addBought(cart.owner, line, -1);
                }
            }
        }
        if (cart.wasSold()) {
            cart.state = CartState.REFUNDED;
            return;
        }
        endHold(cart);
        cart.state = CartState.RELEASED;
        cart.deadlineMs = 0;
        releasedCarts.add(cart);
    }

    private void exchangeItems(Exchange exchange, ModelCart cart) {
        List<Line> lines = new ArrayList<>(
                cart.lines.stream().filter(line -> !line.isActive()).toList());
        for (int index = 0; index < exchange.items().size(); index++) {
            Item item = exchange.items().get(index);
            if (lines.stream().anyMatch(line -> line.event.id == item.event() && !line.event.isArchived())) {
                throw new Rejection(CatalogStatus.ALREADY_SCANNED, item, index);
            }
        }
        List<Item> keptItems = lines.stream().map(line -> line.item).toList();
        if (countSeats(keptItems) + countSeats(exchange.items()) > CatalogLimits.MAX_CART_SEATS
                || Item.listEvents(keptItems).size()
                                + Item.listEvents(exchange.items()).size()
                        > CatalogLimits.MAX_CART_EVENTS) {
            throw new Rejection(CatalogStatus.CART_TOO_LARGE);
        }
        if (exchange.keepsSeatCount()
                && cart.wasSold()
                && countSeats(exchange.items()) < countSeats(cart.listActiveItems())) {
            throw new Rejection(CatalogStatus.REFUND_DENIED);
        }
        List<Line> newLines = allocator.replaceLines(cart, exchange.items(), exchange.channel(), nowMs, false);
        lines.addAll(newLines);
        if (cart.wasSold()) {
            cart.lines.stream().filter(Line::isActive).forEach(line -> limits.addBought(cart.owner, line, -1));
            newLines.forEach(line -> limits.addBought(cart.owner, line, 1));
            cart.listEvents().forEach(event -> event.soldCartCount--);
            cart.lines = lines;
            cart.listEvents().forEach(event -> event.soldCartCount++);
        } else {
            List<Line> oldLines = cart.lines;
            limits.removeHold(cart);
            cart.lines = lines;
            for (Line line : cart.listFirstLines()) {
                line.event.holds.addHold(cart, line, ModelCart.findFirstLine(oldLines, line.event));
            }
            oldLines.forEach(line -> line.event.holds.removeHold(line));
            limits.addHold(cart);
        }
    }

    private static int countSeats(List<Item> items) {
        return items.stream().mapToInt(Item::count).sum();
    }
}
