package io.seatlog.simulator;

import com.google.errorprone.annotations.FormatMethod;
import org.jspecify.annotations.Nullable;

/** A property that the simulated cluster did not keep. */
final class Violation extends RuntimeException {
    private static final long serialVersionUID = 1;

    enum Property {
        /** Like VISIBILITY, over every decision that a replica syncs, sends or executes, and all that a quorum accepts. */
        AGREEMENT,
        VISIBILITY,
        /** Each proposal honors every lease of its coordinator. */
        LEASE,
        /** One order per key and per request ID, across replicas, restarts and snapshots. */
        EXECUTION_ORDER,
        SEQUENTIAL_REPLAY,
        HOLD_DURATION,
        HOLD_EXPIRY,
        CATALOG_INVARIANT,
        KEY_ACCESS,
        REAL_TIME_ORDER,
        /** Each result that a client gets comes from an execution. */
        ACKNOWLEDGMENT,
        /** No refused attempt executes. */
        REFUSAL,
        /** A running replica reports each command exactly once. */
        SINGLE_REPORT,
        /** A replica never votes with a disk that was rolled back. */
        ROLLBACK_DETECTION,
        REJOIN,
        CLUSTER_TIME,
        /** The time limits after each healing. It is stricter than the promise, since it also counts refusals. */
        PROGRESS,
        /** Every replica ends with every committed command, and with the model's state. */
        CONVERGENCE,
        RESULT_COMPARISON,
        BOUNDED_STATE,
        /** No replica gives up its log for changes that its feed lacks. */
        HISTORY,
        /** An epoch has one successor, that of its lowest committed seal, and nothing after its end applies. */
        SEAL,
        /** Only members take part in an epoch, with all their votes, and only once the previous one can be retired. */
        FOUNDING,
        /** Production code threw an exception. */
        EXCEPTION
    }

    private final Property property;

    @FormatMethod
    Violation(Property property, String format, @Nullable Object... arguments) {
        super(String.format(format, arguments));
        this.property = property;
    }

    Violation(RuntimeException cause) {
        super(cause.toString(), cause);
        property = Property.EXCEPTION;
    }

    Property getProperty() {
        return property;
    }
}
