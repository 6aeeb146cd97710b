package io.seatlog.catalog;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;

/**
 * Encodes a sequence of successful cart commands with their results in about a quarter of their bytes. It accepts those whose
 * events or requested items follow from the one list of items in the result. The feed stores this format. Not thread-safe.
 *
 * <p>A change is a header byte, the cart ID, the owner, a byte with one bit for each other field that has changed, those fields, and the
 * items. A field is the varint of its XOR with that of the last change of the same operation. An item has an event code instead of its event:
 * twice the XOR with the previous event, or one more than twice the event's index in a hash table of the latest ones.
 */
public final class CartPacker {
    private static final CartState[] STATES = CartState.values();
    private static final int HOLD = CatalogOperation.HOLD.ordinal();
    private static final int EXTEND = CatalogOperation.EXTEND.ordinal();
    private static final int TRANSFER = CatalogOperation.TRANSFER.ordinal();

    // The header's low bits have the distance of the operation from HOLD.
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

    private static final int EVENT_INDEX_BITS = 10;
    private static final int MISMATCH = -1;

    private final long[] lastFields = new long[FIELD_COUNT << OPERATION_BITS];
    private final long[] differences = new long[FIELD_COUNT];
    private final long[] lastEvents = new long[1 << EVENT_INDEX_BITS];
    private final ByteWriter namedEvents = new ByteWriter(64);
    private long lastEvent;

    /**
     * Returns false, without any output, unless {@link #unpackChange} would restore the same bytes.
     *
     * @param cart has the change afterwards, if this returns true
     */
    public boolean packChange(ByteReader payload, ByteReader result, CartChangeReader cart, ByteWriter output) {
        int payloadBytes = payload.getRemaining();
        if (!cart.decodeChange(payload, result) || cart.getOperation().ordinal() > TRANSFER) {
            return false;
        }
        cart.decodeOptions(payload);
        int operation = cart.getOperation().ordinal();
        if (result.getRemaining() > 0 || (cart.getItemCount() == 0) == (cart.getFreedItemCount() == 0)) {
            return false;
        }
        int itemCount = cart.getItemCount() + cart.getFreedItemCount();
        boolean hasRequestedSeats = cart.getRequestedItemCount() > 0 && cart.getItemFirstSeat(itemCount) != Item.NO_SEAT;
        long condition = operation == HOLD ? cart.getNotAfterMs() : cart.getRequestedVersion();
        long argument = cart.getTtlMs() | cart.getNewOwner();
        int listBytes = operation == HOLD
                ? measureRequestedItems(cart, itemCount, hasRequestedSeats)
                : measureNamedEvents(cart, itemCount);
        // A channel, an unknown field or a varint that is longer than necessary makes the payload longer than this.
        if (listBytes == MISMATCH
                || payloadBytes
                        != listBytes
                                + (operation == HOLD ? 2 : 1)
                                + countVarintBytes(cart.getCartId())
                                + countVarintBytes(cart.getOwner())
                                + countVarintBytes(condition)
                                + (hasArgument(operation) ? countVarintBytes(argument) : 0)) {
            return false;
        }
        output.writeByte((operation - HOLD)
                | cart.getState().ordinal() << OPERATION_BITS
                | (cart.getItemCount() == 0 ? FREED_ITEMS_FLAG : 0)
                | (hasRequestedSeats ? REQUESTED_SEATS_FLAG : 0));
        packFields(cart, itemCount, condition, argument, output);
        packItems(cart, itemCount, output);
        return true;
    }

    private static boolean hasArgument(int operation) {
        return operation == HOLD || operation == EXTEND || operation == TRANSFER;
    }

    /** Counts too few for a negative value, since its tenth byte has bits that a reader drops. */
    private static int countVarintBytes(long value) {
        return (Long.SIZE + 6 - Long.numberOfLeadingZeros((value & Long.MAX_VALUE) | 1)) / 7;
    }

    /** Returns the length of a request for the resulting items, or {@link #MISMATCH} if the request differs. */
    private static int measureRequestedItems(CartChangeReader cart, int itemCount, boolean hasSeats) {
        if (cart.getRequestedItemCount() != itemCount) {
            return MISMATCH;
        }
        int byteCount = countVarintBytes(itemCount);
        for (int index = 0; index < itemCount; index++) {
            int requestIndex = itemCount + index;
            int firstSeat = hasSeats ? cart.getItemFirstSeat(index) : Item.NO_SEAT;
            if (cart.getItemEvent(requestIndex) != cart.getItemEvent(index)
                    || cart.getItemSection(requestIndex) != cart.getItemSection(index)
                    || cart.getItemFirstSeat(requestIndex) != firstSeat
                    || cart.getItemSeatCount(requestIndex) != cart.getItemSeatCount(index)) {
                return MISMATCH;
            }
            byteCount += countVarintBytes(cart.getItemEvent(index))
                    + countVarintBytes(cart.getItemSection(index))
                    + countVarintBytes(firstSeat + 1L)
                    + countVarintBytes(cart.getItemSeatCount(index));
        }
        return byteCount;
    }

    /** Returns the length of the named events, or {@link #MISMATCH} unless each is the event of the next run of items. */
    private static int measureNamedEvents(CartChangeReader cart, int itemCount) {
        int byteCount = countVarintBytes(cart.getNamedEventCount());
        int eventCount = 0;
        for (int index = 0; index < itemCount; index++) {
            long event = cart.getItemEvent(index);
            if (index == 0 || event != cart.getItemEvent(index - 1)) {
                if (eventCount == cart.getNamedEventCount() || event != cart.getNamedEvent(eventCount++)) {
                    return MISMATCH;
                }
                byteCount += countVarintBytes(event);
            }
        }
        return eventCount == cart.getNamedEventCount() ? byteCount : MISMATCH;
    }

    private void packFields(CartChangeReader cart, int itemCount, long condition, long argument, ByteWriter output) {
        int offset = FIELD_COUNT * (cart.getOperation().ordinal() - HOLD);
        long timeToExpiryMs = ResultCodec.hasDeadline(cart.getState()) ? cart.getExpiresAtMs() - cart.getTimeMs() : 0;
        var _ = updateField(offset, CART_ID, cart.getCartId()) | updateField(offset, OWNER, cart.getOwner());
        int changedFields = updateField(offset, ITEM_COUNT, itemCount)
                | updateField(offset, TIME, cart.getTimeMs())
                | updateField(offset, VERSION, cart.getVersion())
                | updateField(offset, TIME_TO_EXPIRY, timeToExpiryMs)
                | updateField(offset, CONDITION, condition)
                | updateField(offset, ARGUMENT, argument);
        output.writeUnpredictableVarint(differences[CART_ID]);
        output.writeUnpredictableVarint(differences[OWNER]);
        output.writeByte(changedFields);
        for (; changedFields != 0; changedFields &= changedFields - 1) {
            output.writeUnpredictableVarint(differences[Integer.numberOfTrailingZeros(changedFields)]);
        }
    }

    /** Returns the bit of {@code field} if its value has changed, and otherwise 0. */
    private int updateField(int offset, int field, long value) {
        long difference = lastFields[offset + field] ^ value;
        lastFields[offset + field] = value;
        differences[field] = difference;
        return (Long.signum(difference) & 1) << field;
    }

    private void packItems(CartChangeReader cart, int itemCount, ByteWriter output) {
        for (int index = 0; index < itemCount; index++) {
            long event = cart.getItemEvent(index);
            long difference = event ^ lastEvent;
            int tableIndex = getEventIndex(event);
            boolean usesTable = difference >= lastEvents.length && lastEvents[tableIndex] == event;
            lastEvent = event;
            lastEvents[tableIndex] = event;
            output.writeUnpredictableVarint(usesTable ? 2L * tableIndex + 1 : 2 * difference);
            output.writeVarint(cart.getItemSection(index));
            output.writeUnpredictableVarint(cart.getItemFirstSeat(index) + 1L);
            output.writeVarint(cart.getItemSeatCount(index));
        }
    }

    private static int getEventIndex(long event) {
        return (int) ((event * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - EVENT_INDEX_BITS));
    }

    /** Appends the next change of {@code input} to {@code payload} and {@code result}. */
    public void unpackChange(ByteReader input, ByteWriter payload, ByteWriter result) {
        int header = input.readByte();
        int operation = HOLD + (header & ((1 << OPERATION_BITS) - 1));
        int offset = FIELD_COUNT * (operation - HOLD);
        long[] fields = lastFields;
        fields[offset + CART_ID] ^= input.readUnpredictableVarint();
        fields[offset + OWNER] ^= input.readUnpredictableVarint();
        for (int changedFields = input.readByte(); changedFields != 0; changedFields &= changedFields - 1) {
            fields[offset + Integer.numberOfTrailingZeros(changedFields)] ^= input.readUnpredictableVarint();
        }
        int itemCount = (int) fields[offset + ITEM_COUNT];
        ResultCodec.startCartResult(
                result,
                fields[offset + TIME],
                STATES[header >>> OPERATION_BITS & ResultCodec.STATE_MASK],
                fields[offset + VERSION],
                fields[offset + TIME] + fields[offset + TIME_TO_EXPIRY],
                (header & FREED_ITEMS_FLAG) != 0,
                itemCount);
        payload.writeByte(CommandCodec.CATALOG_FLAG | operation);
        payload.writeVarint(fields[offset + CART_ID]);
        payload.writeVarint(fields[offset + OWNER]);
        if (operation == HOLD) {
            payload.writeVarint(fields[offset + ARGUMENT]);
            // The length of the channel.
            payload.writeByte(0);
            payload.writeVarint(fields[offset + CONDITION]);
            payload.writeVarint(itemCount);
            unpackHeldItems(input, itemCount, (header & REQUESTED_SEATS_FLAG) != 0, payload, result);
            return;
        }
        unpackNamedItems(input, itemCount, payload, result);
        payload.writeVarint(fields[offset + CONDITION]);
        if (hasArgument(operation)) {
            payload.writeVarint(fields[offset + ARGUMENT]);
        }
    }

    private void unpackHeldItems(
            ByteReader input, int itemCount, boolean hasRequestedSeats, ByteWriter payload, ByteWriter result) {
        for (int index = 0; index < itemCount; index++) {
            long event = unpackEvent(input);
            int section = (int) input.readVarint();
            int firstSeat = (int) input.readUnpredictableVarint() - 1;
            int count = (int) input.readVarint();
            Fields.writeItem(result, event, section, firstSeat, count);
            Fields.writeItem(payload, event, section, hasRequestedSeats ? firstSeat : Item.NO_SEAT, count);
        }
    }

    private void unpackNamedItems(ByteReader input, int itemCount, ByteWriter payload, ByteWriter result) {
        namedEvents.truncate(0);
        int eventCount = 0;
        for (int index = 0; index < itemCount; index++) {
            long previousEvent = lastEvent;
            long event = unpackEvent(input);
            Fields.writeItem(
                    result,
                    event,
                    (int) input.readVarint(),
                    (int) input.readUnpredictableVarint() - 1,
                    (int) input.readVarint());
            if (index == 0 || event != previousEvent) {
                namedEvents.writeVarint(event);
                eventCount++;
            }
        }
        payload.writeVarint(eventCount);
        payload.writeShortBytes(namedEvents.getArray(), 0, namedEvents.getLength());
    }

    private long unpackEvent(ByteReader input) {
        long code = input.readUnpredictableVarint();
        lastEvent = (code & 1) == 0 ? lastEvent ^ (code >>> 1) : lastEvents[(int) (code >>> 1)];
        lastEvents[getEventIndex(lastEvent)] = lastEvent;
        return lastEvent;
    }
}
