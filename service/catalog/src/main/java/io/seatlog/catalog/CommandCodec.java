package io.seatlog.catalog;

import static io.seatlog.catalog.Fields.getConstant;
import static io.seatlog.catalog.Fields.readIds;
import static io.seatlog.catalog.Fields.readInt;
import static io.seatlog.catalog.Fields.readItems;
import static io.seatlog.catalog.Fields.readList;
import static io.seatlog.catalog.Fields.writeIds;
import static io.seatlog.catalog.Fields.writeItems;
import static io.seatlog.catalog.Fields.writeList;

import io.seatlog.catalog.CatalogCommand.ArchiveEvent;
import io.seatlog.catalog.CatalogCommand.Block;
import io.seatlog.catalog.CatalogCommand.CancelEvent;
import io.seatlog.catalog.CatalogCommand.CartCommand;
import io.seatlog.catalog.CatalogCommand.ChannelCommand;
import io.seatlog.catalog.CatalogCommand.CloseEvent;
import io.seatlog.catalog.CatalogCommand.CreateEvent;
import io.seatlog.catalog.CatalogCommand.EventCommand;
import io.seatlog.catalog.CatalogCommand.Exchange;
import io.seatlog.catalog.CatalogCommand.Extend;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.CatalogCommand.ImportCarts;
import io.seatlog.catalog.CatalogCommand.OpenEvent;
import io.seatlog.catalog.CatalogCommand.Purchase;
import io.seatlog.catalog.CatalogCommand.ReadCart;
import io.seatlog.catalog.CatalogCommand.ReadEvent;
import io.seatlog.catalog.CatalogCommand.Refund;
import io.seatlog.catalog.CatalogCommand.Release;
import io.seatlog.catalog.CatalogCommand.RetireLimitGroup;
import io.seatlog.catalog.CatalogCommand.Scan;
import io.seatlog.catalog.CatalogCommand.Transfer;
import io.seatlog.catalog.CatalogCommand.Unblock;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * The payloads of catalog commands: one byte with bit 7 set and the operation's ordinal, then the record's fields as
 * varints. No payload of a numbered seat has that bit. Equal commands have equal bytes.
 */
public final class CommandCodec {
    static final int CATALOG_FLAG = 0x80;

    /** An optional last byte of an exchange or an import. Cluster version 1 has none. */
    private static final int LAST_FLAG = 1;

    private static final CatalogOperation[] OPERATIONS = CatalogOperation.values();

    private CommandCodec() {}

    /** Returns whether {@code command} belongs to the catalog rather than to the numbered seats. */
    public static boolean isCatalogCommand(Command command) {
        return isCatalogCommand(command.readPayload());
    }

    /** Does not advance {@code payload}. */
    public static boolean isCatalogCommand(ByteReader payload) {
        return payload.peekByte() >= CATALOG_FLAG;
    }

    /** Does not advance {@code payload}. */
    public static boolean isRead(ByteReader payload) {
        CatalogOperation operation = findOperation(payload);
        return operation != null && operation.isRead();
    }

    /** Decodes only the first byte. Returns null for a command on numbered seats, or an unknown operation. */
    public static @Nullable CatalogOperation findOperation(Command command) {
        return findOperation(command.readPayload());
    }

    /** Does not advance {@code payload}. */
    public static @Nullable CatalogOperation findOperation(ByteReader payload) {
        int ordinal = payload.peekByte() - CATALOG_FLAG;
        return ordinal >= 0 && ordinal < OPERATIONS.length ? OPERATIONS[ordinal] : null;
    }

    /** Decodes only the ID of the cart, event or limit group. An import has none. */
    public static long readSubjectId(Command command) {
        ByteReader payload = command.readPayload();
        payload.skipBytes(1);
        return payload.readVarint();
    }

    /** Replaces the content of {@code payload}. The keys come from {@link CatalogKeys}. */
    public static void writePayload(ByteWriter payload, CatalogCommand command) {
        payload.truncate(0);
        payload.writeByte(CATALOG_FLAG | command.getOperation().ordinal());
        switch (command) {
            case CartCommand cartCommand -> writeCartCommand(payload, cartCommand);
            case EventCommand eventCommand -> writeEventCommand(payload, eventCommand);
            case RetireLimitGroup retire -> payload.writeVarint(retire.limitGroup());
            case ImportCarts importCarts -> {
                writeList(payload, importCarts.carts(), CommandCodec::writeSoldCart);
                writeLastFlag(payload, importCarts.areTransferred());
            }
        }
    }

    private static void writeCartCommand(ByteWriter payload, CartCommand command) {
        payload.writeVarint(command.cartId());
        payload.writeVarint(command.owner());
        if (!(command instanceof Hold)) {
            writeIds(payload, command.events());
        }
        if (!(command instanceof Hold || command instanceof ReadCart)) {
            payload.writeVarint(command.version());
        }
        switch (command) {
            case Hold hold -> {
                payload.writeVarint(hold.ttlMs());
                writeChannel(payload, hold.channel());
                payload.writeVarint(hold.notAfterMs());
                writeItems(payload, hold.items());
            }
            case Extend extend -> payload.writeVarint(extend.ttlMs());
            case Transfer transfer -> payload.writeVarint(transfer.newOwner());
            case Exchange exchange -> {
                writeChannel(payload, exchange.channel());
                writeItems(payload, exchange.items());
                writeLastFlag(payload, exchange.keepsSeatCount());
            }
            case Scan scan -> payload.writeVarint(scan.event());
            case Release _, Purchase _, Refund _, ReadCart _ -> {}
        }
    }

    private static void writeEventCommand(ByteWriter payload, EventCommand command) {
        payload.writeVarint(command.eventId());
        if (!(command instanceof CreateEvent || command instanceof ReadEvent)) {
            payload.writeVarint(command.version());
        }
        switch (command) {
            case CreateEvent create -> {
                payload.writeByte(create.state().ordinal());
                payload.writeVarint(create.opensAtMs());
                payload.writeVarint(create.limitGroup());
                payload.writeVarint(create.ticketLimit());
                payload.writeVarint(create.maxCarts());
                writeList(payload, create.sections(), CommandCodec::writeSection);
            }
            case OpenEvent open -> payload.writeVarint(open.opensAtMs());
            case ChannelCommand change -> {
                writeChannel(payload, change.channel());
                writeItems(payload, change.items());
            }
            case CloseEvent _, CancelEvent _, ArchiveEvent _, ReadEvent _ -> {}
        }
    }

    private static void writeSection(ByteWriter payload, Section section) {
        payload.writeVarint(2L * section.capacity() + section.kind().ordinal());
        payload.writeVarint(section.rowLength());
        writeList(payload, section.rowLengths(), (output, length) -> output.writeVarint(length));
    }

    private static void writeSoldCart(ByteWriter payload, SoldCart cart) {
        payload.writeVarint(cart.cartId());
        payload.writeVarint(cart.owner());
        writeItems(payload, cart.items());
    }

    private static void writeChannel(ByteWriter payload, String channel) {
        payload.writeByte(channel.length());
        for (int index = 0; index < channel.length(); index++) {
            payload.writeByte(channel.charAt(index));
        }
    }

    /**
     * Reads a whole payload.
     *
     * @throws IllegalArgumentException if it is malformed, or a field is out of range
     */
    public static CatalogCommand readPayload(ByteReader payload) {
        CatalogOperation operation = readOperation(payload);
        CatalogCommand command = operation == CatalogOperation.IMPORT_CARTS
                ? new ImportCarts(readList(payload, CommandCodec::readSoldCart), readLastFlag("transferred", payload))
                : readFields(operation, payload.readVarint(), payload);
        Fields.checkEnd(payload);
        return command;
    }

    /** Reads the first byte of a payload. */
    public static CatalogOperation readOperation(ByteReader payload) {
        return getConstant(OPERATIONS, payload.readByte() - CATALOG_FLAG, "operation");
    }

    private static CatalogCommand readFields(CatalogOperation operation, long id, ByteReader input) {
        return switch (operation) {
            case CREATE_EVENT -> readCreateEvent(id, input);
            case OPEN_EVENT -> new OpenEvent(id, input.readVarint(), input.readVarint());
            case CLOSE_EVENT -> new CloseEvent(id, input.readVarint());
            case CANCEL_EVENT -> new CancelEvent(id, input.readVarint());
            case ARCHIVE_EVENT -> new ArchiveEvent(id, input.readVarint());
            case READ_EVENT -> new ReadEvent(id);
            case BLOCK -> new Block(id, input.readVarint(), readChannel(input), readItems(input));
            case UNBLOCK -> new Unblock(id, input.readVarint(), readChannel(input), readItems(input));
            case RETIRE_LIMIT_GROUP -> new RetireLimitGroup(id);
            case HOLD ->
                new Hold(
                        id,
                        input.readVarint(),
                        input.readVarint(),
                        readChannel(input),
                        input.readVarint(),
                        readItems(input));
            case READ_CART -> new ReadCart(id, input.readVarint(), readIds(input));
            default -> readCartChange(operation, id, input);
        };
    }

    private static CartCommand readCartChange(CatalogOperation operation, long cartId, ByteReader input) {
        long owner = input.readVarint();
        var events = readIds(input);
        long version = input.readVarint();
        return switch (operation) {
            case EXTEND -> new Extend(cartId, owner, events, version, input.readVarint());
            case RELEASE -> new Release(cartId, owner, events, version);
            case PURCHASE -> new Purchase(cartId, owner, events, version);
            case REFUND -> new Refund(cartId, owner, events, version);
            case TRANSFER -> new Transfer(cartId, owner, events, version, input.readVarint());
            case EXCHANGE ->
                new Exchange(
                        cartId,
                        owner,
                        events,
                        version,
                        readChannel(input),
                        readItems(input),
                        readLastFlag("keepsSeatCount", input));
            case SCAN -> new Scan(cartId, owner, events, version, input.readVarint());
            default -> throw new IllegalStateException("operation " + operation + " changes no cart");
        };
    }

    private static void writeLastFlag(ByteWriter payload, boolean isSet) {
        if (isSet) {
            payload.writeByte(LAST_FLAG);
        }
    }

    private static boolean readLastFlag(String field, ByteReader input) {
        if (input.getRemaining() == 0) {
            return false;
        }
        Checks.checkRange(field, input.readByte(), LAST_FLAG, LAST_FLAG);
        return true;
    }

    private static CreateEvent readCreateEvent(long eventId, ByteReader input) {
        return new CreateEvent(
                eventId,
                getConstant(EventState.values(), input.readByte(), "state"),
                input.readVarint(),
                input.readVarint(),
                readInt(input),
                readInt(input),
                readList(input, CommandCodec::readSection));
    }

    private static Section readSection(ByteReader input) {
        int header = readInt(input);
        SectionKind kind = (header & 1) == 0 ? SectionKind.SEATED : SectionKind.GENERAL;
        return new Section(kind, header >>> 1, readInt(input), readList(input, Fields::readInt));
    }

    private static SoldCart readSoldCart(ByteReader input) {
        return new SoldCart(input.readVarint(), input.readVarint(), readItems(input));
    }

    static String readChannel(ByteReader input) {
        int length = input.readByte();
        return length == 0 ? "" : new String(input.readBytes(length), StandardCharsets.US_ASCII);
    }
}
