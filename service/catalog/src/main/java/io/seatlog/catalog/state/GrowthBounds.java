package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogCommand.Block;
import io.seatlog.catalog.CatalogCommand.CreateEvent;
import io.seatlog.catalog.CatalogCommand.Exchange;
import io.seatlog.catalog.CatalogCommand.ImportCarts;
import io.seatlog.catalog.CatalogLimits;
import io.seatlog.catalog.CatalogOperation;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.catalog.Section;
import io.seatlog.command.ByteReader;
import io.seatlog.command.Command;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Bounds what a command adds to the {@link CatalogSize}, before it is proposed. Thread-safe, and never blocks. */
final class GrowthBounds {
    private static final long BYTES_PER_CART = CellPool.CELL_BYTES + CartIndex.MAX_BYTES_PER_ENTRY;
    private static final long BYTES_PER_HELD_EVENT = HeldCharges.BYTES_PER_CHARGE + LimitCounts.MAX_BYTES_PER_COUNT;

    /** For an event whose creation may be in flight too. */
    private static final long MAX_CHANNEL_BYTES =
            new EventSeats(createLargestLayout(), new LongAdder()).computeChannelBytes();

    private GrowthBounds() {}

    /** Has the most sections, each with a tree. */
    private static EventLayout createLargestLayout() {
        int capacity = Math.ceilDiv(CatalogLimits.MAX_EVENT_CAPACITY, CatalogLimits.MAX_SECTIONS);
        return new EventLayout(Collections.nCopies(CatalogLimits.MAX_SECTIONS, Section.createSeated(capacity, 1)));
    }

    /** Returns 0 for a command that takes only memory which is charged already, and for a malformed one. */
    static long computeMaxBytes(EventTable events, CatalogOperation operation, Command command) {
        if (!operation.canAddRecords()) {
            return 0;
        }
        try {
            if (operation == CatalogOperation.HOLD) {
                return computeHoldBytes(readItemCount(command.readPayload()));
            }
            return switch (CommandCodec.readPayload(command.readPayload())) {
                case Exchange exchange -> computeHoldBytes(exchange.items().size());
                case ImportCarts imported ->
                    imported.carts().stream()
                            .mapToLong(cart -> computeCartBytes(cart.items().size(), LimitCounts.MAX_BYTES_PER_COUNT))
                            .sum();
                case CreateEvent create -> computeEventBytes(create.sections());
                case Block block -> computeBlockBytes(events.findUnverifiedEvent(block.eventId()), block.channel());
                default -> throw new IllegalStateException("operation " + operation + " has no bound on its growth");
            };
        } catch (IllegalArgumentException _) {
            return 0;
        }
    }

    /** Creates no objects, since almost half of all commands are holds. */
    static int readItemCount(ByteReader hold) {
        // The operation, the cart, the owner, the TTL, the channel and notAfterMs precede the items.
        hold.skipBytes(1);
        hold.readVarint();
        hold.readVarint();
        hold.readVarint();
        hold.skipBytes(hold.readByte());
        hold.readVarint();
        return hold.readCount();
    }

    private static long computeHoldBytes(int itemCount) {
        return computeCartBytes(itemCount, BYTES_PER_HELD_EVENT)
                + (long) HoldTable.MAX_BYTES_PER_HOLD * itemCount
                + HeldCharges.BYTES_PER_INDEX;
    }

    private static long computeCartBytes(int itemCount, long bytesPerEvent) {
        return BYTES_PER_CART
                + (long) CellPool.CELL_BYTES * CartCells.countExtensions(itemCount)
                + bytesPerEvent * Math.min(itemCount, CatalogLimits.MAX_CART_EVENTS);
    }

    private static long computeEventBytes(List<Section> sections) {
        return EventTable.BYTES_PER_EVENT + EventSeats.computeMaxBytes(new EventLayout(sections));
    }

    private static long computeBlockBytes(@Nullable Event event, String channel) {
        if (event == null) {
            return MAX_CHANNEL_BYTES;
        }
        EventSeats seats = event.seats;
        if (seats == null) {
            return event.isArchived() ? 0 : MAX_CHANNEL_BYTES;
        }
        try {
            return seats.findPool(channel) == EventSeats.NO_POOL ? seats.computeChannelBytes() : 0;
        } catch (RuntimeException _) {
            // The executing thread is adding a channel.
            return MAX_CHANNEL_BYTES;
        }
    }
}
