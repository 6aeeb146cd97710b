package io.seatlog.command;

/** A record in memory does not match its {@link CheckValues check value}. The replica must stop. */
public final class CorruptedStateException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    /** @param description names the record, such as "seat 5" */
    public CorruptedStateException(String description) {
        super("memory corruption: " + description + " does not match its check value. A restart rebuilds the state"
                + " from the disk and the peers; test this machine's memory");
    }
}
