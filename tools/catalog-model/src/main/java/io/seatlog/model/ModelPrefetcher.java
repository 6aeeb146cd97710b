package io.seatlog.model;

import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.CartCommand;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.Item;
import io.seatlog.model.ModelCart.Line;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Reads what the next commands will use in short loops, so that the cache misses overlap. It changes nothing. */
final class ModelPrefetcher {
    private final Long2ObjectHashMap<ModelCart> cartsById;
    private final ModelEvents events;
    private final ModelLimits limits;

    @SuppressWarnings("UnusedVariable") // This store keeps the loads alive.
    private long sink;

    ModelPrefetcher(Long2ObjectHashMap<ModelCart> cartsById, ModelEvents events, ModelLimits limits) {
        this.cartsById = cartsById;
        this.events = events;
        this.limits = limits;
    }

    void prefetchCommands(List<? extends @Nullable CatalogCommand> commands) {
        int count = 0;
        long[] cartIds = new long[commands.size()];
        long[] owners = new long[commands.size()];
        @Nullable Item[] items = new Item[commands.size()];
        for (CatalogCommand command : commands) {
            if (command instanceof CartCommand cartCommand) {
                cartIds[count] = cartCommand.cartId();
                owners[count] = cartCommand.owner();
                items[count++] = command instanceof Hold hold ? hold.items().getFirst() : null;
            }
        }
        @Nullable ModelCart[] carts = new ModelCart[count];
        for (int index = 0; index < count; index++) {
            carts[index] = cartsById.get(cartIds[index]);
        }
        long sum = 0;
        for (int index = 0; index < count; index++) {
            ModelCart cart = carts[index];
            if (cart != null) {
                Line line = cart.lines.getFirst();
                items[index] = line.item;
                sum += line.item.count() + (line.previous == null ? 0 : line.previous.deadlineMs);
            }
        }
        sink = sum + loadEvents(items, owners, count);
    }

    private long loadEvents(@Nullable Item[] items, long[] owners, int count) {
        long sum = 0;
        @Nullable ModelEvent[] itemEvents = new ModelEvent[count];
        @Nullable ModelSection[] sections = new ModelSection[count];
        for (int index = 0; index < count; index++) {
            Item item = items[index];
            ModelEvent event = item == null ? null : events.eventsById.get(item.event());
            if (item != null && event != null && item.section() < event.sections.size()) {
                itemEvents[index] = event;
                sections[index] = event.sections.get(item.section());
            }
        }
        for (ModelSection section : sections) {
            sum += section == null ? 0 : section.loadSeats();
        }
        for (ModelEvent event : itemEvents) {
            sum += event == null ? 0 : event.holds.loadEnds();
        }
        for (int index = 0; index < count; index++) {
            ModelEvent event = itemEvents[index];
            sum += event == null || event.group == 0 ? 0 : limits.countSeats(owners[index], event.group, 0);
        }
        return sum;
    }
}
