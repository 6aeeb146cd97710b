package io.seatlog.catalog.state;

import java.lang.invoke.VarHandle;

/**
 * A sequence lock per event, with which a stale read finds out that it has overlapped a change. The writer works in numbered steps,
 * such as a window of commands, and marks an event with the step's number before it changes the event or its held carts.
 */
final class ChangeSequence {
    /** The change number of all events during a restore, which no step ends. */
    static final long RESTORING = Long.MAX_VALUE;

    private volatile long endedNumber;

    /** Like {@link Event#changeNumber}, for all events. */
    private volatile long catalogNumber;

    /** Any lane may call this. */
    void markEvent(Event event) {
        event.changeNumber = endedNumber + 1;
        VarHandle.storeStoreFence();
    }

    void startRestore() {
        catalogNumber = RESTORING;
        VarHandle.storeStoreFence();
    }

    void finishRestore() {
        catalogNumber = endedNumber + 1;
        endStep();
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // The catalog's monitor is held.
    void endStep() {
        endedNumber++;
    }

    long getEndedNumber() {
        return endedNumber;
    }

    /** Returns the number of the last step that has marked {@code event}, after all earlier loads of this thread. */
    long readChangeNumber(Event event) {
        VarHandle.acquireFence();
        return Math.max(event.changeNumber, catalogNumber);
    }
}
