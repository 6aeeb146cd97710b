package io.seatlog.catalog;

/** What a catalog command does. Payloads store the ordinal, so only append constants. */
public enum CatalogOperation {
    CREATE_EVENT,
    OPEN_EVENT,
    CLOSE_EVENT,
    CANCEL_EVENT,
    ARCHIVE_EVENT,
    READ_EVENT,
    BLOCK,
    UNBLOCK,
    RETIRE_LIMIT_GROUP,
    HOLD,
    EXTEND,
    RELEASE,
    PURCHASE,
    REFUND,
    TRANSFER,
    EXCHANGE,
    SCAN,
    READ_CART,
    IMPORT_CARTS;

    /** Returns whether a successful command changes no event and no cart. */
    public boolean isRead() {
        return this == READ_EVENT || this == READ_CART;
    }

    /** Returns whether a successful command can make the catalog take more memory. */
    public boolean canAddRecords() {
        return this == HOLD || this == EXCHANGE || this == IMPORT_CARTS || this == CREATE_EVENT || this == BLOCK;
    }
}
