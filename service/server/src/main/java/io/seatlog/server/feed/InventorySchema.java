package io.seatlog.server.feed;

import io.seatlog.catalog.CartChangeReader;
import io.seatlog.catalog.CartPacker;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogOperation;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.catalog.ImportScanner;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.ResultCodec;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.feed.ChangePacker;
import io.seatlog.feed.ChangeSchema;
import io.seatlog.feed.IndexTerms;
import io.seatlog.seats.SeatOperation;
import io.seatlog.seats.SeatPayload;
import io.seatlog.seats.SeatResult;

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
    public Kind classifyCommand(ByteReader payload, ByteReader result) {
        if (CommandCodec.isCatalogCommand(payload)) {
            if (CommandCodec.isRead(payload)) {
                return Kind.IGNORED;
            }
            return ResultCodec.isSuccess(result.readByte()) ? Kind.SUCCESSFUL_WITHOUT_KEYS : Kind.FAILED;
        }
        if (SeatResult.isSuccessfulChange(result)) {
            return Kind.SUCCESSFUL;
        }
        if (!seatPayload.decode(payload) || seatPayload.getOperation() == SeatOperation.READ) {
            return Kind.IGNORED;
        }
        return Kind.FAILED;
    }

    @Override
    public void listIndexTerms(ByteReader payload, ByteReader result, IndexTerms terms) {
        CatalogOperation operation = CommandCodec.findOperation(payload);
        if (operation == CatalogOperation.IMPORT_CARTS) {
            ImportScanner.scanItems(payload, result, (event, section, firstSeat, seatCount, isImported) -> {
                terms.addTerm(getEventTerm(event));
                listSeatTerms(event, section, firstSeat, isImported ? seatCount : 0, terms);
            });
        } else if (CartChangeReader.changesCart(payload)) {
            var _ = cart.decodeChange(payload, result);
            cart.listEvents(event -> terms.addTerm(getEventTerm(event)));
            for (int index = 0; index < cart.getItemCount() + cart.getFreedItemCount(); index++) {
                listSeatTerms(
                        cart.getItemEvent(index),
                        cart.getItemSection(index),
                        cart.getItemFirstSeat(index),
                        cart.getItemSeatCount(index),
                        terms);
            }
        } else if (CommandCodec.readPayload(payload) instanceof CatalogCommand.EventCommand command) {
            terms.addTerm(getEventTerm(command.eventId()));
            switch (command) {
                case CatalogCommand.CreateEvent _, CatalogCommand.ArchiveEvent _ ->
                    terms.addTerm(getCreationTerm(command.eventId()));
                case CatalogCommand.ChannelCommand _ -> terms.addTerm(getChannelTerm(command.eventId()));
                default -> {}
            }
        }
    }

    private static void listSeatTerms(long event, int section, int firstSeat, int seatCount, IndexTerms terms) {
        // General admission has no seats. A branch would be unpredictable.
        terms.addTerms(getSeatTerm(event, section, firstSeat), seatCount * Integer.signum(firstSeat - Item.NO_SEAT));
    }

    @Override
    public ChangePacker createPacker(IndexTerms terms) {
        // A packed change names exactly the events of its items.
        var packer = new CartPacker((event, section, firstSeat, seatCount) -> {
            terms.addTerm(getEventTerm(event));
            listSeatTerms(event, section, firstSeat, seatCount, terms);
        });
        return new ChangePacker() {
            @Override
            public boolean packChange(ByteReader payload, ByteReader result, ByteWriter output) {
                return packer.packChange(payload, result, output);
            }

            @Override
            public void unpackChange(ByteReader input, ByteWriter payload, ByteWriter result) {
                packer.unpackChange(input, payload, result);
            }
        };
    }
}
