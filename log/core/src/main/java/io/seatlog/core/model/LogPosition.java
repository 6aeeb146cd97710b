package io.seatlog.core.model;

/** Identifies a record of one replica's log. A rollback reuses positions, but only in a new incarnation. */
public record LogPosition(long incarnation, long position) {
    public boolean isBefore(LogPosition other) {
        return incarnation < other.incarnation || (incarnation == other.incarnation && position < other.position);
    }
}
