package io.seatlog.server.feed;

import static io.seatlog.api.CartChangeColumns.CART_IDS_FIELD_NUMBER;
import static io.seatlog.api.CartChangeColumns.CART_STATES_FIELD_NUMBER;
import static io.seatlog.api.CartChangeColumns.CHANNELS_FIELD_NUMBER;
import static io.seatlog.api.CartChangeColumns.EVENTS_FIELD_NUMBER;
import static io.seatlog.api.CartChangeColumns.EVENT_COUNTS_FIELD_NUMBER;
import static io.seatlog.api.CartChangeColumns.EXPIRIES_MS_FIELD_NUMBER;
import static io.seatlog.api.CartChangeColumns.FREED_ITEM_COUNTS_FIELD_NUMBER;
import static io.seatlog.api.CartChangeColumns.ITEM_COUNTS_FIELD_NUMBER;
import static io.seatlog.api.CartChangeColumns.ITEM_EVENTS_FIELD_NUMBER;
import static io.seatlog.api.CartChangeColumns.ITEM_FIRST_SEATS_FIELD_NUMBER;
import static io.seatlog.api.CartChangeColumns.ITEM_SEAT_COUNTS_FIELD_NUMBER;
import static io.seatlog.api.CartChangeColumns.ITEM_SECTIONS_FIELD_NUMBER;
import static io.seatlog.api.CartChangeColumns.NEW_OWNERS_FIELD_NUMBER;
import static io.seatlog.api.CartChangeColumns.NOT_AFTER_TIMES_MS_FIELD_NUMBER;
import static io.seatlog.api.CartChangeColumns.OPERATIONS_FIELD_NUMBER;
import static io.seatlog.api.CartChangeColumns.OWNERS_FIELD_NUMBER;
import static io.seatlog.api.CartChangeColumns.REQUESTED_ITEM_COUNTS_FIELD_NUMBER;
import static io.seatlog.api.CartChangeColumns.REQUESTED_VERSIONS_FIELD_NUMBER;
import static io.seatlog.api.CartChangeColumns.REQUEST_IDS_FIELD_NUMBER;
import static io.seatlog.api.CartChangeColumns.SCANNED_EVENTS_FIELD_NUMBER;
import static io.seatlog.api.CartChangeColumns.TIMESTAMPS_MICROS_FIELD_NUMBER;
import static io.seatlog.api.CartChangeColumns.TIMES_MS_FIELD_NUMBER;
import static io.seatlog.api.CartChangeColumns.TTLS_MS_FIELD_NUMBER;
import static io.seatlog.api.CartChangeColumns.VERSIONS_FIELD_NUMBER;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.seatlog.api.CartChangeColumns;
import io.seatlog.api.CartInfo;
import io.seatlog.catalog.CartChangeReader;
import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogOperation;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.feed.Change;
import java.util.Arrays;

/**
 * Encodes a {@link CartChangeColumns} without its builder, which takes twice the time of everything else that a replica
 * does for a consumer. Reusable, and not thread-safe.
 */
final class CartColumns {
    /** What the request ID and the fixed-width fields add to the stored payload and result. */
    private static final int FIXED_BYTES_PER_CHANGE = 56;

    private static final int MAX_FIELD_HEADER_BYTES = 7;
    private static final int[] STATE_NUMBERS = Arrays.stream(CartState.values())
            .mapToInt(state -> CartInfo.State.valueOf(state.name()).getNumber())
            .toArray();

    /** By field number. Strings cannot be packed, so each channel has its own tag. */
    private final ByteWriter[] columns = new ByteWriter[SCANNED_EVENTS_FIELD_NUMBER + 1];

    private final CartChangeReader cart = new CartChangeReader();
    private int changeCount;
    private int byteCount;

    CartColumns() {
        Arrays.setAll(columns, _ -> new ByteWriter(256));
    }

    void clearColumns() {
        for (ByteWriter column : columns) {
            column.truncate(0);
        }
        changeCount = 0;
        byteCount = 0;
    }

    /** Returns false, and adds nothing, unless {@code change} is a successful command on one cart. */
    boolean addChange(Change change) {
        ByteReader payload = change.readPayload();
        ByteReader result = change.readResult();
        int storedByteCount = payload.getRemaining() + result.getRemaining();
        if (!cart.decodeChange(payload, result)) {
            return false;
        }
        cart.decodeOptions(payload);
        columns[REQUEST_IDS_FIELD_NUMBER].writeLong(change.getRequestIdHigh());
        columns[REQUEST_IDS_FIELD_NUMBER].writeLong(change.getRequestIdLow());
        addFixed(TIMESTAMPS_MICROS_FIELD_NUMBER, change.getTimestampMicros());
        addEffect();
        addItems();
        addOptions();
        changeCount++;
        byteCount += FIXED_BYTES_PER_CHANGE + storedByteCount;
        return true;
    }

    private void addEffect() {
        addVarint(
                OPERATIONS_FIELD_NUMBER,
                cart.getOperation().ordinal()
                        - CatalogOperation.HOLD.ordinal()
                        + CartChangeColumns.Operation.HOLD_VALUE);
        addFixed(CART_IDS_FIELD_NUMBER, cart.getCartId());
        addFixed(OWNERS_FIELD_NUMBER, cart.getOwner());
        addFixed(TIMES_MS_FIELD_NUMBER, cart.getTimeMs());
        addVarint(CART_STATES_FIELD_NUMBER, STATE_NUMBERS[cart.getState().ordinal()]);
        addVarint(VERSIONS_FIELD_NUMBER, cart.getVersion());
        addFixed(EXPIRIES_MS_FIELD_NUMBER, cart.getExpiresAtMs());
    }

    private void addItems() {
        addVarint(ITEM_COUNTS_FIELD_NUMBER, cart.getItemCount());
        addVarint(FREED_ITEM_COUNTS_FIELD_NUMBER, cart.getFreedItemCount());
        addVarint(REQUESTED_ITEM_COUNTS_FIELD_NUMBER, cart.getRequestedItemCount());
        int itemCount = cart.getItemCount() + cart.getFreedItemCount() + cart.getRequestedItemCount();
        for (int index = 0; index < itemCount; index++) {
            addVarint(ITEM_EVENTS_FIELD_NUMBER, cart.getItemEvent(index));
            addVarint(ITEM_SECTIONS_FIELD_NUMBER, cart.getItemSection(index));
            columns[ITEM_FIRST_SEATS_FIELD_NUMBER].writeSignedVarint(cart.getItemFirstSeat(index));
            addVarint(ITEM_SEAT_COUNTS_FIELD_NUMBER, cart.getItemSeatCount(index));
        }
    }

    private void addOptions() {
        CatalogOperation operation = cart.getOperation();
        if (operation == CatalogOperation.HOLD) {
            addVarint(TTLS_MS_FIELD_NUMBER, cart.getTtlMs());
            addFixed(NOT_AFTER_TIMES_MS_FIELD_NUMBER, cart.getNotAfterMs());
            addChannel();
            return;
        }
        addVarint(REQUESTED_VERSIONS_FIELD_NUMBER, cart.getRequestedVersion());
        addVarint(EVENT_COUNTS_FIELD_NUMBER, cart.getNamedEventCount());
        for (int index = 0; index < cart.getNamedEventCount(); index++) {
            addVarint(EVENTS_FIELD_NUMBER, cart.getNamedEvent(index));
        }
        switch (operation) {
            case EXTEND -> addVarint(TTLS_MS_FIELD_NUMBER, cart.getTtlMs());
            case TRANSFER -> addVarint(NEW_OWNERS_FIELD_NUMBER, cart.getNewOwner());
            case EXCHANGE -> addChannel();
            case SCAN -> addVarint(SCANNED_EVENTS_FIELD_NUMBER, cart.getScannedEvent());
            default -> {}
        }
    }

    /** A channel's name is ASCII. */
    private void addChannel() {
        String channel = cart.getChannel();
        writeFieldHeader(columns[CHANNELS_FIELD_NUMBER], CHANNELS_FIELD_NUMBER, channel.length());
        for (int index = 0; index < channel.length(); index++) {
            columns[CHANNELS_FIELD_NUMBER].writeByte(channel.charAt(index));
        }
    }

    private void addVarint(int fieldNumber, long value) {
        columns[fieldNumber].writeVarint(value);
    }

    private void addFixed(int fieldNumber, long value) {
        columns[fieldNumber].writeLong(Long.reverseBytes(value));
    }

    private static void writeFieldHeader(ByteWriter output, int fieldNumber, int length) {
        output.writeVarint((long) fieldNumber << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED);
        output.writeVarint(length);
    }

    int getChangeCount() {
        return changeCount;
    }

    int estimateBytes() {
        return byteCount;
    }

    ByteString encodeColumns() {
        var output = new ByteWriter(Arrays.stream(columns)
                .mapToInt(column -> MAX_FIELD_HEADER_BYTES + column.getLength())
                .sum());
        for (int fieldNumber = 0; fieldNumber < columns.length; fieldNumber++) {
            ByteWriter column = columns[fieldNumber];
            if (column.getLength() > 0 && fieldNumber != CHANNELS_FIELD_NUMBER) {
                writeFieldHeader(output, fieldNumber, column.getLength());
            }
            output.writeBytes(column.getArray(), 0, column.getLength());
        }
        return UnsafeByteOperations.unsafeWrap(output.getArray(), 0, output.getLength());
    }
}
