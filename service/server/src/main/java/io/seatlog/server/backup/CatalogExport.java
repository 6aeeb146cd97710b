package io.seatlog.server.backup;

import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogView.CartSummary;
import io.seatlog.catalog.CatalogView.EventSummary;
import io.seatlog.catalog.CatalogView.SectionSummary;
import io.seatlog.catalog.EventState;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.catalog.state.Catalog;
import java.io.IOException;
import java.io.Writer;
import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Writes a row per section, then one per item of a cart. Equal states give equal text, so two exports can be compared. */
final class CatalogExport {
    /** No value needs quotes. */
    private enum Column {
        EVENT,
        SECTION,
        KIND,
        CAPACITY,
        ROW_LENGTH,
        ROW_LENGTHS,
        STATE,
        OPENS_AT,
        LIMIT_GROUP,
        TICKET_LIMIT,
        CART,
        OWNER,
        FIRST_SEAT,
        COUNT,
        /** Only in the rows for an import. */
        TRANSFERRED,
        // An import has none of the following.
        VERSION,
        EXPIRES_AT_MS,
        SCANNED,
        BLOCKED,
        /** All that a command on the cart must name. The archived ones have no row. */
        EVENTS
    }

    private final Catalog catalog;
    private final long nowMs;
    /** Null for the full listing. */
    private final @Nullable ImportAdapter adapter;

    private final Writer output;
    private final List<Column> columns;
    private final Map<Column, Object> row = new EnumMap<>(Column.class);

    /** @param adapter limits the rows to what {@code seatlog import} can load */
    CatalogExport(Catalog catalog, long nowMs, @Nullable ImportAdapter adapter, Writer output) {
        this.catalog = catalog;
        this.nowMs = nowMs;
        this.adapter = adapter;
        this.output = output;
        List<Column> allColumns = List.of(Column.values());
        columns = adapter != null
                ? allColumns.subList(0, Column.VERSION.ordinal())
                : allColumns.stream()
                        .filter(column -> column != Column.TRANSFERRED)
                        .toList();
    }

    void writeCsv() throws IOException {
        columns.forEach(column -> row.put(column, column.name().toLowerCase(Locale.ROOT)));
        writeRow();
        for (long eventId : catalog.listEventIds()) {
            writeEvent(catalog.findEvent(eventId, nowMs).orElseThrow());
        }
        for (long owner : catalog.listCartOwners()) {
            for (CartSummary cart : catalog.listCarts(owner, 0, Integer.MAX_VALUE, nowMs)) {
                if (adapter == null) {
                    writeCart(owner, cart);
                } else {
                    writeImportedCart(owner, adapter.adaptCart(owner, cart));
                }
            }
        }
    }

    private void writeEvent(EventSummary event) throws IOException {
        boolean mustStayClosed = adapter != null && adapter.adaptEvent(event);
        long opensAtMs = mustStayClosed ? 0 : event.opensAtMs();
        // To an import, the state is the one from opens_at on.
        EventState state = mustStayClosed
                ? EventState.CLOSED
                : adapter != null && opensAtMs != 0 ? EventState.OPEN : event.state();
        if (event.sections().isEmpty() && adapter == null) {
            putEvent(event, state, opensAtMs);
            writeRow();
        }
        for (int index = 0; index < event.sections().size(); index++) {
            putEvent(event, state, opensAtMs);
            putSection(index, event.sections().get(index));
            writeRow();
        }
    }

    private void putEvent(EventSummary event, EventState state, long opensAtMs) {
        row.put(Column.EVENT, event.eventId());
        row.put(Column.STATE, state);
        row.put(Column.OPENS_AT, opensAtMs == 0 ? "" : Instant.ofEpochMilli(opensAtMs));
        putUnlessZero(Column.LIMIT_GROUP, event.limitGroup());
        putUnlessZero(Column.TICKET_LIMIT, event.ticketLimit());
        row.put(Column.VERSION, event.version());
    }

    private void putSection(int index, SectionSummary summary) {
        Section layout = summary.layout();
        row.put(Column.SECTION, index);
        row.put(Column.KIND, layout.kind());
        row.put(Column.CAPACITY, layout.capacity());
        putUnlessZero(Column.ROW_LENGTH, layout.rowLength());
        row.put(
                Column.ROW_LENGTHS,
                layout.rowLengths().stream().map(String::valueOf).collect(Collectors.joining(" ")));
        putUnlessZero(Column.BLOCKED, summary.blockedCount());
    }

    private void writeCart(long owner, CartSummary cart) throws IOException {
        String events = cart.events().stream().map(String::valueOf).collect(Collectors.joining(" "));
        for (Item item : cart.items()) {
            boolean isScanned = cart.scannedEvents().contains(item.event());
            putItem(cart.cartId(), owner, item);
            // A refund leaves the scanned items sold. An import rejects a cart with a state, so it never takes a held
            // one for sold.
            row.put(Column.STATE, isScanned ? CartState.SOLD : cart.state());
            row.put(Column.VERSION, cart.version());
            putUnlessZero(Column.EXPIRES_AT_MS, cart.expiresAtMs());
            row.put(Column.SCANNED, isScanned);
            row.put(Column.EVENTS, events);
            writeRow();
        }
    }

    private void writeImportedCart(long owner, ImportAdapter.ImportedCart cart) throws IOException {
        for (Item item : cart.items()) {
            putItem(cart.cartId(), owner, item);
            row.put(Column.TRANSFERRED, cart.isTransferred() ? "true" : "");
            writeRow();
        }
    }

    private void putItem(long cartId, long owner, Item item) {
        row.put(Column.EVENT, item.event());
        row.put(Column.SECTION, item.section());
        row.put(Column.CART, cartId);
        row.put(Column.OWNER, owner);
        row.put(Column.FIRST_SEAT, item.hasSeats() ? item.firstSeat() : "");
        row.put(Column.COUNT, item.count());
    }

    private void putUnlessZero(Column column, long value) {
        row.put(column, value == 0 ? "" : value);
    }

    private void writeRow() throws IOException {
        output.write(columns.stream()
                .map(column -> row.getOrDefault(column, "").toString())
                .collect(Collectors.joining(",", "", "\n")));
        row.clear();
    }
}
