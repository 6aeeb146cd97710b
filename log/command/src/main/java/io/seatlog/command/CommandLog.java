package io.seatlog.command;

import java.util.function.Consumer;

/** A replicated log as its front end sees it. Thread-safe. */
public interface CommandLog {
    /**
     * Submits commands without blocking. Each is reported exactly once, within the request deadline, in one or more
     * calls of {@code listener}. The calls come from any thread, one at a time, and must not block.
     */
    void submit(Batch commands, Consumer<Results> listener);

    /**
     * Returns true, and counts {@code commandCount} commands as refused, if {@link #submit} would now answer OVERLOADED.
     * The caller then refuses them without decoding them.
     *
     * @param requestMillis the time in the first request ID, because old requests have priority
     */
    default boolean refuseIfOverloaded(int commandCount, long requestMillis) {
        return false;
    }

    LogStatus getStatus();
}
