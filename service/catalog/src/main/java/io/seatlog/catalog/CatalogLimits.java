package io.seatlog.catalog;

/** The bounds on the fields of catalog commands. */
public final class CatalogLimits {
    public static final int MAX_CART_SEATS = 256;
    public static final int MAX_CART_EVENTS = 64;
    public static final int MAX_SECTIONS = 4_096;
    public static final int MAX_SECTION_CAPACITY = 1_000_000;
    public static final int MAX_EVENT_CAPACITY = 10_000_000;

    /** The elements of all {@code rowLengths} of one event. */
    public static final int MAX_LISTED_ROWS = 16_384;

    public static final int MAX_TICKET_LIMIT = 100_000;
    public static final int MAX_CARTS_PER_EVENT = 20_000_000;
    public static final int MAX_BLOCK_ITEMS = 1_024;
    public static final int MAX_CHANNELS_PER_EVENT = 63;
    public static final int MAX_CHANNEL_LENGTH = 32;
    public static final int MAX_IMPORT_CARTS = 256;

    /** The items of all carts of one import command. */
    public static final int MAX_IMPORT_ITEMS = 1_024;

    public static final long MAX_TTL_MS = 366L * 24 * 3_600_000;

    /** The earliest opening time of a new command, in the year 2001. A lower value is probably in seconds. */
    public static final long MIN_OPENING_TIME_MS = 1_000_000_000_000L;

    /** The latest Unix time in a command, in the year 2248. */
    public static final long MAX_TIME_MS = (1L << 43) - 1;

    /** How far a hold's {@code notAfterMs} may be ahead of the time at which it executes. */
    public static final long MAX_NOT_AFTER_LEAD_MS = 300_000;

    private CatalogLimits() {}
}
