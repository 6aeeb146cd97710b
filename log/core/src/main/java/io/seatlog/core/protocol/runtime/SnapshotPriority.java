package io.seatlog.core.protocol.runtime;

/** How the writes of checkpoints compete with those of the log. */
public enum SnapshotPriority {
    /** They pause while log syncs are slow. */
    BACKGROUND,

    /** A peer waits for them, or for the reads behind them, so they do not pause. */
    AWAITED,

    /** This replica waits for a peer's checkpoint, or saves its last one, so they also take larger steps. */
    URGENT
}
