package io.seatlog.server.feed;

import io.seatlog.catalog.CartChangeReader;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogOperation;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.catalog.ImportScanner;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.ResultCodec;
import io.seatlog.command.ByteReader;
import io.seatlog.command.Command;
import io.seatlog.feed.Change;
import io.seatlog.feed.ChangeSchema;
import io.seatlog.seats.SeatOperation;
import io.seatlog.seats.SeatPayload;
import io.seatlog.seats.SeatResult;
import java.util.function.LongConsumer;

/** Describes the commands on numbered seats, events and carts to the feed. The terms are part of the index's format. */
public final class InventorySchema implements ChangeSchema {
    private final SeatPayload seatPayload = new SeatPayload();
    private final CartChangeReader cart = new CartChangeReader();

    /** A numbered seat is its own term. Terms may collide, since every match is verified. */
    static long getEventTerm(long event) {
        return event * 0xD6E8FEB86659FD93L;
    }

    /** Also of the event's archiving, except in the indexes of release 0.5.0. */
    static long getCreationTerm(long event) {
        return getEventTerm(event) + 1;
    }

    /** Of a block or an unblock, which can name millions of seats. The indexes of release 0.5.0 lack it. */
    static long getChannelTerm(long event) {
        return getEventTerm(event) + 2;
    }

    static long getSeatTerm(long event, int section, int seat) {
        return getEventTerm(event) + ((section + 1L) << 20) + seat;
    }

    @Override
    public Kind classifyCommand(Command command, ByteReader result) {
        if (CommandCodec.isCatalogCommand(command)) {
            if (CommandCodec.isRead(command)) {
                return Kind.IGNORED;
            }
            return ResultCodec.isSuccess(result.readByte()) ? Kind.SUCCESSFUL : Kind.FAILED;
        }
        if (SeatResult.isSuccessfulChange(result)) {
            return Kind.SUCCESSFUL;
        }
        if (!seatPayload.decode(command.readPayload()) || seatPayload.getOperation() == SeatOperation.READ) {
            return Kind.IGNORED;
        }
        return Kind.FAILED;
    }

    @Override
    public boolean areKeysNeeded(Command command) {
        return !CommandCodec.isCatalogCommand(command);
    }

    @Override
    public void listIndexTerms(Change change, LongConsumer terms) {
        if (cart.decodeChange(change.readPayload(), change.readResult())) {
            cart.listEvents(event -> terms.accept(getEventTerm(event)));
            for (int index = 0; index < cart.getItemCount() + cart.getFreedItemCount(); index++) {
                listSeatTerms(
                        cart.getItemEvent(index),
                        cart.getItemSection(index),
                        cart.getItemFirstSeat(index),
                        cart.getItemSeatCount(index),
                        terms);
            }
            return;
        }
        if (CommandCodec.findOperation(change) == CatalogOperation.IMPORT_CARTS) {
            ImportScanner.scanItems(
                    change.readPayload(), change.readResult(), (event, section, firstSeat, seatCount, isImported) -> {
                        terms.accept(getEventTerm(event));
                        listSeatTerms(event, section, firstSeat, isImported ? seatCount : 0, terms);
                    });
            return;
        }
        CatalogRecord record = CatalogRecord.decodeChange(change);
        for (long event : record.listEvents()) {
            terms.accept(getEventTerm(event));
        }
        switch (record.command()) {
            case CatalogCommand.CreateEvent create -> terms.accept(getCreationTerm(create.eventId()));
            case CatalogCommand.ArchiveEvent archive -> terms.accept(getCreationTerm(archive.eventId()));
            case CatalogCommand.ChannelCommand block -> terms.accept(getChannelTerm(block.eventId()));
            default -> {}
        }
    }

    private static void listSeatTerms(long event, int section, int firstSeat, int seatCount, LongConsumer terms) {
        for (int index = 0; firstSeat != Item.NO_SEAT && index < seatCount; index++) {
            terms.accept(getSeatTerm(event, section, firstSeat + index));
        }
    }
}
