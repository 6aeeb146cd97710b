package io.seatlog.catalog;

/** The status of an executed catalog command. Results store the ordinal, so only append constants. */
public enum CatalogStatus {
    OK,
    /** The payload is malformed, or the keys are not those of the payload. */
    INVALID,
    /** An item's seats are taken or belong to another channel, or the section has no such run or quantity left. */
    SEAT_UNAVAILABLE,
    /** An extension, release or purchase of a cart that is expired, released or unknown. */
    NOT_HELD,
    /** A purchase, extension, release or import of a cart that is sold. */
    ALREADY_PURCHASED,
    /** A refund, transfer or scan of a cart that was not sold. */
    NOT_PURCHASED,
    ALREADY_REFUNDED,
    /** The event was already scanned for this cart, or all the cart's remaining events were. */
    ALREADY_SCANNED,
    /** An allocation in an event that is not open, or any command but a release, refund or exchange in a cancelled event. */
    NOT_ON_SALE,
    LIMIT_EXCEEDED,
    VERSION_MISMATCH,
    /** The cart has another owner. */
    NOT_OWNER,
    /** {@code events} omits one of the cart's events, or a scan names an event in which the cart has no item. */
    EVENTS_MISMATCH,
    CART_EXISTS,
    /** A read or an exchange of an unknown cart. */
    CART_NOT_FOUND,
    /** An exchange would exceed a cart's seats or events, together with its scanned and archived items. */
    CART_TOO_LARGE,
    /** The event retains {@code maxCarts} carts already. */
    TOO_MANY_CARTS,
    /** A hold executed after its {@code notAfterMs}. */
    NOT_AFTER_PASSED,
    /** A hold's {@code notAfterMs} is more than {@link CatalogLimits#MAX_NOT_AFTER_LEAD_MS} ahead. */
    NOT_AFTER_TOO_FAR,
    EVENT_EXISTS,
    EVENT_NOT_FOUND,
    /** A change of a cancelled event, other than archiving it. */
    EVENT_CANCELLED,
    EVENT_ARCHIVED,
    SECTION_NOT_FOUND,
    /** An item names seats beyond its section's capacity, or {@code firstSeat} in general admission. */
    SEAT_NOT_FOUND,
    /** An unblock of seats that are not blocked for the channel, or of more general admission than is. */
    NOT_BLOCKED,
    TOO_MANY_CHANNELS,
    /** The event does not fit the catalog's capacity. */
    CATALOG_FULL,
    /** The limit group has another {@code ticketLimit}. */
    LIMIT_MISMATCH,
    LIMIT_GROUP_NOT_FOUND,
    /** The limit group has an event that is not archived. */
    LIMIT_GROUP_IN_USE,
    LIMIT_GROUP_RETIRED,
    /** An exchange with {@code keepsSeatCount} would leave a sold cart with fewer seats. */
    REFUND_DENIED
}
