package io.seatlog.replica;

import io.seatlog.core.model.LogPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The end of a replica's log, stored where a rollback of the disk cannot change it. A reboot erases it. */
public interface PositionMarker {
    /** @param segmentId tells this log from another history that has reached the same position */
    record Value(LogPosition position, long segmentId) {}

    /** Returns null if nothing has been written since the machine booted. */
    @Nullable
    Value readValue();

    void writeValue(Value value);

    /** Returns the positions in this marker and in those that the same replica has left for other paths, roots or users. */
    default List<LogPosition> readAllPositions() {
        Value value = readValue();
        return value == null ? List.of() : List.of(value.position());
    }

    /** Deletes the markers that the same replica has left for other paths, roots or users. */
    default void deleteOtherMarkers() {}
}
