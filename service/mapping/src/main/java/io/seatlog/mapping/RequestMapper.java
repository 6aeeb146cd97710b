package io.seatlog.mapping;

import static io.seatlog.mapping.ValueMapper.convertElements;
import static io.seatlog.mapping.ValueMapper.toItems;
import static io.seatlog.mapping.ValueMapper.toMessages;

import io.seatlog.api.CatalogRequest;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.ArchiveEvent;
import io.seatlog.catalog.CatalogCommand.Block;
import io.seatlog.catalog.CatalogCommand.CancelEvent;
import io.seatlog.catalog.CatalogCommand.CloseEvent;
import io.seatlog.catalog.CatalogCommand.CreateEvent;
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
import io.seatlog.catalog.EventState;
import io.seatlog.catalog.IdList;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.SoldCart;
import java.util.List;

/** Converts between a {@link CatalogRequest}, without its request ID, and a {@link CatalogCommand}. */
public final class RequestMapper {
    private RequestMapper() {}

    /** @throws IllegalArgumentException with a message that starts with the field's name in camel case */
    public static CatalogCommand toCommand(CatalogRequest request) {
        return switch (request.getCommandCase()) {
            case HOLD -> {
                var fields = request.getHold();
                yield new Hold(
                        fields.getCartId(),
                        fields.getOwner(),
                        fields.getTtlMs(),
                        fields.getChannel(),
                        fields.getNotAfterMs(),
                        toItems(fields.getItemsList()));
            }
            case EXTEND -> {
                var fields = request.getExtend();
                yield new Extend(
                        fields.getCartId(),
                        fields.getOwner(),
                        fields.getEventsList(),
                        fields.getVersion(),
                        fields.getTtlMs());
            }
            case RELEASE -> {
                var fields = request.getRelease();
                yield new Release(fields.getCartId(), fields.getOwner(), fields.getEventsList(), fields.getVersion());
            }
            case PURCHASE -> {
                var fields = request.getPurchase();
                yield new Purchase(fields.getCartId(), fields.getOwner(), fields.getEventsList(), fields.getVersion());
            }
            case REFUND -> {
                var fields = request.getRefund();
                yield new Refund(fields.getCartId(), fields.getOwner(), fields.getEventsList(), fields.getVersion());
            }
            case TRANSFER -> {
                var fields = request.getTransfer();
                yield new Transfer(
                        fields.getCartId(),
                        fields.getOwner(),
                        fields.getEventsList(),
                        fields.getVersion(),
                        fields.getNewOwner());
            }
            case EXCHANGE -> {
                var fields = request.getExchange();
                yield new Exchange(
                        fields.getCartId(),
                        fields.getOwner(),
                        fields.getEventsList(),
                        fields.getVersion(),
                        fields.getChannel(),
                        toItems(fields.getItemsList()),
                        fields.getKeepsSeatCount());
            }
            case SCAN -> {
                var fields = request.getScan();
                yield new Scan(
                        fields.getCartId(),
                        fields.getOwner(),
                        fields.getEventsList(),
                        fields.getVersion(),
                        fields.getEvent());
            }
            case READ_CART -> {
                var fields = request.getReadCart();
                yield new ReadCart(fields.getCartId(), fields.getOwner(), fields.getEventsList());
            }
            case IMPORT_CARTS -> {
                var fields = request.getImportCarts();
                yield new ImportCarts(
                        convertElements("carts", fields.getCartsList(), RequestMapper::toSoldCart),
                        fields.getTransferred());
            }
            case CREATE_EVENT -> {
                var fields = request.getCreateEvent();
                yield new CreateEvent(
                        fields.getEventId(),
                        toEventState(fields),
                        fields.getOpensAtMs(),
                        fields.getLimitGroup(),
                        fields.getTicketLimit(),
                        fields.getMaxCarts(),
                        convertElements("sections", fields.getSectionsList(), ValueMapper::toSection));
            }
            case OPEN_EVENT -> {
                var fields = request.getOpenEvent();
                yield new OpenEvent(fields.getEventId(), fields.getVersion(), fields.getOpensAtMs());
            }
            case CLOSE_EVENT -> {
                var fields = request.getCloseEvent();
                yield new CloseEvent(fields.getEventId(), fields.getVersion());
            }
            case CANCEL_EVENT -> {
                var fields = request.getCancelEvent();
                yield new CancelEvent(fields.getEventId(), fields.getVersion());
            }
            case ARCHIVE_EVENT -> {
                var fields = request.getArchiveEvent();
                yield new ArchiveEvent(fields.getEventId(), fields.getVersion());
            }
            case READ_EVENT -> {
                var fields = request.getReadEvent();
                yield new ReadEvent(fields.getEventId());
            }
            case BLOCK -> {
                var fields = request.getBlock();
                yield new Block(fields.getEventId(), fields.getVersion(), fields.getChannel(), toChannelItems(fields));
            }
            case UNBLOCK -> {
                var fields = request.getUnblock();
                yield new Unblock(
                        fields.getEventId(), fields.getVersion(), fields.getChannel(), toChannelItems(fields));
            }
            case RETIRE_LIMIT_GROUP -> {
                var fields = request.getRetireLimitGroup();
                yield new RetireLimitGroup(fields.getLimitGroup());
            }
            case COMMAND_NOT_SET ->
                throw new IllegalArgumentException(
                        "command is missing or unknown; expected one that this replica knows");
        };
    }

    public static CatalogRequest toRequest(CatalogCommand command) {
        CatalogRequest.Builder request = CatalogRequest.newBuilder();
        switch (command) {
            case Hold fields -> {
                var hold = CatalogRequest.Hold.newBuilder()
                        .setCartId(fields.cartId())
                        .setOwner(fields.owner())
                        .setTtlMs(fields.ttlMs())
                        .setChannel(fields.channel())
                        .setNotAfterMs(fields.notAfterMs());
                for (int index = 0; index < fields.items().size(); index++) {
                    hold.addItems(ValueMapper.toMessage(fields.items().get(index)));
                }
                request.setHold(hold);
            }
            case Extend fields ->
                request.setExtend(CatalogRequest.Extend.newBuilder()
                        .setCartId(fields.cartId())
                        .setOwner(fields.owner())
                        .addAllEvents(fields.events())
                        .setVersion(fields.version())
                        .setTtlMs(fields.ttlMs()));
            case Release fields -> request.setRelease(buildChangeCart(fields));
            case Purchase fields -> request.setPurchase(buildChangeCart(fields));
            case Refund fields -> request.setRefund(buildChangeCart(fields));
            case Transfer fields ->
                request.setTransfer(CatalogRequest.Transfer.newBuilder()
                        .setCartId(fields.cartId())
                        .setOwner(fields.owner())
                        .addAllEvents(fields.events())
                        .setVersion(fields.version())
                        .setNewOwner(fields.newOwner()));
            case Exchange fields -> {
                var exchange = CatalogRequest.Exchange.newBuilder()
                        .setCartId(fields.cartId())
                        .setOwner(fields.owner())
                        .addAllEvents(fields.events())
                        .setVersion(fields.version())
                        .setChannel(fields.channel())
                        .addAllItems(toMessages(fields.items()));
                request.setExchange(fields.keepsSeatCount() ? exchange.setKeepsSeatCount(true) : exchange);
            }
            case Scan fields ->
                request.setScan(CatalogRequest.Scan.newBuilder()
                        .setCartId(fields.cartId())
                        .setOwner(fields.owner())
                        .addAllEvents(fields.events())
                        .setVersion(fields.version())
                        .setEvent(fields.event()));
            case ReadCart fields ->
                request.setReadCart(CatalogRequest.ReadCart.newBuilder()
                        .setCartId(fields.cartId())
                        .setOwner(fields.owner())
                        .addAllEvents(fields.events()));
            case ImportCarts fields -> {
                var carts = CatalogRequest.ImportCarts.newBuilder()
                        .addAllCarts(convertElements("carts", fields.carts(), RequestMapper::toCartMessage));
                request.setImportCarts(fields.areTransferred() ? carts.setTransferred(true) : carts);
            }
            case CreateEvent fields ->
                request.setCreateEvent(CatalogRequest.CreateEvent.newBuilder()
                        .setEventId(fields.eventId())
                        .setState(ValueMapper.toMessage(fields.state()))
                        .setOpensAtMs(fields.opensAtMs())
                        .setLimitGroup(fields.limitGroup())
                        .setTicketLimit(fields.ticketLimit())
                        .setMaxCarts(fields.maxCarts())
                        .addAllSections(convertElements("sections", fields.sections(), ValueMapper::toMessage)));
            case OpenEvent fields ->
                request.setOpenEvent(CatalogRequest.OpenEvent.newBuilder()
                        .setEventId(fields.eventId())
                        .setVersion(fields.version())
                        .setOpensAtMs(fields.opensAtMs()));
            case CloseEvent fields -> request.setCloseEvent(buildChangeEvent(fields));
            case CancelEvent fields -> request.setCancelEvent(buildChangeEvent(fields));
            case ArchiveEvent fields -> request.setArchiveEvent(buildChangeEvent(fields));
            case ReadEvent fields ->
                request.setReadEvent(CatalogRequest.ReadEvent.newBuilder().setEventId(fields.eventId()));
            case Block fields -> request.setBlock(buildChangeChannel(fields));
            case Unblock fields -> request.setUnblock(buildChangeChannel(fields));
            case RetireLimitGroup fields ->
                request.setRetireLimitGroup(
                        CatalogRequest.RetireLimitGroup.newBuilder().setLimitGroup(fields.limitGroup()));
        }
        return request.build();
    }

    private static EventState toEventState(CatalogRequest.CreateEvent fields) {
        return switch (fields.getState()) {
            case STATE_UNSPECIFIED, UNRECOGNIZED ->
                throw ValueMapper.createEnumError("state", fields.getStateValue(), "OPEN or CLOSED");
            default -> EventState.valueOf(fields.getState().name());
        };
    }

    private static List<Item> toChannelItems(CatalogRequest.ChangeChannel fields) {
        return convertElements(
                "items",
                fields.getItemsList(),
                item -> ValueMapper.toItem(item, item.getEvent() == 0 ? fields.getEventId() : item.getEvent()));
    }

    private static SoldCart toSoldCart(CatalogRequest.SoldCart cart) {
        return new SoldCart(cart.getCartId(), cart.getOwner(), toItems(cart.getItemsList()));
    }

    private static CatalogRequest.SoldCart toCartMessage(SoldCart cart) {
        return CatalogRequest.SoldCart.newBuilder()
                .setCartId(cart.cartId())
                .setOwner(cart.owner())
                .addAllItems(toMessages(cart.items()))
                .build();
    }

    private static CatalogRequest.ChangeCart.Builder buildChangeCart(CatalogCommand.CartCommand fields) {
        var change = CatalogRequest.ChangeCart.newBuilder()
                .setCartId(fields.cartId())
                .setOwner(fields.owner())
                .setVersion(fields.version());
        IdList events = IdList.copyOf(fields.events());
        for (int index = 0; index < events.size(); index++) {
            change.addEvents(events.getLong(index));
        }
        return change;
    }

    private static CatalogRequest.ChangeEvent.Builder buildChangeEvent(CatalogCommand.EventCommand fields) {
        return CatalogRequest.ChangeEvent.newBuilder()
                .setEventId(fields.eventId())
                .setVersion(fields.version());
    }

    private static CatalogRequest.ChangeChannel.Builder buildChangeChannel(CatalogCommand.ChannelCommand fields) {
        return CatalogRequest.ChangeChannel.newBuilder()
                .setEventId(fields.eventId())
                .setVersion(fields.version())
                .setChannel(fields.channel())
                .addAllItems(toMessages(fields.items()));
    }
}
