package io.seatlog.replica;

import io.seatlog.core.model.LogPosition;
import org.jspecify.annotations.Nullable;

/** The end of a replica's log, stored where a rollback of the disk cannot change it. A reboot erases it. */
public interface PositionMarker {
    /** Returns null if nothing has been written since the machine booted. */
    @Nullable
    LogPosition readPosition();

    void writePosition(LogPosition position);
}
