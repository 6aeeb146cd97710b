package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogCommand.CartCommand;
import io.seatlog.catalog.CatalogCommand.Exchange;
import io.seatlog.catalog.CatalogCommand.Extend;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.CatalogCommand.Scan;
import io.seatlog.catalog.CatalogCommand.Transfer;
import io.seatlog.catalog.CatalogOperation;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.SoldCart;
import java.util.List;
import java.util.stream.Stream;

/**
 * A reusable view of a cart command as consecutive words, which the executing core reads without following a reference. A header precedes two
 * words per reference to an event: first the cart's listed events, and then the new items.
 */
final class CartRequest {
    /** The section of a reference that is no item. */
    static final int NO_SECTION = -1;

    /** The cache misses of a wider cart overlap each other, so its own execution prefetches its events. */
    static final int MAX_NARROW_REFERENCES = 4;

    /** The operation, the numbers of listed events and of references, and whether there is a channel. */
    private static final int SHAPE = 0;

    private static final int CART_ID = 1;
    private static final int OWNER = 2;
    private static final int CONDITION = 3;
    private static final int ARGUMENT = 4;
    private static final int HEADER_WORDS = 5;

    private static final int FIELD_BITS = 21;
    private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;
    private static final long HAS_CHANNEL = 1L << 62;
    private static final CatalogOperation[] OPERATIONS = CatalogOperation.values();
    private static final int SIMPLE_OPERATIONS = createMask(
            CatalogOperation.HOLD,
            CatalogOperation.EXTEND,
            CatalogOperation.RELEASE,
            CatalogOperation.PURCHASE,
            CatalogOperation.READ_CART);

    private long[] words = {};
    private int offset;

    /** Returns one bit per operation, by its ordinal. */
    static int createMask(CatalogOperation... operations) {
        return Stream.of(operations)
                .mapToInt(operation -> 1 << operation.ordinal())
                .sum();
    }

    static void writeRequest(LongList output, CartCommand command) {
        if (command instanceof Hold hold) {
            writeHeader(output, CatalogOperation.HOLD, 0, hold.items().size(), hold.channel());
            output.addValues(hold.cartId(), hold.owner());
            output.addValues(hold.notAfterMs(), hold.ttlMs());
            writeItems(output, hold.items());
            return;
        }
        List<Long> events = command.events();
        List<Item> items = command instanceof Exchange exchange ? exchange.items() : List.of();
        writeHeader(output, command.getOperation(), events.size(), items.size(), getChannel(command));
        output.addValues(command.cartId(), command.owner());
        output.addValues(command.version(), getArgument(command));
        for (int index = 0; index < events.size(); index++) {
            output.addValues(events.get(index), 0);
        }
        writeItems(output, items);
    }

    static void writeRequest(LongList output, SoldCart cart) {
        writeHeader(output, CatalogOperation.IMPORT_CARTS, 0, cart.items().size(), "");
        output.addValues(cart.cartId(), cart.owner());
        output.addValues(0, 0);
        writeItems(output, cart.items());
    }

    /** Each reference must follow: its event, and the word from {@link #packItem} for a hold, or else 0. */
    static void writeSimpleHeader(
            LongList output,
            int operationOrdinal,
            long cartId,
            long owner,
            long condition,
            long argument,
            int referenceCount) {
        int start = output.addWords(HEADER_WORDS);
        long[] target = output.getArray();
        int listedCount = operationOrdinal == CatalogOperation.HOLD.ordinal() ? 0 : referenceCount;
        target[start + SHAPE] = packFields(operationOrdinal, listedCount, referenceCount);
        target[start + CART_ID] = cartId;
        target[start + OWNER] = owner;
        target[start + CONDITION] = condition;
        target[start + ARGUMENT] = argument;
    }

    static String getChannel(CartCommand command) {
        return command instanceof Hold hold
                ? hold.channel()
                : command instanceof Exchange exchange ? exchange.channel() : "";
    }

    private static long getArgument(CartCommand command) {
        return switch (command) {
            case Extend extend -> extend.ttlMs();
            case Transfer transfer -> transfer.newOwner();
            case Scan scan -> scan.event();
            case Exchange exchange -> exchange.keepsSeatCount() ? 1 : 0;
            default -> 0;
        };
    }

    private static void writeHeader(
            LongList output, CatalogOperation operation, int eventCount, int itemCount, String channel) {
        output.addValue(packFields(operation.ordinal(), eventCount, eventCount + itemCount)
                | (channel.isEmpty() ? 0 : HAS_CHANNEL));
    }

    private static void writeItems(LongList output, List<Item> items) {
        for (int index = 0; index < items.size(); index++) {
            Item item = items.get(index);
            output.addValues(item.event(), packItem(item.section(), item.firstSeat(), item.count()));
        }
    }

    static long packItem(long section, long firstSeat, long count) {
        return packFields(section + 1, firstSeat + 1, count);
    }

    private static long packFields(long high, long middle, long low) {
        return high << (2 * FIELD_BITS) | middle << FIELD_BITS | low;
    }

    CartRequest moveTo(long[] source, int newOffset) {
        // The comparison avoids a garbage collector write barrier per command.
        if (words != source) {
            words = source;
        }
        offset = newOffset;
        return this;
    }

    CatalogOperation getOperation() {
        return OPERATIONS[getOperationOrdinal()];
    }

    int getOperationOrdinal() {
        return (int) (words[offset + SHAPE] >>> (2 * FIELD_BITS)) & 0xFF;
    }

    /** Returns whether {@link SimpleCartExecutor} has the operation, and the request has one reference and no channel. */
    boolean isSimple() {
        return isSimple(getOperationOrdinal()) && (words[offset + SHAPE] & (HAS_CHANNEL | FIELD_MASK)) == 1;
    }

    static boolean isSimple(int operationOrdinal) {
        return (SIMPLE_OPERATIONS >>> operationOrdinal & 1) != 0;
    }

    boolean isWide() {
        return getReferenceCount() > MAX_NARROW_REFERENCES;
    }

    boolean hasChannel() {
        return (words[offset + SHAPE] & HAS_CHANNEL) != 0;
    }

    long getCartId() {
        return words[offset + CART_ID];
    }

    long getOwner() {
        return words[offset + OWNER];
    }

    /** Returns a hold's {@code notAfterMs}, or another command's {@code version}. */
    long getCondition() {
        return words[offset + CONDITION];
    }

    /** Returns the {@code ttlMs}, the {@code newOwner} or the scanned {@code event}. */
    long getArgument() {
        return words[offset + ARGUMENT];
    }

    /** Requires an exchange. */
    boolean keepsSeatCount() {
        return getArgument() != 0;
    }

    /** Returns the reference of the first item. */
    int getItemStart() {
        return (int) (words[offset + SHAPE] >>> FIELD_BITS) & FIELD_MASK;
    }

    int getReferenceCount() {
        return (int) words[offset + SHAPE] & FIELD_MASK;
    }

    int getEndOffset() {
        return offset + HEADER_WORDS + 2 * getReferenceCount();
    }

    long getEventId(int reference) {
        return words[offset + HEADER_WORDS + 2 * reference];
    }

    private long getItemWord(int reference) {
        return words[offset + HEADER_WORDS + 2 * reference + 1];
    }

    int getSection(int reference) {
        return (int) (getItemWord(reference) >>> (2 * FIELD_BITS)) - 1;
    }

    /** See {@link Item#firstSeat}. */
    int getFirstSeat(int reference) {
        return ((int) (getItemWord(reference) >>> FIELD_BITS) & FIELD_MASK) - 1;
    }

    int getSeatCount(int reference) {
        return (int) getItemWord(reference) & FIELD_MASK;
    }
}
