package io.seatlog.command;

/** How a request to change the epoch has ended. */
public sealed interface ChangeResult {
    /** {@code epoch} starts at its {@link Epoch#startMicros}, whatever happens. */
    record Committed(Epoch epoch) implements ChangeResult {}

    /** The request will never take effect. */
    record Refused(String reason) implements ChangeResult {}

    /** The seal was proposed, and may still commit. */
    record Unknown() implements ChangeResult {}
}
