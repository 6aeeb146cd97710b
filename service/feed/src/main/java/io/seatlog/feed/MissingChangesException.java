package io.seatlog.feed;

/** This replica does not have the requested changes. */
public final class MissingChangesException extends Exception {
    private final boolean isTemporary;

    public MissingChangesException(boolean isTemporary, String message) {
        super(message, null, false, false);
        this.isTemporary = isTemporary;
    }

    /** Whether this replica may still obtain them. */
    public boolean isTemporary() {
        return isTemporary;
    }
}
