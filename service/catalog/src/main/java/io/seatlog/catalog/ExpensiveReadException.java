package io.seatlog.catalog;

/** A read exceeds its {@link ReadBudget}. This has no stack trace. */
public final class ExpensiveReadException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ExpensiveReadException() {
        super("the read exceeds its budget of work", null, false, false);
    }
}
