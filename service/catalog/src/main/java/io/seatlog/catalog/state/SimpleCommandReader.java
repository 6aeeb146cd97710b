package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogKeys;
import io.seatlog.catalog.CatalogLimits;
import io.seatlog.catalog.CatalogOperation;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.command.ByteReader;
import io.seatlog.command.Command;

/**
 * The fast path of {@link CatalogProcessor#decodeCommand}, without objects, for a command whose request {@linkplain CartRequest#isSimple is
 * simple}. It leaves every other command to that method, also an invalid one.
 */
final class SimpleCommandReader {
    /** An ordinal, since storing a reference costs a write barrier. */
    private int operation;

    private long cartId;
    private long owner;
    private long condition;
    private long argument;
    private long eventId;
    private long itemWord;

    /** Returns whether {@code command} is simple and valid, and has exactly its keys, which it leaves in {@code keys}. */
    boolean tryReadCommand(Command command, CatalogKeys keys) {
        try {
            return readPayload(command.readPayload())
                    && keys.setKeys(eventId, cartId, owner).areKeysOf(command);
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
                && owner > 0
                && eventId > 0;
    }

    private boolean readHold(ByteReader input) {
        argument = input.readVarint();
        int channelLength = input.readByte();
        condition = input.readVarint();
        if (channelLength != 0 || input.readByte() != 1) {
            return false;
        }
        eventId = input.readVarint();
        long section = input.readVarint();
        long firstSeat = input.readVarint() - 1;
        long count = input.readVarint();
        itemWord = CartRequest.packItem(section, firstSeat, count);
        return isInRange(argument, 1, CatalogLimits.MAX_TTL_MS)
                && isInRange(condition, 0, CatalogLimits.MAX_TIME_MS)
                && isInRange(section, 0, CatalogLimits.MAX_SECTIONS - 1)
                && isInRange(firstSeat, -1, CatalogLimits.MAX_SECTION_CAPACITY - 1)
                && isInRange(count, 1, CatalogLimits.MAX_CART_SEATS);
    }

    private boolean readChange(ByteReader input) {
        if (input.readByte() != 1) {
            return false;
        }
        eventId = input.readVarint();
        itemWord = 0;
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
        CartRequest.writeSimpleRequest(output, operation, cartId, owner, condition, argument, eventId, itemWord);
    }
}
