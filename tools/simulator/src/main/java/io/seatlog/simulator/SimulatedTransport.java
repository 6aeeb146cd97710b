package io.seatlog.simulator;

import io.seatlog.transport.Transport.Lane;
import io.seatlog.transport.Transport.Receiver;
import io.seatlog.transport.relay.Links;
import io.seatlog.transport.relay.Relay;
import io.seatlog.transport.relay.Route;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Connects one process to the network, through the production {@link Relay} if the scenario has relaying on. */
final class SimulatedTransport {
    private final Scheduler scheduler;
    private final boolean isRelaying;
    private final Links links;
    private final Receiver receiver;
    private final Relay relay;
    private final List<Runnable> deferredArrivals = new ArrayList<>();
    private boolean isPaused;
    private boolean isStopped;

    SimulatedTransport(
            Context context,
            int self,
            Links links,
            LongSupplier monotonicMicros,
            Receiver receiver,
            Consumer<Route> onRouteChanged) {
        scheduler = context.scheduler();
        isRelaying = context.scenario().isRelaying();
        this.links = links;
        this.receiver = receiver;
        relay = new Relay(self, context.scenario().getReplicaCount(), links, monotonicMicros, onRouteChanged);
        if (isRelaying) {
            scheduler.schedule(0, this::repeatTicks);
        }
    }

    void sendMessage(int peer, Lane lane, byte[] message) {
        if (isRelaying) {
            relay.sendMessage(peer, lane, message);
        } else {
            links.send(peer, lane, message);
        }
    }

    void receiveBytes(int peer, byte[] bytes) {
        if (!isRelaying) {
            receiver.onMessage(peer, bytes);
        } else if (isPaused) {
            deferredArrivals.add(() -> receiveBytes(peer, bytes));
        } else {
            relay.receiveBytes(peer, bytes, receiver);
        }
    }

    boolean hasRelayedRoute() {
        return relay.hasRelayedRoute();
    }

    void setPaused(boolean newIsPaused) {
        isPaused = newIsPaused;
        if (!isPaused) {
            deferredArrivals.forEach(Runnable::run);
            deferredArrivals.clear();
        }
    }

    void stop() {
        isStopped = true;
    }

    private void repeatTicks() {
        if (isStopped) {
            return;
        }
        if (!isPaused) {
            relay.runTick();
        }
        scheduler.schedule(Relay.TICK_MICROS, this::repeatTicks);
    }
}
