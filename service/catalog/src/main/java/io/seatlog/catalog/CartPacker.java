package io.seatlog.catalog;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;

/**
 * Encodes a sequence of successful cart commands with their results in about a quarter of their bytes. It accepts those whose
 * events or requested items follow from the one list of items in the result. The feed stores this format. Not thread-safe.
 *
 * <p>A change is a header byte, the cart ID, the owner, a byte with one bit for each other field that has changed, those fields, and the
 * {@link PackedItems}. A field is the varint of its XOR with that of the last change of the same operation.
 */
public final class CartPacker {
    private static final CartState[] STATES = CartState.values();

    // The operations by their distance from HOLD, which is in the header's low bits.
    private static final int FIRST_PAYLOAD_BYTE = CommandCodec.CATALOG_FLAG | CatalogOperation.HOLD.ordinal();
    private static final int HOLD = 0;
    private static final int EXTEND = CatalogOperation.EXTEND.ordinal() - CatalogOperation.HOLD.ordinal();
    private static final int TRANSFER = CatalogOperation.TRANSFER.ordinal() - CatalogOperation.HOLD.ordinal();
    private static final int OPERATION_BITS = 3;
    private static final int FREED_ITEMS_FLAG = 0x40;
    private static final int REQUESTED_SEATS_FLAG = 0x80;

    private static final int ITEM_COUNT = 0;
    private static final int TIME = 1;
    private static final int VERSION = 2;
    private static final int TIME_TO_EXPIRY = 3;

    /** The notAfter of a hold, and otherwise the requested version. */
    private static final int CONDITION = 4;

    /** The TTL or the new owner. */
    private static final int ARGUMENT = 5;

    private static final int CART_ID = 6;
    private static final int OWNER = 7;
    private static final int FIELD_COUNT = 8;

    private final long[] fields = new long[FIELD_COUNT];
    private final long[] lastFields = new long[FIELD_COUNT << OPERATION_BITS];
    private final PackedItems items = new PackedItems();
    private final ItemVisitor visitor;

    /** Whether a varint of the current payload has more bytes than {@link #unpackChange} would write. */
    private boolean hasPaddedVarint;

    /** @param visitor gets the items of the result of each change that is packed */
    public CartPacker(ItemVisitor visitor) {
        this.visitor = visitor;
    }

    /**
     * Returns false, without any output, unless {@link #unpackChange} would restore the same bytes.
     *
     * @param result as {@link ResultCodec} has written it
     */
    public boolean packChange(ByteReader payload, ByteReader result, ByteWriter output) {
        int operation = payload.readByte() - FIRST_PAYLOAD_BYTE;
        int resultHeader = result.readByte();
        int lists = (resultHeader & ~ResultCodec.STATE_MASK) ^ ResultCodec.CART;
        if (operation < HOLD
                || operation > TRANSFER
                || (lists != ResultCodec.HAS_ITEMS && lists != ResultCodec.HAS_FREED_ITEMS)
                || !readResult(resultHeader, result)
                || !readPayload(operation, payload)) {
            return false;
        }
        output.writeByte(operation
                | (resultHeader & ResultCodec.STATE_MASK) << OPERATION_BITS
                | (lists == ResultCodec.HAS_FREED_ITEMS ? FREED_ITEMS_FLAG : 0)
                | (items.hasRequestedSeats() ? REQUESTED_SEATS_FLAG : 0));
        packFields(FIELD_COUNT * operation, output);
        items.packItems(output, visitor);
        return true;
    }

    private boolean readResult(int header, ByteReader result) {
        long[] values = fields;
        values[TIME] = result.readUnsigned(ResultCodec.TIME_BYTES);
        values[VERSION] = result.readVarint();
        values[TIME_TO_EXPIRY] =
                ResultCodec.hasDeadline(STATES[header & ResultCodec.STATE_MASK]) ? result.readSignedVarint() : 0;
        int itemCount = result.readCount();
        values[ITEM_COUNT] = itemCount;
        return items.readItems(result, itemCount);
    }

    private boolean readPayload(int operation, ByteReader payload) {
        long[] values = fields;
        hasPaddedVarint = false;
        values[CART_ID] = readField(payload);
        values[OWNER] = readField(payload);
        if (operation == HOLD) {
            values[ARGUMENT] = readField(payload);
            int channelLength = payload.readByte();
            if (channelLength != 0) {
                return false;
            }
            values[CONDITION] = readField(payload);
            if (!items.matchRequestedItems(payload, readField(payload))) {
                return false;
            }
        } else {
            if (!items.matchNamedEvents(payload, readField(payload))) {
                return false;
            }
            values[CONDITION] = readField(payload);
            values[ARGUMENT] = hasArgument(operation) ? readField(payload) : 0;
        }
        return !hasPaddedVarint && payload.getRemaining() == 0;
    }

    private long readField(ByteReader payload) {
        int start = payload.getPosition();
        long value = payload.readUnpredictableVarint();
        // A reader drops most bits of a tenth byte, so every negative value counts as padded.
        int significantBits = Long.SIZE - Long.numberOfLeadingZeros((value & Long.MAX_VALUE) | 1);
        if (7 * (payload.getPosition() - start - 1) >= significantBits) {
            hasPaddedVarint = true;
        }
        return value;
    }

    private static boolean hasArgument(int operation) {
        return operation == EXTEND || operation == TRANSFER;
    }

    private void packFields(int offset, ByteWriter output) {
        long[] values = fields;
        long[] lastValues = lastFields;
        int changedFields = 0;
        for (int field = 0; field < FIELD_COUNT; field++) {
            long value = values[field];
            values[field] = lastValues[offset + field] ^ value;
            lastValues[offset + field] = value;
            changedFields |= (Long.signum(values[field]) & 1) << field;
        }
        changedFields &= (1 << CART_ID) - 1;
        output.writeUnpredictableVarint(values[CART_ID]);
        output.writeUnpredictableVarint(values[OWNER]);
        output.writeByte(changedFields);
        for (; changedFields != 0; changedFields &= changedFields - 1) {
            output.writeUnpredictableVarint(values[Integer.numberOfTrailingZeros(changedFields)]);
        }
    }

    /** Appends the next change of {@code input} to {@code payload} and {@code result}. */
    public void unpackChange(ByteReader input, ByteWriter payload, ByteWriter result) {
        int header = input.readByte();
        int operation = header & ((1 << OPERATION_BITS) - 1);
        int offset = FIELD_COUNT * operation;
        long[] values = lastFields;
        values[offset + CART_ID] ^= input.readUnpredictableVarint();
        values[offset + OWNER] ^= input.readUnpredictableVarint();
        for (int changedFields = input.readByte(); changedFields != 0; changedFields &= changedFields - 1) {
            values[offset + Integer.numberOfTrailingZeros(changedFields)] ^= input.readUnpredictableVarint();
        }
        int itemCount = (int) values[offset + ITEM_COUNT];
        ResultCodec.startCartResult(
                result,
                values[offset + TIME],
                STATES[header >>> OPERATION_BITS & ResultCodec.STATE_MASK],
                values[offset + VERSION],
                values[offset + TIME] + values[offset + TIME_TO_EXPIRY],
                (header & FREED_ITEMS_FLAG) != 0,
                itemCount);
        items.unpackItems(input, itemCount, result);
        payload.writeByte(FIRST_PAYLOAD_BYTE + operation);
        payload.writeUnpredictableVarint(values[offset + CART_ID]);
        payload.writeUnpredictableVarint(values[offset + OWNER]);
        if (operation == HOLD) {
            payload.writeVarint(values[offset + ARGUMENT]);
            // The length of the channel.
            payload.writeByte(0);
            payload.writeVarint(values[offset + CONDITION]);
            items.writeRequestedItems(payload, (header & REQUESTED_SEATS_FLAG) != 0);
            return;
        }
        items.writeNamedEvents(payload);
        payload.writeVarint(values[offset + CONDITION]);
        if (hasArgument(operation)) {
            payload.writeVarint(values[offset + ARGUMENT]);
        }
    }

    /** Receives the fields of an {@link Item}. */
    public interface ItemVisitor {
        void visitItem(long event, int section, int firstSeat, int seatCount);
    }
}
