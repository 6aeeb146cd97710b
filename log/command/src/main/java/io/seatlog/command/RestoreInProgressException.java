package io.seatlog.command;

/** A thread other than the state machine's has read the state while a restore was replacing it. */
public final class RestoreInProgressException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    public RestoreInProgressException() {
        super("the replica is restoring a snapshot");
    }
}
