package io.seatlog.server.access;

import io.seatlog.api.Operation;
import java.util.Locale;

/** A class of requests that a token can permit. */
public enum Scope {
    READ,
    FEED,
    SELL,
    REFUND,
    CATALOG,
    BACKUP,
    METRICS,
    /** Includes every other scope. */
    ADMIN;

    public static Scope getRequiredScope(Operation operation) {
        return operation == Operation.REFUND ? REFUND : SELL;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
