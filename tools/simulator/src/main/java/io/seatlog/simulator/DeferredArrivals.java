package io.seatlog.simulator;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.IntPredicate;

/** Models {@link io.seatlog.transport.Transport#deferReceiving}: a send, a critical arrival or the deadline reads all sockets. */
final class DeferredArrivals {
    private final Scheduler scheduler;
    private final Queue<Runnable> deliveries = new ArrayDeque<>();
    private IntPredicate isCritical = _ -> true;
    private long endMicros;

    DeferredArrivals(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    void startDeferral(long delayMicros, IntPredicate newIsCritical) {
        endMicros = scheduler.getTime() + delayMicros;
        isCritical = newIsCritical;
    }

    void addArrival(int peer, Runnable delivery) {
        deliveries.add(delivery);
        if (scheduler.getTime() >= endMicros || isCritical.test(peer)) {
            deliverArrivals();
        } else if (deliveries.size() == 1) {
            scheduler.schedule(endMicros - scheduler.getTime(), this::deliverArrivals);
        }
    }

    void recordSend() {
        if (!deliveries.isEmpty()) {
            scheduler.schedule(0, this::deliverArrivals);
        }
    }

    private void deliverArrivals() {
        while (!deliveries.isEmpty()) {
            deliveries.remove().run();
        }
    }
}
