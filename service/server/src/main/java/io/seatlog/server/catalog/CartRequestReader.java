package io.seatlog.server.catalog;

import com.google.protobuf.WireFormat;
import io.seatlog.api.CartItem;
import io.seatlog.api.CatalogRequest;
import io.seatlog.catalog.CatalogCommand.CartCommand;
import io.seatlog.catalog.CatalogCommand.Exchange;
import io.seatlog.catalog.CatalogCommand.Extend;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.CatalogCommand.Purchase;
import io.seatlog.catalog.CatalogCommand.ReadCart;
import io.seatlog.catalog.CatalogCommand.Refund;
import io.seatlog.catalog.CatalogCommand.Release;
import io.seatlog.catalog.CatalogCommand.Scan;
import io.seatlog.catalog.CatalogCommand.Transfer;
import io.seatlog.catalog.CatalogLimits;
import io.seatlog.catalog.IdList;
import io.seatlog.catalog.Item;
import io.seatlog.command.ByteReader;
import io.seatlog.mapping.RequestMapper;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads an encoded {@link CatalogRequest} on a cart without protobuf's objects, if it is valid and has its fields in order, as protobuf's
 * libraries write them. The generated parser and {@link RequestMapper} handle all else, and describe every error. Not thread-safe.
 */
final class CartRequestReader {
    // The same in all messages on a cart that have them.
    private static final int CART_ID = CatalogRequest.Exchange.CART_ID_FIELD_NUMBER;
    private static final int OWNER = CatalogRequest.Exchange.OWNER_FIELD_NUMBER;
    private static final int EVENTS = CatalogRequest.Exchange.EVENTS_FIELD_NUMBER;
    private static final int VERSION = CatalogRequest.Exchange.VERSION_FIELD_NUMBER;
    private static final int ITEMS = CatalogRequest.Exchange.ITEMS_FIELD_NUMBER;

    private static final int MAX_ONE_BYTE_FIELD_NUMBER = 15;

    private final ByteReader input = new ByteReader();
    private final ByteReader slice = new ByteReader();
    private final long[] events = new long[CatalogLimits.MAX_CART_EVENTS];
    private byte[] message = {};

    /** Returns null unless the {@code byteCount} bytes at {@code offset} are such a request. */
    @Nullable
    CartCommand tryReadCommand(byte[] source, int offset, int byteCount) {
        message = source;
        input.reset(source, offset, offset + byteCount);
        try {
            int tag = input.readByte();
            if (tag >> 3 > MAX_ONE_BYTE_FIELD_NUMBER
                    || (tag & 7) != WireFormat.WIRETYPE_LENGTH_DELIMITED
                    || input.readVarint() != input.getRemaining()) {
                return null;
            }
            CartCommand command = readCommand(tag >> 3, readNumber(input, CART_ID), readNumber(input, OWNER));
            return input.getRemaining() == 0 ? command : null;
        } catch (IllegalArgumentException _) {
            return null;
        }
    }

    private @Nullable CartCommand readCommand(int field, long cartId, long owner) {
        if (field == CatalogRequest.HOLD_FIELD_NUMBER) {
            return new Hold(
                    cartId,
                    owner,
                    readNumber(input, CatalogRequest.Hold.TTL_MS_FIELD_NUMBER),
                    readText(CatalogRequest.Hold.CHANNEL_FIELD_NUMBER),
                    readNumber(input, CatalogRequest.Hold.NOT_AFTER_MS_FIELD_NUMBER),
                    readItems());
        }
        IdList ids = readEvents();
        if (field == CatalogRequest.READ_CART_FIELD_NUMBER) {
            return new ReadCart(cartId, owner, ids);
        }
        long version = readNumber(input, VERSION);
        return switch (field) {
            case CatalogRequest.RELEASE_FIELD_NUMBER -> new Release(cartId, owner, ids, version);
            case CatalogRequest.PURCHASE_FIELD_NUMBER -> new Purchase(cartId, owner, ids, version);
            case CatalogRequest.REFUND_FIELD_NUMBER -> new Refund(cartId, owner, ids, version);
            case CatalogRequest.EXTEND_FIELD_NUMBER ->
                new Extend(cartId, owner, ids, version, readNumber(input, CatalogRequest.Extend.TTL_MS_FIELD_NUMBER));
            case CatalogRequest.TRANSFER_FIELD_NUMBER ->
                new Transfer(
                        cartId, owner, ids, version, readNumber(input, CatalogRequest.Transfer.NEW_OWNER_FIELD_NUMBER));
            case CatalogRequest.SCAN_FIELD_NUMBER ->
                new Scan(cartId, owner, ids, version, readNumber(input, CatalogRequest.Scan.EVENT_FIELD_NUMBER));
            case CatalogRequest.EXCHANGE_FIELD_NUMBER ->
                new Exchange(
                        cartId,
                        owner,
                        ids,
                        version,
                        readText(CatalogRequest.Exchange.CHANNEL_FIELD_NUMBER),
                        readItems(),
                        readNumber(input, CatalogRequest.Exchange.KEEPS_SEAT_COUNT_FIELD_NUMBER) != 0);
            default -> null;
        };
    }

    private IdList readEvents() {
        int count = 0;
        if (skipTag(input, EVENTS, WireFormat.WIRETYPE_LENGTH_DELIMITED)) {
            input.readSlice(input.readCount(), slice);
            for (; slice.getRemaining() > 0 && count < events.length; count++) {
                events[count] = slice.readVarint();
            }
            checkSliceEnd();
        }
        return count == 1 ? IdList.wrap(events[0]) : IdList.wrap(Arrays.copyOf(events, count));
    }

    private List<Item> readItems() {
        int start = input.getPosition();
        int end = start + input.getRemaining();
        int count = 0;
        for (;
                count <= CatalogLimits.MAX_CART_SEATS && skipTag(input, ITEMS, WireFormat.WIRETYPE_LENGTH_DELIMITED);
                count++) {
            input.skipBytes(input.readCount());
        }
        input.reset(message, start, end);
        if (count == 1) {
            return List.of(readItem());
        }
        var items = new Item[count];
        for (int index = 0; index < count; index++) {
            items[index] = readItem();
        }
        return List.of(items);
    }

    private Item readItem() {
        input.skipBytes(1);
        input.readSlice(input.readCount(), slice);
        long event = readNumber(slice, CartItem.EVENT_FIELD_NUMBER);
        // Like protobuf, this ignores the high bits of an int32.
        int section = (int) readNumber(slice, CartItem.SECTION_FIELD_NUMBER);
        Item item = skipTag(slice, CartItem.FIRST_SEAT_FIELD_NUMBER, WireFormat.WIRETYPE_VARINT)
                ? Item.ofSeats(
                        event, section, (int) slice.readVarint(), (int) readNumber(slice, CartItem.COUNT_FIELD_NUMBER))
                : Item.ofCount(event, section, (int) readNumber(slice, CartItem.COUNT_FIELD_NUMBER));
        checkSliceEnd();
        return item;
    }

    private void checkSliceEnd() {
        if (slice.getRemaining() > 0) {
            throw new IllegalArgumentException("a field has " + slice.getRemaining() + " further bytes");
        }
    }

    private String readText(int field) {
        return skipTag(input, field, WireFormat.WIRETYPE_LENGTH_DELIMITED)
                ? new String(input.readBytes(input.readCount()), StandardCharsets.US_ASCII)
                : "";
    }

    private long readNumber(ByteReader reader, int field) {
        return skipTag(reader, field, WireFormat.WIRETYPE_VARINT) ? reader.readVarint() : 0;
    }

    /** Returns false if another field, or none, is next. */
    private boolean skipTag(ByteReader reader, int field, int wireType) {
        if (reader.getRemaining() == 0 || message[reader.getPosition()] != (field << 3 | wireType)) {
            return false;
        }
        reader.skipBytes(1);
        return true;
    }
}
