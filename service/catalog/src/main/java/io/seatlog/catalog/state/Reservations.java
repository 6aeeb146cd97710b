package io.seatlog.catalog.state;

/** The catalog's capacity and the part that its events reserve, in seats, under the catalog's key. */
final class Reservations {
    private static final int CAPACITY = 0;
    private static final int RESERVED = 1;

    /** With parity bits. */
    private final long[] totals = new long[2];

    long getCapacity() {
        return Parity.getLong(totals, CAPACITY);
    }

    void setCapacity(long seatCount) {
        Parity.setLong(totals, CAPACITY, seatCount);
    }

    long getReservedSeats() {
        return Parity.getLong(totals, RESERVED);
    }

    void addReservedSeats(long difference) {
        Parity.addLong(totals, RESERVED, difference);
    }

    void restoreReservations(EventTable events) {
        Parity.setLong(totals, RESERVED, 0);
        for (Event event : events.listEvents()) {
            addReservedSeats(event.isArchived() ? 0 : computeReservation(event));
        }
    }

    static long getDefaultMaxCarts(int capacity) {
        return 2L * capacity + 1_000;
    }

    /** Each two carts beyond the default take as much capacity as a seat. */
    static long computeReservation(int capacity, long maxCarts) {
        return capacity + Math.max(0, maxCarts - getDefaultMaxCarts(capacity)) / 2;
    }

    static long computeReservation(Event event) {
        return computeReservation(event.getSeats().layout.getCapacity(), event.getMaxCarts());
    }
}
