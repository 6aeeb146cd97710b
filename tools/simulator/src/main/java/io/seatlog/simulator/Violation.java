package io.seatlog.simulator;

import com.google.errorprone.annotations.FormatMethod;
import org.jspecify.annotations.Nullable;

/** A property that the simulated cluster did not keep. */
final class Violation extends RuntimeException {
    private static final long serialVersionUID = 1;

    enum Property {
        AGREEMENT,
        VISIBILITY,
        LEASE,
        EXECUTION_ORDER,
        SEQUENTIAL_REPLAY,
        HOLD_DURATION,
        HOLD_EXPIRY,
        CATALOG_INVARIANT,
        KEY_ACCESS,
        REAL_TIME_ORDER,
        ACKNOWLEDGMENT,
        REFUSAL,
        SINGLE_REPORT,
        ROLLBACK_DETECTION,
        REJOIN,
        CLUSTER_TIME,
        PROGRESS,
        CONVERGENCE,
        RESULT_COMPARISON,
        BOUNDED_STATE,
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
