package io.seatlog.cli.imports;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.seatlog.catalog.CatalogCommand.CreateEvent;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.cli.imports.ImportScanner.CartRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.agrona.collections.Hashing;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.MutableInteger;
import org.jspecify.annotations.Nullable;

/**
 * Checks all import files before anything is sent, and keeps their events. Carts are too many to keep, so they are read
 * again.
 */
public final class ImportPlan {
    private record Overlap(CartRecord record, Item item) {}

    final List<Path> files;

    private final Map<Long, EventDraft> events = new LinkedHashMap<>();
    private final Interner<Section> sections = Interners.newStrongInterner();
    private final Long2ObjectHashMap<SeatUsage> usageByEvent = new Long2ObjectHashMap<>();
    private @Nullable Overlap firstOverlap;
    private long cartCount;
    private long lastCartId;
    private boolean areCartIdsAscending = true;
    private boolean hasCartOfUnknownEvent;
    /** A cart may precede the row of its section. */
    private boolean needsSecondCheck;

    private ImportPlan(List<Path> files) {
        this.files = List.copyOf(files);
    }

    /**
     * @param maxSortedIds how many cart IDs may be in memory, if they do not ascend
     * @throws IllegalArgumentException with the file, the line, the column and the value
     */
    public static ImportPlan checkFiles(List<Path> files, int maxSortedIds, Consumer<String> printNotice)
            throws IOException {
        for (Path file : files) {
            try (var rows = new ImportRows(file)) {
                for (String name : rows.listIgnoredColumns()) {
                    // Without its time, the event would open at once.
                    checkArgument(!name.startsWith("opens"), "%s has the column %s, expected opens_at", file, name);
                }
                rows.listQuotedTitles().forEach(title -> printNotice.accept(file + ": ignoring the title " + title));
                if (!rows.listIgnoredColumns().isEmpty()) {
                    printNotice.accept(file + ": ignoring the columns " + rows.listIgnoredColumns());
                }
            }
        }
        var plan = new ImportPlan(files);
        ImportScanner.scanFiles(files, plan::addSection, plan::addCart);
        plan.checkEvents();
        if (plan.needsSecondCheck) {
            ImportScanner.scanCarts(files, cart -> plan.checkItems(cart, /* isFinal= */ true));
        }
        if (!plan.areCartIdsAscending) {
            plan.checkDistinctCarts(maxSortedIds);
        }
        plan.checkOverlap();
        plan.checkGeneralAdmission();
        plan.usageByEvent.clear();
        return plan;
    }

    Collection<EventDraft> getEvents() {
        return events.values();
    }

    public int getEventCount() {
        return events.size();
    }

    public long getCartCount() {
        return cartCount;
    }

    private void addSection(ImportRows row) {
        events.computeIfAbsent(row.getEventId(), _ -> new EventDraft(row))
                .addRow(row, sections.intern(row.getSection()));
        needsSecondCheck |= hasCartOfUnknownEvent;
    }

    private void addCart(CartRecord record) {
        cartCount++;
        areCartIdsAscending &= record.cart().cartId() > lastCartId;
        lastCartId = record.cart().cartId();
        checkItems(record, /* isFinal= */ false);
        for (Item item : record.cart().items()) {
            if (!usageByEvent
                            .computeIfAbsent(item.event(), _ -> new SeatUsage())
                            .addItem(item)
                    && firstOverlap == null) {
                firstOverlap = new Overlap(record, item);
            }
        }
    }

    private void checkEvents() {
        Map<Long, CreateEvent> firstEventsByGroup = new HashMap<>();
        for (EventDraft draft : events.values()) {
            CreateEvent event = draft.buildCommand();
            CreateEvent first = firstEventsByGroup.computeIfAbsent(event.limitGroup(), _ -> event);
            if (event.limitGroup() != 0 && event.ticketLimit() != first.ticketLimit()) {
                throw new IllegalArgumentException(
                        "%s: ticket_limit is %d, expected %d as for event %d of limit_group %d"
                                .formatted(
                                        draft.describeLocation(),
                                        event.ticketLimit(),
                                        first.ticketLimit(),
                                        first.eventId(),
                                        event.limitGroup()));
            }
        }
    }

    private void checkOverlap() throws IOException {
        Overlap overlap = firstOverlap;
        if (overlap == null) {
            return;
        }
        Item item = overlap.item;
        ImportScanner.scanCarts(files, earlier -> {
            if (earlier.cart().items().stream().anyMatch(item::overlaps)) {
                throw new IllegalArgumentException(
                        "%s: first_seat is %d and count is %d in section %d of event %d, which overlaps %s"
                                .formatted(
                                        overlap.record.describeLocation(),
                                        item.firstSeat(),
                                        item.count(),
                                        item.section(),
                                        item.event(),
                                        earlier.describeLocation()));
            }
        });
    }

    private void checkGeneralAdmission() {
        for (EventDraft draft : events.values()) {
            SeatUsage usage = usageByEvent.get(draft.eventId);
            List<Section> layouts = draft.buildCommand().sections();
            for (int section = 0; usage != null && section < layouts.size(); section++) {
                if (usage.getGeneralCount(section) > layouts.get(section).capacity()) {
                    throw new IllegalArgumentException(
                            "%s: capacity is %d in section %d, but the carts have a total count of %d"
                                    .formatted(
                                            draft.describeLocation(),
                                            layouts.get(section).capacity(),
                                            section,
                                            usage.getGeneralCount(section)));
                }
            }
        }
    }

    /** The cluster checks the items in events that the files do not define. */
    private void checkItems(CartRecord record, boolean isFinal) {
        for (Item item : record.cart().items()) {
            EventDraft event = events.get(item.event());
            if (event == null) {
                hasCartOfUnknownEvent = true;
            } else if (!isFinal && !event.hasSection(item.section())) {
                needsSecondCheck = true;
            } else {
                String problem = event.findProblem(item);
                if (problem != null) {
                    throw new IllegalArgumentException(record.describeLocation() + ": " + problem);
                }
            }
        }
    }

    /** The cluster would take the second part of a split cart for a repetition, and its seats would stay free. */
    private void checkDistinctCarts(int maxSortedIds) throws IOException {
        int partitionCount = Math.toIntExact(Math.ceilDiv(cartCount, maxSortedIds));
        for (int partition = 0; partition < partitionCount; partition++) {
            int currentPartition = partition;
            // The margin covers partitions of uneven size.
            var ids = new LongArrayList((int) (1.05 * cartCount / partitionCount) + 16, 0);
            ImportScanner.scanCarts(files, record -> {
                if (Math.floorMod(Hashing.hash(record.cart().cartId()), partitionCount) == currentPartition) {
                    ids.addLong(record.cart().cartId());
                }
            });
            long[] sortedIds = ids.toLongArray();
            Arrays.sort(sortedIds);
            for (int index = 1; index < sortedIds.length; index++) {
                if (sortedIds[index] == sortedIds[index - 1]) {
                    reportSplitCart(sortedIds[index]);
                }
            }
        }
    }

    private void reportSplitCart(long cartId) throws IOException {
        var partCount = new MutableInteger();
        ImportScanner.scanCarts(files, record -> {
            if (record.cart().cartId() == cartId && partCount.incrementAndGet() == 2) {
                throw new IllegalArgumentException(record.describeLocation()
                        + " also has earlier rows, expected adjacent ones; sort the rows by cart");
            }
        });
    }
}
