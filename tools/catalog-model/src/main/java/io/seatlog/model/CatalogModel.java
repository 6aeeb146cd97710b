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
import io.seatlog.catalog.IdList;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.SoldCart;
import io.seatlog.command.Epoch;
import io.seatlog.model.ModelCart.Line;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.function.LongConsumer;

/** Computes the result that each catalog command must have, with one object per event and cart. Not thread-safe. */
public final class CatalogModel {
    private static final IdList NO_EVENTS = IdList.wrap();

    private final ModelEvents events;
    private final ModelLimits limits = new ModelLimits();
    private final ModelAllocator allocator;
    private final LongConsumer loadEvent;

    /** The latest cart of each ID. */
    private final PagedMap<ModelCart> cartsById = new PagedMap<>();

    /** In the order of their release. */
    private final Deque<ModelCart> releasedCarts = new ArrayDeque<>();

    private long epochStartMs;

    // Of the current command.
    private final List<ModelEvent> namedEvents = new ArrayList<>();
    private long commandNumber;
    private long missingEventId;
    private long nowMs;

    public CatalogModel(long capacitySeats) {
        this(capacitySeats, _ -> {});
    }

    /** @param loadEvent can call {@link #addPartlySoldEvent} for an ID that a command on carts names and the model lacks */
    public CatalogModel(long capacitySeats, LongConsumer loadEvent) {
        this.loadEvent = loadEvent;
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
        if (cartsById.get(soldCart.cartId()) == null) {
            var cart = new ModelCart(soldCart.cartId(), soldCart.owner(), 0, 0);
            cart.state = CartState.SOLD;
            cart.setLines(soldCart.items().stream()
                    .map(item -> new Line(events.getEvent(item.event()), item, ""))
                    .toArray(Line[]::new));
            cart.streamLines().forEach(line -> limits.addBought(cart.owner, line, 1));
            addCart(cart);
        }
    }

    /** Expires all holds of an event, and returns its version and the sold seats of each section. No command may follow. */
    public List<Long> finishEvent(long eventId) {
        ModelEvent event = events.getEvent(eventId);
        events.holds.queueDueCarts(Long.MAX_VALUE);
        event.advanceTime(Long.MAX_VALUE);
        List<Long> values = new ArrayList<>(List.of(event.version));
        Arrays.stream(event.sections)
                .forEach(section -> values.add((long) section.capacity - section.countFreeSeats()));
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
        if (cart.earlierCart == null && cartsById.get(cart.id) == cart) {
            cartsById.put(cart.id, null);
        }
    }

    private void addCart(ModelCart cart) {
        cart.earlierCart = cartsById.put(cart.id, cart);
    }

    /** Starts a command on these events, and advances them to its time. */
    private void nameEvents(IdList eventIds, List<Item> items, long timestampMs) {
        namedEvents.clear();
        commandNumber++;
        missingEventId = 0;
        nowMs = timestampMs;
        for (int index = 0; index < eventIds.size(); index++) {
            nameEvent(eventIds.getLong(index));
        }
        for (int index = 0; index < items.size(); index++) {
            nameEvent(items.get(index).event());
        }
        events.holds.queueDueCarts(nowMs);
        for (ModelEvent event : namedEvents) {
            event.advanceTime(nowMs);
        }
    }

    private void nameEvent(long eventId) {
        ModelEvent event = events.findEvent(eventId);
        if (event == null) {
            loadEvent.accept(eventId);
            event = events.findEvent(eventId);
        }
        if (event != null) {
            namedEvents.add(event);
            event.commandNumber = commandNumber;
            nowMs = Math.max(nowMs, event.timeMs);
        } else if (missingEventId == 0) {
            missingEventId = eventId;
        }
    }

    private void checkNamedEventsExist() {
        if (missingEventId != 0) {
            throw new Rejection(CatalogStatus.EVENT_NOT_FOUND, missingEventId);
        }
    }

    private List<ModelCart> findCarts(long cartId) {
        ModelCart latestCart = cartsById.get(cartId);
        if (latestCart == null) {
            return List.of();
        }
        if (latestCart.earlierCart == null
                && nowMs < latestCart.getVisibleUntilMs(events.isFirstVersion, epochStartMs)) {
            return List.of(latestCart);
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
        return List.copyOf(sharingCarts.isEmpty() ? recentCarts : sharingCarts);
    }

    private boolean sharesEvent(ModelCart cart) {
        for (Line line : cart.getLines()) {
            if (!line.event.isArchived() && line.event.commandNumber == commandNumber) {
                return true;
            }
        }
        return false;
    }

    private CartResult executeCartCommand(CartCommand command, long timestampMs, long startMs) {
        long minTimeMs = Math.max(timestampMs, limits.getOwnerTimeMs(command.owner()));
        switch (command) {
            case Hold hold -> nameEvents(NO_EVENTS, hold.items(), minTimeMs);
            case Exchange exchange -> nameEvents(IdList.copyOf(exchange.events()), exchange.items(), minTimeMs);
            default -> nameEvents(IdList.copyOf(command.events()), List.of(), minTimeMs);
        }
        checkNamedEventsExist();
        if (command instanceof Hold hold) {
            return holdCart(hold, startMs);
        }
        ModelCart cart = getCart(command);
        checkEvents(command, cart);
        if (command instanceof ReadCart) {
            return readCart(cart);
        }
        boolean frees = command instanceof Release || command instanceof Refund || command instanceof Exchange;
        List<Item> freedItems = frees ? cart.listActiveItems() : List.of();
        List<Item> items = changeCart(command, cart, startMs);
        return new CartResult(nowMs, cart.state, ++cart.version, cart.deadlineMs, items, freedItems, List.of());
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
        cart.setLines(allocator.replaceLines(cart, hold.items(), hold.channel(), nowMs, false));
        cart.deadlineMs = Math.max(nowMs, startMs) + hold.ttlMs();
        addCart(cart);
        startHold(cart);
        return new CartResult(nowMs, cart.state, 1, cart.deadlineMs, cart.listActiveItems(), List.of(), List.of());
    }

    private void startHold(ModelCart cart) {
        events.holds.addHold(cart);
        limits.addHold(cart);
    }

    private void endHold(ModelCart cart) {
        events.holds.removeHold(cart);
        limits.removeHold(cart);
    }

    private void sellCart(ModelCart cart) {
        cart.state = CartState.SOLD;
        cart.deadlineMs = 0;
        for (Line line : cart.getLines()) {
            line.event.soldCartCount += line.isFirstOfEvent ? 1 : 0;
            limits.addBought(cart.owner, line, 1);
        }
    }

    private ImportResult importCarts(ImportCarts command, long timestampMs) {
        nameEvents(
                NO_EVENTS,
                command.carts().stream().flatMap(cart -> cart.items().stream()).toList(),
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
        List<Item> storedItems = cart.streamLines()
                .filter(line -> !line.event.isArchived())
                .map(Line::createItem)
                .toList();
        return storedItems.size() == cart.getLines().length
                && storedItems.size() == items.size()
                && (events.isFirstVersion
                        ? storedItems.equals(items)
                        : items.stream()
                                .allMatch(item -> Collections.frequency(items, item)
                                        == Collections.frequency(storedItems, item)));
    }

    private void importCart(SoldCart soldCart, boolean isTransferred) {
        nameEvents(NO_EVENTS, soldCart.items(), nowMs);
        checkNamedEventsExist();
        List<ModelCart> found = findCarts(soldCart.cartId());
        if (!found.isEmpty()) {
            boolean isSame = found.size() == 1
                    && found.getFirst().state == CartState.SOLD
                    && found.getFirst().owner == soldCart.owner()
                    && hasItems(found.getFirst(), soldCart.items());
            throw new Rejection(isSame ? CatalogStatus.ALREADY_PURCHASED : CatalogStatus.CART_EXISTS);
        }
        var cart = new ModelCart(soldCart.cartId(), soldCart.owner(), nowMs, nowMs);
        cart.setLines(
                isTransferred
                        ? allocator.takeUnchargedLines(cart, soldCart.items(), nowMs)
                        : allocator.replaceLines(cart, soldCart.items(), "", nowMs, true));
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
        for (Line line : cart.getLines()) {
            if (line.event.commandNumber != commandNumber) {
                throw new Rejection(CatalogStatus.EVENTS_MISMATCH, line.event.id);
            }
        }
        if (command instanceof Scan scan) {
            checkScan(events.getEvent(scan.event()), cart);
            return;
        }
        boolean needsSale = !(command instanceof ReadCart || command instanceof Release || command instanceof Refund);
        for (int index = 0; needsSale && index < cart.getLines().length; index++) {
            Line line = cart.getLines()[index];
            boolean isCancelled = line.isActive()
                    && line.event.state == EventState.CANCELLED
                    && (events.isFirstVersion || !(command instanceof Exchange));
            if (isCancelled || (line.event.isArchived() && !cart.wasSold())) {
                throw new Rejection(CatalogStatus.NOT_ON_SALE, line.event, nowMs);
            }
        }
        if (!cart.hasActiveLine()) {
            Line scanned = cart.streamLines()
                    .filter(line -> !line.event.isArchived())
                    .findFirst()
                    .orElseThrow(() -> new Rejection(CatalogStatus.EVENT_ARCHIVED, cart.getLines()[0].event, nowMs));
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
        if (cart.streamLines().anyMatch(line -> line.event == event && line.isScanned)) {
            throw new Rejection(CatalogStatus.ALREADY_SCANNED, event.id);
        }
        if (event.state == EventState.CANCELLED) {
            throw new Rejection(CatalogStatus.NOT_ON_SALE, event, nowMs);
        }
    }

    private CartResult readCart(ModelCart cart) {
        List<Item> items = new ArrayList<>(cart.getLines().length);
        List<Long> scannedEvents = new ArrayList<>(0);
        for (Line line : cart.getLines()) {
            if (!line.event.isArchived()) {
                items.add(line.createItem());
                if (line.isScanned && !scannedEvents.contains(line.event.id)) {
                    scannedEvents.add(line.event.id);
                }
            }
        }
        return new CartResult(
                nowMs,
                cart.getState(nowMs),
                cart.version,
                cart.deadlineMs,
                List.copyOf(items),
                List.of(),
                List.copyOf(scannedEvents));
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
                cart.streamLines().forEach(line -> line.isCharged = false);
                if (!events.isFirstVersion) {
                    return readCart(cart).items();
                }
            }
            case Scan scan -> {
                List<Line> lines = cart.streamLines()
                        .filter(line -> line.event.id == scan.event())
                        .toList();
                lines.forEach(line -> line.isScanned = true);
                return lines.stream().map(Line::createItem).toList();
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
        cart.setActiveLinesFree(true);
        if (cart.wasSold()) {
            cart.streamLines().filter(Line::isActive).forEach(line -> limits.addBought(cart.owner, line, -1));
            cart.state = CartState.REFUNDED;
            return;
        }
        endHold(cart);
        cart.state = CartState.RELEASED;
        cart.deadlineMs = 0;
        releasedCarts.add(cart);
    }

    private void exchangeItems(Exchange exchange, ModelCart cart) {
        List<Line> lines = new ArrayList<>(Arrays.asList(cart.getLines()));
        lines.removeIf(Line::isActive);
        for (int index = 0; index < exchange.items().size(); index++) {
            Item item = exchange.items().get(index);
            for (Line line : lines) {
                if (line.event.id == item.event() && !line.event.isArchived()) {
                    throw new Rejection(CatalogStatus.ALREADY_SCANNED, item, index);
                }
            }
        }
        List<Item> keptItems = lines.isEmpty()
                ? List.of()
                : lines.stream().map(Line::createItem).toList();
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
        List<Line> newLines = List.of(allocator.replaceLines(cart, exchange.items(), exchange.channel(), nowMs, false));
        lines.addAll(newLines);
        if (cart.wasSold()) {
            cart.streamLines().filter(Line::isActive).forEach(line -> limits.addBought(cart.owner, line, -1));
            newLines.forEach(line -> limits.addBought(cart.owner, line, 1));
            cart.listEvents().forEach(event -> event.soldCartCount--);
            cart.setLines(lines.toArray(Line[]::new));
            cart.listEvents().forEach(event -> event.soldCartCount++);
        } else {
            endHold(cart);
            cart.setLines(lines.toArray(Line[]::new));
            startHold(cart);
        }
    }

    private static int countSeats(List<Item> items) {
        int count = 0;
        for (Item item : items) {
            count += item.count();
        }
        return count;
    }
}
