package io.seatlog.catalog;

import static io.seatlog.catalog.Fields.getConstant;
import static io.seatlog.catalog.Fields.readIds;
import static io.seatlog.catalog.Fields.readInt;
import static io.seatlog.catalog.Fields.readItems;
import static io.seatlog.catalog.Fields.readList;
import static io.seatlog.catalog.Fields.writeIds;
import static io.seatlog.catalog.Fields.writeItems;
import static io.seatlog.catalog.Fields.writeList;

import io.seatlog.catalog.CatalogResult.CartResult;
import io.seatlog.catalog.CatalogResult.EventResult;
import io.seatlog.catalog.CatalogResult.Failure;
import io.seatlog.catalog.CatalogResult.ImportResult;
import io.seatlog.catalog.CatalogResult.RetirementResult;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import java.util.List;

/**
 * The results of catalog commands. The first byte has the record's type in bits 6 and 7; below them is the status of a
 * failure, or a state and one bit per list that is present. A success continues with its time in 6 bytes.
 */
public final class ResultCodec {
    /** Bounds a failure, and the fields of a success before its lists. */
    private static final int MAX_HEADER_BYTES = 32;

    /** The items of a cart with one item per seat, and its scanned events. */
    private static final int MAX_CART_BYTES = CatalogLimits.MAX_CART_SEATS * Fields.MAX_SINGLE_SEAT_ITEM_BYTES
            + CatalogLimits.MAX_CART_EVENTS * Fields.MAX_ID_BYTES;

    private static final int TYPE_MASK = 0xC0;
    private static final int FAILURE = 0x00;
    static final int CART = 0x40;
    private static final int EVENT = 0x80;
    private static final int IMPORT = 0xC0;
    private static final int RETIREMENT = 0xC1;
    static final int STATE_MASK = 0x07;
    static final int HAS_ITEMS = 0x08;
    static final int HAS_FREED_ITEMS = 0x10;
    private static final int HAS_SCANNED_EVENTS = 0x20;
    static final int TIME_BYTES = 6;
    private static final CatalogStatus[] STATUSES = CatalogStatus.values();
    private static final CartState[] CART_STATES = CartState.values();
    private static final EventState[] EVENT_STATES = EventState.values();

    private ResultCodec() {}

    /** Returns whether a result that starts with {@code firstByte} is a success. */
    public static boolean isSuccess(int firstByte) {
        return (firstByte & TYPE_MASK) != FAILURE;
    }

    /** Returns a bound on the result of a command. Its payload does not show the size of an existing cart. */
    public static int computeMaxResultBytes(CatalogOperation operation, int payloadBytes) {
        // An item of at least 4 bytes gains at most 2 with its first seat.
        int newItemBytes = payloadBytes + payloadBytes / 2;
        return MAX_HEADER_BYTES
                + switch (operation) {
                    case HOLD, IMPORT_CARTS -> newItemBytes;
                    case EXCHANGE -> newItemBytes + MAX_CART_BYTES;
                    case EXTEND, RELEASE, PURCHASE, REFUND, TRANSFER, SCAN, READ_CART -> MAX_CART_BYTES;
                    default -> 0;
                };
    }

    /** Appends {@code result} to {@code output}. */
    public static void writeResult(ByteWriter output, CatalogResult result) {
        switch (result) {
            case CartResult cart -> writeCart(output, cart);
            case Failure failure -> writeFailure(output, failure);
            case EventResult event -> {
                writeHeader(output, EVENT | event.state().ordinal(), event.timeMs());
                output.writeVarint(event.version());
                output.writeVarint(event.opensAtMs());
            }
            case ImportResult imported -> {
                writeHeader(output, IMPORT, imported.timeMs());
                writeList(output, imported.statuses(), (writer, status) -> writer.writeByte(status.ordinal()));
            }
            case RetirementResult retirement -> writeHeader(output, RETIREMENT, retirement.timeMs());
        }
    }

    private static void writeHeader(ByteWriter output, int header, long timeMs) {
        output.writeUnsigned((long) header << (Byte.SIZE * TIME_BYTES) | timeMs, 1 + TIME_BYTES);
    }

    private static void writeCart(ByteWriter output, CartResult cart) {
        int header = CART
                | cart.state().ordinal()
                | (cart.items().isEmpty() ? 0 : HAS_ITEMS)
                | (cart.freedItems().isEmpty() ? 0 : HAS_FREED_ITEMS)
                | (cart.scannedEvents().isEmpty() ? 0 : HAS_SCANNED_EVENTS);
        writeCartFields(output, header, cart.timeMs(), cart.state(), cart.version(), cart.expiresAtMs());
        if ((header & HAS_ITEMS) != 0) {
            writeItems(output, cart.items());
        }
        if ((header & HAS_FREED_ITEMS) != 0) {
            writeItems(output, cart.freedItems());
        }
        if ((header & HAS_SCANNED_EVENTS) != 0) {
            writeIds(output, cart.scannedEvents());
        }
    }

    private static void writeCartFields(
            ByteWriter output, int header, long timeMs, CartState state, long version, long expiresAtMs) {
        writeHeader(output, header, timeMs);
        output.writeVarint(version);
        if (hasDeadline(state)) {
            output.writeSignedVarint(expiresAtMs - timeMs);
        }
    }

    /** Appends a {@link CartResult} whose only list follows from {@code itemCount} calls of {@link #writeItem}. */
    public static void startCartResult(
            ByteWriter output,
            long timeMs,
            CartState state,
            long version,
            long expiresAtMs,
            boolean areItemsFreed,
            int itemCount) {
        int list = itemCount == 0 ? 0 : areItemsFreed ? HAS_FREED_ITEMS : HAS_ITEMS;
        writeCartFields(output, CART | state.ordinal() | list, timeMs, state, version, expiresAtMs);
        if (itemCount > 0) {
            output.writeVarint(itemCount);
        }
    }

    public static void writeItem(ByteWriter output, long event, int section, int firstSeat, int count) {
        Fields.writeItem(output, event, section, firstSeat, count);
    }

    static boolean hasDeadline(CartState state) {
        return state == CartState.HELD || state == CartState.EXPIRED;
    }

    private static void writeFailure(ByteWriter output, Failure failure) {
        CartState cartState = failure.cartState();
        EventState eventState = failure.eventState();
        output.writeByte(FAILURE | failure.status().ordinal());
        output.writeVarint(failure.event());
        output.writeVarint(failure.itemIndex() + 1L);
        output.writeVarint(failure.version());
        output.writeByte((cartState == null ? 0 : cartState.ordinal() + 1) << 4
                | (eventState == null ? 0 : eventState.ordinal() + 1));
    }

    /**
     * Reads a whole result.
     *
     * @throws IllegalArgumentException if it is malformed, or empty like the result of a refused command
     */
    public static CatalogResult readResult(ByteReader input) {
        int header = input.readByte();
        CatalogResult result = isSuccess(header)
                ? readSuccess(header, input.readUnsigned(TIME_BYTES), input)
                : readFailure(header, input);
        Fields.checkEnd(input);
        return result;
    }

    /** Returns the status of the result that starts with {@code firstByte}. */
    public static CatalogStatus getStatus(int firstByte) {
        return isSuccess(firstByte) ? CatalogStatus.OK : getConstant(STATUSES, firstByte, "status");
    }

    /** Returns the seats of a cart's items, or else of its freed ones, and 0 for any other result. Creates no objects. */
    public static int countSeats(int firstByte, ByteReader remainder) {
        if ((firstByte & TYPE_MASK) != CART || (firstByte & (HAS_ITEMS | HAS_FREED_ITEMS)) == 0) {
            return 0;
        }
        remainder.skipBytes(TIME_BYTES);
        remainder.skipVarints(hasDeadline(getConstant(CART_STATES, firstByte & STATE_MASK, "cart state")) ? 2 : 1);
        int seatCount = 0;
        for (int itemCount = remainder.readCount(); itemCount > 0; itemCount--) {
            remainder.skipVarints(3);
            seatCount += readInt(remainder);
        }
        return seatCount;
    }

    private static CatalogResult readSuccess(int header, long timeMs, ByteReader input) {
        if ((header & TYPE_MASK) == CART) {
            CartState state = getConstant(CART_STATES, header & STATE_MASK, "cart state");
            return new CartResult(
                    timeMs,
                    state,
                    input.readVarint(),
                    hasDeadline(state) ? timeMs + input.readSignedVarint() : 0,
                    (header & HAS_ITEMS) == 0 ? List.of() : readItems(input),
                    (header & HAS_FREED_ITEMS) == 0 ? List.of() : readItems(input),
                    (header & HAS_SCANNED_EVENTS) == 0 ? List.of() : readIds(input));
        }
        return switch (header) {
            case IMPORT ->
                new ImportResult(timeMs, readList(input, reader -> getConstant(STATUSES, reader.readByte(), "status")));
            case RETIREMENT -> new RetirementResult(timeMs);
            default ->
                new EventResult(
                        timeMs,
                        getConstant(EVENT_STATES, header - EVENT, "event state"),
                        input.readVarint(),
                        input.readVarint());
        };
    }

    private static Failure readFailure(int header, ByteReader input) {
        long event = input.readVarint();
        int itemIndex = readInt(input) - 1;
        long version = input.readVarint();
        int states = input.readByte();
        return new Failure(
                getConstant(STATUSES, header, "status"),
                event,
                itemIndex,
                version,
                states >>> 4 == 0 ? null : getConstant(CART_STATES, (states >>> 4) - 1, "cart state"),
                (states & 15) == 0 ? null : getConstant(EVENT_STATES, (states & 15) - 1, "event state"));
    }
}
