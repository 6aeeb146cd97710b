package io.seatlog.replica.pipeline;

import java.util.List;

/** Owns one piece of a replica's state, and works on its queue in steps, which never overlap. */
public interface Stage<T> {
    long NO_TIMEOUT = Long.MAX_VALUE;

    enum Kind {
        PROTOCOL,
        LOG,
        EXECUTOR,
        SNAPSHOT
    }

    Kind getKind();

    /** Returns the amount of data that a step handles for {@code item}. */
    long countBytes(T item);

    /** Does what precedes the slow part of a step. A simulator lets the step's time pass after this call. */
    default void beginStep(List<T> items) {}

    /** Handles {@code items}, which may be empty, and returns the microseconds until the next step is due. */
    long step(List<T> items);
}
