package io.seatlog.catalog;

/** The work that one stale read may still do. A unit takes about 150 ns: an item of a cart, or up to eight expired holds. */
public final class ReadBudget {
    private long remainingWork;

    public ReadBudget(long maxWork) {
        remainingWork = maxWork;
    }

    public static ReadBudget createUnlimited() {
        return new ReadBudget(Long.MAX_VALUE);
    }

    /** @throws ExpensiveReadException if {@code work} exceeds the rest */
    public void chargeWork(long work) {
        remainingWork -= work;
        if (remainingWork < 0) {
            throw new ExpensiveReadException();
        }
    }
}
