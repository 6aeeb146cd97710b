package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogKeys;
import io.seatlog.catalog.CatalogLimits;
import io.seatlog.catalog.CatalogOperation;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.command.ByteReader;
import io.seatlog.command.Command;

/**
 * The fast path of {@link CatalogProcessor#decodeCommand}, without objects, for a {@linkplain CartRequest#isSimple(int) simple operation} without a
 * channel that names no event twice. It leaves every other command to that method, also an invalid one.
 */
final class SimpleCommandReader {
    /** An ordinal, since storing a reference costs a write barrier. */
    private int operation;

    private long cartId;
    private long owner;
    private long condition;
    private long argument;
    private int referenceCount;
    private final long[] eventIds = new long[CatalogLimits.MAX_CART_EVENTS];
    private final long[] itemWords = new long[CatalogLimits.MAX_CART_EVENTS];

    /** Returns whether {@code command} is such a one and valid, and has exactly its keys, which it leaves in {@code keys}. */
    boolean tryReadCommand(Command command, CatalogKeys keys) {
        try {
            // Events with distinct keys are distinct, so their items cannot overlap.
            return readPayload(command.readPayload())
                    && keys.setKeys(eventIds, referenceCount, cartId, owner).getCount() == referenceCount + 2
                    && keys.areKeysOf(command);
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    private boolean readPayload(ByteReader input) {
        operation = CommandCodec.readOperation(input).ordinal();
        if (!CartRequest.isSimple(operation)) {
            return false;
        }
        cartId = input.readVarint();
        owner = input.readVarint();
        return (operation == CatalogOperation.HOLD.ordinal() ? readHold(input) : readChange(input))
                && input.getRemaining() == 0
                && cartId > 0
                && owner > 0;
    }

    private boolean readReferenceCount(ByteReader input) {
        referenceCount = input.readByte();
        return isInRange(referenceCount, 1, eventIds.length);
    }

    private boolean readHold(ByteReader input) {
        argument = input.readVarint();
        int channelLength = input.readByte();
        condition = input.readVarint();
        if (channelLength != 0 || !readReferenceCount(input)) {
            return false;
        }
        long seatCount = 0;
        for (int index = 0; index < referenceCount; index++) {
            eventIds[index] = input.readVarint();
            long section = input.readVarint();
            long firstSeat = input.readVarint() - 1;
            long count = input.readVarint();
            if (eventIds[index] <= 0
                    || !isInRange(section, 0, CatalogLimits.MAX_SECTIONS - 1)
                    || !isInRange(firstSeat, -1, CatalogLimits.MAX_SECTION_CAPACITY - 1)
                    || !isInRange(count, 1, CatalogLimits.MAX_CART_SEATS - seatCount)) {
                return false;
            }
            itemWords[index] = CartRequest.packItem(section, firstSeat, count);
            seatCount += count;
        }
        return isInRange(argument, 1, CatalogLimits.MAX_TTL_MS) && isInRange(condition, 0, CatalogLimits.MAX_TIME_MS);
    }

    private boolean readChange(ByteReader input) {
        if (!readReferenceCount(input)) {
            return false;
        }
        for (int index = 0; index < referenceCount; index++) {
            eventIds[index] = input.readVarint();
            itemWords[index] = 0;
            if (eventIds[index] <= 0) {
                return false;
            }
        }
        condition = operation == CatalogOperation.READ_CART.ordinal() ? 0 : input.readVarint();
        argument = operation == CatalogOperation.EXTEND.ordinal() ? input.readVarint() : 0;
        return condition >= 0
                && (operation != CatalogOperation.EXTEND.ordinal() || isInRange(argument, 1, CatalogLimits.MAX_TTL_MS));
    }

    private static boolean isInRange(long value, long min, long max) {
        return value >= min && value <= max;
    }

    /** Appends the {@link CartRequest} of the command that was read. */
    void writeRequest(LongList output) {
        CartRequest.writeSimpleHeader(output, operation, cartId, owner, condition, argument, referenceCount);
        for (int index = 0; index < referenceCount; index++) {
            output.addValues(eventIds[index], itemWords[index]);
        }
    }
}
