package io.seatlog.feed;

import io.seatlog.command.ByteReader;
import io.seatlog.command.Command;

/** A view of one executed command with its result. */
public interface Change extends Command {
    /** The value of {@link #getMaxLagMillis} for a command that a release before 0.4.0 proposed. */
    long NO_LAG_RULE = -1;

    /** See {@link ChangeSequencer}. */
    long getRankMicros();

    long getTimestampMicros();

    /** See {@link io.seatlog.command.Batch#maxLagMillis}. */
    long getMaxLagMillis();

    boolean isSuccessful();

    /** Returns a reader positioned at the start of the result. It is independent of {@link #readPayload}. */
    ByteReader readResult();

    @Override
    default long getStartMillis(long timestampMillis) {
        return getMaxLagMillis() == NO_LAG_RULE
                ? timestampMillis
                : Math.max(timestampMillis + getMaxLagMillis(), Command.decodeRequestMillis(getRequestIdHigh()));
    }
}
