package io.seatlog.server.feed;

import com.google.protobuf.ByteString;
import io.seatlog.api.CartChangeColumns;
import io.seatlog.api.CartInfo;
import io.seatlog.catalog.CartChangeReader;
import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogOperation;
import io.seatlog.command.ByteWriter;
import io.seatlog.feed.Change;
import java.util.Arrays;

/** Builds one {@link CartChangeColumns}. */
final class CartColumns {
    private static final int BYTES_PER_CHANGE = 56;
    private static final int BYTES_PER_ITEM = 8;
    private static final int[] STATE_NUMBERS = Arrays.stream(CartState.values())
            .mapToInt(state -> CartInfo.State.valueOf(state.name()).getNumber())
            .toArray();

    private final CartChangeColumns.Builder columns = CartChangeColumns.newBuilder();
    private final ByteWriter requestIds = new ByteWriter(256);
    private final CartChangeReader cart = new CartChangeReader();

    /** Returns false, and adds nothing, unless {@code change} is a successful command on one cart. */
    boolean addChange(Change change) {
        if (!cart.decodeChange(change.readPayload(), change.readResult())) {
            return false;
        }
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
                .addFreedItemCounts(cart.getFreedItemCount());
        if (cart.getNewOwner() != 0) {
            columns.addNewOwners(cart.getNewOwner());
        }
        for (int index = 0; index < cart.getItemCount() + cart.getFreedItemCount(); index++) {
            columns.addItemEvents(cart.getItemEvent(index))
                    .addItemSections(cart.getItemSection(index))
                    .addItemFirstSeats(cart.getItemFirstSeat(index))
                    .addItemSeatCounts(cart.getItemSeatCount(index));
        }
        return true;
    }

    int getChangeCount() {
        return columns.getCartIdsCount();
    }

    int estimateBytes() {
        return BYTES_PER_CHANGE * getChangeCount() + BYTES_PER_ITEM * columns.getItemEventsCount();
    }

    CartChangeColumns buildColumns() {
        return columns.setRequestIds(ByteString.copyFrom(requestIds.getArray(), 0, requestIds.getLength()))
                .build();
    }
}
