package io.seatlog.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A thread of a replica in virtual time. It takes all queued items, is busy for a while, and then handles them. */
final class SimulatedThread<T> {
    private final Scheduler scheduler;
    private final ToLongFunction<List<T>> drawBusyMicros;
    private final Consumer<List<T>> handler;
    private List<T> queue = new ArrayList<>();
    private boolean isBusy;
    private boolean isWakeupPending;
    private boolean isStalled;
    private boolean isStopped;

    /** The items whose handling a stall has postponed. */
    private @Nullable List<T> postponedItems;

    SimulatedThread(Scheduler scheduler, ToLongFunction<List<T>> drawBusyMicros, Consumer<List<T>> handler) {
        this.scheduler = scheduler;
        this.drawBusyMicros = drawBusyMicros;
        this.handler = handler;
    }

    void addItem(T item) {
        queue.add(item);
        wakeUp();
    }

    void addItemWithoutWakeup(T item) {
        queue.add(item);
    }

    void wakeUp() {
        isWakeupPending = isBusy;
        if (!isBusy) {
            List<T> items = queue;
            queue = new ArrayList<>();
            isBusy = true;
            scheduler.schedule(drawBusyMicros.applyAsLong(items), () -> handleItems(items));
        }
    }

    void setStalled(boolean newIsStalled) {
        isStalled = newIsStalled;
        List<T> items = postponedItems;
        if (!isStalled && items != null) {
            postponedItems = null;
            scheduler.schedule(0, () -> handleItems(items));
        }
    }

    void stop() {
        isStopped = true;
    }

    private void handleItems(List<T> items) {
        if (isStalled) {
            postponedItems = items;
        } else if (!isStopped) {
            handler.accept(items);
            isBusy = false;
            if (isWakeupPending) {
                wakeUp();
            }
        }
    }
}
