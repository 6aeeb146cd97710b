package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.ArchiveEvent;
import io.seatlog.catalog.CatalogCommand.Block;
import io.seatlog.catalog.CatalogCommand.CreateEvent;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.CatalogCommand.ImportCarts;
import io.seatlog.catalog.CatalogCommand.Unblock;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.catalog.SoldCart;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Prints the duration of the most expensive commands, reads and cleanup steps. See journal/unbounded-work.md.
 *
 * <p>Arguments: {@code expiry CARTS EVENTS ITEMS_PER_EVENT STRIDE}, {@code list CARTS}, or {@code rows ROW_LENGTH}.
 */
final class ShapeBenchmark {
    private static final int SECTION_SEATS = 1_000_000;

    private final Catalog catalog = new Catalog(300_000_000);
    private long nowMs = 1_800_000_000_000L;
    private long lastCartId;

    private ShapeBenchmark() {}

    public static void main(String[] arguments) {
        int[] sizes = IntStream.range(1, arguments.length)
                .map(index -> Integer.parseInt(arguments[index]))
                .toArray();
        var benchmark = new ShapeBenchmark();
        switch (arguments[0]) {
            case "expiry" -> benchmark.measureExpiry(sizes[0], sizes[1], sizes[2], sizes[3]);
            case "list" -> benchmark.measureList(sizes[0]);
            case "rows" -> benchmark.measureRows(sizes[0]);
            default ->
                throw new IllegalArgumentException("shape is " + arguments[0] + "; expected expiry, list or rows");
        }
    }

    /** @param stride 1 for adjacent seats */
    private void measureExpiry(int cartCount, int eventCount, int itemCount, int stride) {
        for (int event = 1; event <= eventCount; event++) {
            createEvent(event, Math.ceilDiv(cartCount * itemCount * stride, SECTION_SEATS), 50);
        }
        printTime("all holds", () -> {
            for (int cart = 0; cart < cartCount; cart++) {
                List<Item> items = new ArrayList<>();
                for (int index = 0; index < eventCount * itemCount; index++) {
                    items.add(selectSeat(1 + index / itemCount, (cart * itemCount + index % itemCount) * stride));
                }
                executeCommand(createHold(items));
            }
        });
        catalog.onWatermarkAdvanced(nowMs * 1000);
        nowMs += 120_000;
        printTime("a map", () -> catalog.findSectionMap(1, 0, nowMs));
        Hold hold = createHold(IntStream.rangeClosed(1, eventCount)
                .mapToObj(event -> Item.ofCount(event, 0, 1))
                .toList());
        printTime("the first command", () -> executeCommand(hold));
        long maxNanos = 0;
        for (int step = 0; step < 200; step++) {
            nowMs += step == 0 ? 1_000 : 50;
            maxNanos = Math.max(maxNanos, measureNanos(() -> catalog.onWatermarkAdvanced(nowMs * 1000)));
        }
        System.out.printf("the longest cleanup step: %.1f ms%n", maxNanos / 1e6);
    }

    private void measureList(int cartCount) {
        createEvent(1, Math.ceilDiv(cartCount, SECTION_SEATS), 50);
        sellSeats(cartCount, 1);
        executeCommand(new ArchiveEvent(1, 0));
        printTime("an empty page", () -> catalog.listCarts(42, 0, 100, nowMs));
    }

    /** In rows of 1 or 2 seats, all holds fail. */
    private void measureRows(int rowLength) {
        createEvent(1, 10, rowLength);
        List<Item> allSeats = IntStream.range(0, 10)
                .mapToObj(section -> Item.ofSeats(1, section, 1_000, SECTION_SEATS - 1_000))
                .toList();
        for (int round = 0; round < 3; round++) {
            printTime("a block of all seats", () -> executeCommand(new Block(1, 0, "press", allSeats)));
            printTime("their unblock", () -> executeCommand(new Unblock(1, 0, "press", allSeats)));
            printTime("10 holds of 3 seats", () -> holdInEachSection(1, 3));
        }
        createEvent(2, 10, rowLength);
        executeCommand(new ArchiveEvent(1, 0));
        for (int offset = 0; offset < 10 * SECTION_SEATS; offset += 2) {
            executeCommand(createHold(List.of(selectSeat(2, offset))));
        }
        for (int round = 0; round < 3; round++) {
            printTime("10 failing holds of 2 seats", () -> holdInEachSection(2, 2));
            printTime("a map", () -> catalog.findSectionMap(2, 0, nowMs));
        }
    }

    private void holdInEachSection(long eventId, int seatCount) {
        for (int section = 0; section < 10; section++) {
            catalog.executeCommand(createHold(List.of(Item.ofCount(eventId, section, seatCount))), nowMs, nowMs);
        }
    }

    private void createEvent(long eventId, int sectionCount, int rowLength) {
        executeCommand(new CreateEvent(
                eventId, Collections.nCopies(sectionCount, Section.createSeated(SECTION_SEATS, rowLength))));
    }

    private void sellSeats(int seatCount, long eventId) {
        for (int offset = 0; offset < seatCount; offset++) {
            executeCommand(
                    new ImportCarts(List.of(new SoldCart(++lastCartId, 42, List.of(selectSeat(eventId, offset))))));
        }
    }

    private static Item selectSeat(long eventId, int offset) {
        return Item.ofSeats(eventId, offset / SECTION_SEATS, offset % SECTION_SEATS, 1);
    }

    private Hold createHold(List<Item> items) {
        lastCartId++;
        return new Hold(lastCartId, lastCartId, 60_000, items);
    }

    private void executeCommand(CatalogCommand command) {
        CatalogStatus status = catalog.executeCommand(command, nowMs, nowMs).status();
        if (status != CatalogStatus.OK) {
            throw new IllegalStateException(command + " has the status " + status);
        }
    }

    private static void printTime(String name, Runnable action) {
        System.out.printf("%s: %.1f ms%n", name, measureNanos(action) / 1e6);
    }

    private static long measureNanos(Runnable action) {
        long startNanos = System.nanoTime();
        action.run();
        return System.nanoTime() - startNanos;
    }
}
