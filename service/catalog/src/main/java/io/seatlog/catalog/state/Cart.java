package io.seatlog.catalog.state;

import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogLimits;

/** A reusable, decoded copy of a cart of the {@link CartTable}. */
final class Cart {
    /** How long a cart stays visible after its deadline, and a released one after a hold without {@code notAfterMs}. */
    static final long GRACE_MS = 60_000;

    static final long MAX_VERSION = 0xFFFFFFFFL;

    /** 0 until the cart is stored. */
    int slot;

    long cartId;

    /** Constant. With the ID it is the record's key, since an ID can be reused once its cart is invisible. */
    long createdAtMs;

    /** Constant. Until then, a repetition of the hold must find the cart. */
    long keepUntilMs;

    long owner;
    long version;

    /** Never EXPIRED, which follows from the deadline. */
    CartState state = CartState.HELD;

    /** 0 unless the cart is held. */
    long deadlineMs;

    /**
     * Another command of the owner has used the limit that this held cart took, at a time after its deadline. Set under
     * the owner's key alone.
     */
    boolean isCredited;

    /** See {@link PackedItem}. */
    final long[] items = new long[CatalogLimits.MAX_CART_SEATS];

    int itemCount;

    /** The {@link #countWideCharges} of the cart in {@link #slot}, as it was last loaded or stored. */
    int storedWideChargeCount;

    /** Makes this a new cart without items. */
    void startCart(long newCartId, long newOwner, long nowMs, CartState newState) {
        slot = 0;
        cartId = newCartId;
        createdAtMs = nowMs;
        keepUntilMs = nowMs;
        owner = newOwner;
        version = 1;
        state = newState;
        deadlineMs = 0;
        isCredited = false;
        itemCount = 0;
        storedWideChargeCount = 0;
    }

    void startHold(long newCartId, long newOwner, long nowMs, long newDeadlineMs, long notAfterMs) {
        startCart(newCartId, newOwner, nowMs, CartState.HELD);
        deadlineMs = newDeadlineMs;
        keepUntilMs = notAfterMs != 0 ? notAfterMs + 1 : nowMs + GRACE_MS;
    }

    boolean wasSold() {
        return state == CartState.SOLD || state == CartState.REFUNDED;
    }

    /** Returns the time from which a held or released cart is invisible. {@link CartRetention} covers all carts. */
    long getUnsoldVisibleUntilMs() {
        return state == CartState.RELEASED ? keepUntilMs : Math.max(keepUntilMs, deadlineMs + GRACE_MS);
    }

    CartState getState(long nowMs) {
        return state == CartState.HELD && deadlineMs <= nowMs ? CartState.EXPIRED : state;
    }

    /** Returns whether no earlier item is in the same event. */
    boolean isFirstOfEvent(int index) {
        return findItem(PackedItem.getEventSlot(items[index])) == index;
    }

    /** Returns the index of the first item in an event, or -1. */
    int findItem(int eventSlot) {
        for (int index = 0; index < itemCount; index++) {
            if (PackedItem.getEventSlot(items[index]) == eventSlot) {
                return index;
            }
        }
        return -1;
    }

    /** Returns a bound on the limit groups that this held cart is charged to, or 0 unless it can have several. */
    int countWideCharges() {
        if (itemCount == 1 || state != CartState.HELD || isCredited) {
            return 0;
        }
        long count = items[0] & PackedItem.CHARGED;
        for (int index = 1; index < itemCount; index++) {
            count += items[index]
                    & Math.min(PackedItem.CHARGED, PackedItem.getEventSlot(items[index] ^ items[index - 1]));
        }
        return count == 1 ? 0 : (int) Math.min(count, CatalogLimits.MAX_CART_EVENTS);
    }

    void raiseVersion() {
        version = version == MAX_VERSION ? 1 : version + 1;
    }
}
