package io.seatlog.server.catalog;

import static io.seatlog.mapping.ValueMapper.toMessage;

import com.google.protobuf.UnsafeByteOperations;
import io.seatlog.api.CartInfo;
import io.seatlog.api.EventInfo;
import io.seatlog.api.SectionInfo;
import io.seatlog.api.SectionMapInfo;
import io.seatlog.catalog.CatalogView;
import io.seatlog.catalog.Section;
import io.seatlog.mapping.ValueMapper;

/** Converts what a {@link CatalogView} returns to messages without an age. */
final class ViewMessages {
    private ViewMessages() {}

    static EventInfo convertEvent(CatalogView.EventSummary event) {
        EventInfo.Builder message = EventInfo.newBuilder()
                .setEventId(event.eventId())
                .setState(toMessage(event.state()))
                .setVersion(event.version());
        if (event.opensAtMs() != 0) {
            message.setOpensAtMs(event.opensAtMs());
        }
        if (event.limitGroup() != 0) {
            message.setLimitGroup(event.limitGroup());
        }
        if (event.ticketLimit() != 0) {
            message.setTicketLimit(event.ticketLimit());
        }
        for (CatalogView.SectionSummary section : event.sections()) {
            message.addSections(convertSection(message.getSectionsCount(), section));
        }
        return message.build();
    }

    static SectionMapInfo convertMap(long eventId, int section, CatalogView.SectionMap map) {
        return SectionMapInfo.newBuilder()
                .setEventId(eventId)
                .setSummary(convertSection(section, map.summary()))
                .setStates(UnsafeByteOperations.unsafeWrap(map.states()))
                .build();
    }

    static CartInfo convertCart(long owner, CatalogView.CartSummary cart) {
        CartInfo.Builder message = CartInfo.newBuilder()
                .setCartId(cart.cartId())
                .setOwner(owner)
                .setState(toMessage(cart.state()))
                .setVersion(cart.version())
                .addAllItems(ValueMapper.toMessages(cart.items()))
                .addAllScannedEvents(cart.scannedEvents())
                .addAllEvents(cart.events());
        return (cart.expiresAtMs() == 0 ? message : message.setExpiresAtMs(cart.expiresAtMs())).build();
    }

    private static SectionInfo convertSection(int index, CatalogView.SectionSummary section) {
        Section layout = section.layout();
        SectionInfo.Builder message = SectionInfo.newBuilder()
                .setSection(index)
                .setKind(toMessage(layout.kind()))
                .setCapacity(layout.capacity())
                .addAllRowLengths(layout.rowLengths())
                .setFree(section.freeCount())
                .setHeld(section.heldCount())
                .setSold(section.soldCount())
                .setBlocked(section.blockedCount());
        return (layout.rowLength() == 0 ? message : message.setRowLength(layout.rowLength())).build();
    }
}
