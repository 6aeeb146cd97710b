package io.seatlog.replica.pipeline;

/** The input of a {@link Stage}. Thread-safe. {@link Pipeline} bounds the bytes in all queues together. */
public interface StageQueue<T> {
    default void add(T item) {
        addWithoutWakeup(item);
        wakeUp();
    }

    /** Causes a step that starts after this call. */
    void wakeUp();

    /** Like {@link #wakeUp}, but an idle stage may step in the calling thread, which saves a wake-up. */
    default void runStep() {
        wakeUp();
    }

    /** Adds an item that can wait for the next step. */
    void addWithoutWakeup(T item);
}
