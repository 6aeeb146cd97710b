package io.seatlog.simulator;

import io.seatlog.command.Batch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One command of a client, over all of its attempts. */
final class Request {
    static final long NEVER = Long.MAX_VALUE;

    /** What happened to the attempts at one replica. */
    static final class Attempts {
        int unrefusedCount;
        int executionCount;

        /** The replies of the executions that have not been reported to the client. */
        final List<Reply> unreportedReplies = new ArrayList<>(0);
    }

    final UUID id;
    final Batch command;
    final long[] seats;
    final long submittedAt;
    long acknowledgedAt = NEVER;

    /** The result that an attempt can get before its own execution; null until another attempt has executed. */
    @Nullable
    Reply joinedReply;

    /** Whether it was answered as a conflict before its own execution, which then has no effect and may come at any time. */
    boolean hasJoinedAsConflict;

    private final Map<Integer, Attempts> attemptsByReplica = new HashMap<>();

    Request(UUID id, Batch command, long[] seats, long submittedAt) {
        this.id = id;
        this.command = command;
        this.seats = seats;
        this.submittedAt = submittedAt;
    }

    Attempts getAttempts(int replica) {
        return attemptsByReplica.computeIfAbsent(replica, _ -> new Attempts());
    }

    boolean isAcknowledged() {
        return acknowledgedAt != NEVER;
    }

    @Override
    public String toString() {
        return "request " + (int) id.getLeastSignificantBits() + " on seats " + Arrays.toString(seats);
    }
}
