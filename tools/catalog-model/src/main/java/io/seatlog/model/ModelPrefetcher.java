package io.seatlog.model;

import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.CartCommand;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.Item;
import io.seatlog.model.ModelCart.Line;
import java.util.ArrayList;
import java.util.List;

/** Loads the state that some commands will need, and changes nothing. Each step has a loop of its own, so that its cache misses overlap. */
final class ModelPrefetcher {
    private static final int MAX_ITEMS = 1_024;

    private final ModelEvents events;
    private final PagedMap<ModelCart> cartsById;
    private final List<ModelCart> carts = new ArrayList<>();
    private final long[] eventIds = new long[MAX_ITEMS];
    private final int[] sections = new int[MAX_ITEMS];
    private int itemCount;

    @SuppressWarnings("UnusedVariable") // The store keeps the loads alive.
    private long sink;

    ModelPrefetcher(ModelEvents events, PagedMap<ModelCart> cartsById) {
        this.events = events;
        this.cartsById = cartsById;
    }

    void prefetchCommands(List<CatalogCommand> commands) {
        itemCount = 0;
        carts.clear();
        for (CatalogCommand command : commands) {
            if (command instanceof Hold hold) {
                List<Item> items = hold.items();
                for (int index = 0; index < items.size(); index++) {
                    addItem(items.get(index).event(), items.get(index).section());
                }
            } else if (command instanceof CartCommand change && cartsById.get(change.cartId()) instanceof ModelCart cart) {
                carts.add(cart);
            }
        }
        long sum = 0;
        for (ModelCart cart : carts) {
            sum += cart.getLines()[0].count + cart.deadlineMs;
        }
        for (ModelCart cart : carts) {
            for (Line line : cart.getLines()) {
                sum += line.event.timeMs + line.event.sections[line.section].prefetchSeats();
            }
        }
        for (int index = 0; index < itemCount; index++) {
            ModelEvent event = events.eventsById.get(eventIds[index]);
            if (event != null && sections[index] < event.sections.length) {
                sum += event.timeMs + event.sections[sections[index]].prefetchSeats();
            }
        }
        sink = sum;
    }

    private void addItem(long eventId, int section) {
        if (itemCount < MAX_ITEMS) {
            eventIds[itemCount] = eventId;
            sections[itemCount++] = section;
        }
    }
}
