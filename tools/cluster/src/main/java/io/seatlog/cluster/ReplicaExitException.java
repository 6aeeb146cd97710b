package io.seatlog.cluster;

import java.io.IOException;
import java.util.Set;

/** A replica's process exited while its cluster waited for it. */
public final class ReplicaExitException extends IOException {
    private static final long serialVersionUID = 1;

    /** A graceful stop, and 128 plus the number of SIGINT, SIGKILL or SIGTERM. */
    private static final Set<Integer> SIGNAL_EXIT_CODES = Set.of(0, 130, 137, 143);

    private final int exitCode;

    ReplicaExitException(String message, int exitCode) {
        super(message);
        this.exitCode = exitCode;
    }

    /** Returns false if the replica failed by itself. */
    public boolean isCausedBySignal() {
        return SIGNAL_EXIT_CODES.contains(exitCode);
    }
}
