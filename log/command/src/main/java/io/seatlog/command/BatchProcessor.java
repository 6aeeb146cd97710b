package io.seatlog.command;

import java.util.BitSet;

/**
 * A state machine's work on one batch at a time, in three steps. Under load, another thread runs the first and the last, while
 * other processors execute other batches. Each step sees all that the previous one has written.
 */
public interface BatchProcessor {
    /** Decodes and validates. Must not use the state, nor anything else that another processor modifies. It can be called long before the execution, and again with other commands instead. */
    default void prepareCommands(NewCommands commands) {}

    /**
     * Removes commands from those that were last prepared, because they turn out to be retries. Restricted like {@link #prepareCommands}.
     *
     * @param positions among the prepared commands
     * @return false if the remaining commands must be prepared again instead
     */
    default boolean omitCommands(BitSet positions) {
        return false;
    }

    /** Has the effect of {@link StateMachine#execute} on each command in turn, on the same thread. */
    void executeCommands(NewCommands commands);

    /** Writes the results that {@link #executeCommands} has not written. Restricted like {@link #prepareCommands}. */
    default void encodeResults(NewCommands commands) {}
}
