package io.seatlog.command;

/**
 * A state machine's work on one batch at a time, in three steps. Under load, another thread runs the first and the last, while
 * other processors execute other batches. Each step sees all that the previous one has written.
 */
public interface BatchProcessor {
    /** Decodes and validates. Must not use the state, nor anything else that another processor modifies. It can be called long before the execution, and again with other commands instead. */
    default void prepareCommands(NewCommands commands) {}

    /** Has the effect of {@link StateMachine#execute} on each command in turn, on the same thread. */
    void executeCommands(NewCommands commands);

    /** Writes the results that {@link #executeCommands} has not written. Restricted like {@link #prepareCommands}. */
    default void encodeResults(NewCommands commands) {}
}
