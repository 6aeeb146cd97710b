package io.seatlog.server.catalog;

import com.google.protobuf.WireFormat;
import io.seatlog.api.CartItem;
import io.seatlog.api.CatalogResponse;
import io.seatlog.api.Status;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CatalogResult.CartResult;
import io.seatlog.catalog.Item;
import io.seatlog.command.ByteWriter;
import io.seatlog.mapping.ResponseMapper;
import io.seatlog.mapping.ValueMapper;
import java.util.List;

/** Encodes what {@link ResponseMapper#toResponse} returns, and needs none of protobuf's objects for a cart. */
final class ResponseWriter {
    private ResponseWriter() {}

    /** Appends the fields of the {@link CatalogResponse} for {@code result}. */
    static void writeResponse(ByteWriter output, CatalogResult result) {
        if (!(result instanceof CartResult cart) || !cart.scannedEvents().isEmpty()) {
            byte[] bytes = ResponseMapper.toResponse(result).build().toByteArray();
            output.writeBytes(bytes, 0, bytes.length);
            return;
        }
        writeNumber(output, CatalogResponse.STATUS_FIELD_NUMBER, Status.OK_VALUE);
        writeNumber(output, CatalogResponse.VERSION_FIELD_NUMBER, cart.version());
        writeNumber(
                output,
                CatalogResponse.CART_STATE_FIELD_NUMBER,
                ValueMapper.toMessage(cart.state()).getNumber());
        if (cart.expiresAtMs() != 0) {
            writeNumber(output, CatalogResponse.EXPIRES_AT_MS_FIELD_NUMBER, cart.expiresAtMs());
        }
        writeItems(output, CatalogResponse.ITEMS_FIELD_NUMBER, cart.items());
        writeItems(output, CatalogResponse.FREED_ITEMS_FIELD_NUMBER, cart.freedItems());
        writeNumber(output, CatalogResponse.TIME_MS_FIELD_NUMBER, cart.timeMs());
    }

    private static void writeItems(ByteWriter output, int field, List<Item> items) {
        for (int index = 0; index < items.size(); index++) {
            Item item = items.get(index);
            // The tag, and one byte for the length, which is below 32.
            output.writeUnsigned((field << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED) << Byte.SIZE, 2);
            int start = output.getLength();
            writeNumber(output, CartItem.EVENT_FIELD_NUMBER, item.event());
            if (item.section() != 0) {
                writeNumber(output, CartItem.SECTION_FIELD_NUMBER, item.section());
            }
            if (item.hasSeats()) {
                writeNumber(output, CartItem.FIRST_SEAT_FIELD_NUMBER, item.firstSeat());
            }
            writeNumber(output, CartItem.COUNT_FIELD_NUMBER, item.count());
            output.getArray()[start - 1] = (byte) (output.getLength() - start);
        }
    }

    /** Requires a {@code field} below 16. */
    private static void writeNumber(ByteWriter output, int field, long value) {
        output.writeByte(field << 3 | WireFormat.WIRETYPE_VARINT);
        output.writeVarint(value);
    }
}
