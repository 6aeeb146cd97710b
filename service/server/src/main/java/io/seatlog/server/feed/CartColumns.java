package io.seatlog.server.feed;

import com.google.protobuf.ByteString;
import io.seatlog.api.CartChangeColumns;
import io.seatlog.api.CartInfo;
import io.seatlog.catalog.CartChangeReader;
import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogOperation;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.feed.Change;
import java.util.Arrays;

/** Builds one {@link CartChangeColumns}. */
final class CartColumns {
    private static final int BYTES_PER_CHANGE = 80;
    private static final int BYTES_PER_ITEM = 8;
    private static final int[] STATE_NUMBERS = Arrays.stream(CartState.values())
            .mapToInt(state -> CartInfo.State.valueOf(state.name()).getNumber())
            .toArray();

    private final CartChangeColumns.Builder columns = CartChangeColumns.newBuilder();
    private final ByteWriter requestIds = new ByteWriter(256);
    private final CartChangeReader cart = new CartChangeReader();
    private int channelBytes;

    /** Returns false, and adds nothing, unless {@code change} is a successful command on one cart. */
    boolean addChange(Change change) {
        ByteReader payload = change.readPayload();
        if (!cart.decodeChange(payload, change.readResult())) {
            return false;
        }
        cart.decodeOptions(payload);
        requestIds.writeLong(change.getRequestIdHigh());
        requestIds.writeLong(change.getRequestIdLow());
        columns.addOperationsValue(cart.getOperation().ordinal()
                        - CatalogOperation.HOLD.ordinal()
                        + CartChangeColumns.Operation.HOLD_VALUE)
                .addCartIds(cart.getCartId())
                .addOwners(cart.getOwner())
                .addTimesMs(cart.getTimeMs())
                .addCartStatesValue(STATE_NUMBERS[cart.getState().ordinal()])
                .addVersions(cart.getVersion())
                .addExpiriesMs(cart.getExpiresAtMs())
                .addItemCounts(cart.getItemCount())
                .addFreedItemCounts(cart.getFreedItemCount())
                .addRequestedItemCounts(cart.getRequestedItemCount())
                .addTimestampsMicros(change.getTimestampMicros());
        addOptions();
        int itemCount = cart.getItemCount() + cart.getFreedItemCount() + cart.getRequestedItemCount();
        for (int index = 0; index < itemCount; index++) {
            columns.addItemEvents(cart.getItemEvent(index))
                    .addItemSections(cart.getItemSection(index))
                    .addItemFirstSeats(cart.getItemFirstSeat(index))
                    .addItemSeatCounts(cart.getItemSeatCount(index));
        }
        return true;
    }

    private void addOptions() {
        CatalogOperation operation = cart.getOperation();
        if (operation != CatalogOperation.HOLD) {
            columns.addRequestedVersions(cart.getRequestedVersion()).addEventCounts(cart.getNamedEventCount());
            for (int index = 0; index < cart.getNamedEventCount(); index++) {
                columns.addEvents(cart.getNamedEvent(index));
            }
        }
        switch (operation) {
            case HOLD -> columns.addTtlsMs(cart.getTtlMs()).addNotAfterTimesMs(cart.getNotAfterMs()).addChannels(cart.getChannel());
            case EXTEND -> columns.addTtlsMs(cart.getTtlMs());
            case TRANSFER -> columns.addNewOwners(cart.getNewOwner());
            case EXCHANGE -> columns.addChannels(cart.getChannel());
            case SCAN -> columns.addScannedEvents(cart.getScannedEvent());
            default -> {}
        }
        channelBytes += cart.getChannel().length();
    }

    int getChangeCount() {
        return columns.getCartIdsCount();
    }

    int estimateBytes() {
        return BYTES_PER_CHANGE * getChangeCount() + BYTES_PER_ITEM * (columns.getItemEventsCount() + columns.getEventsCount()) + channelBytes;
    }

    CartChangeColumns buildColumns() {
        return columns.setRequestIds(ByteString.copyFrom(requestIds.getArray(), 0, requestIds.getLength()))
                .build();
    }
}
