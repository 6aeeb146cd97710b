package io.seatlog.transport.relay;

import static io.seatlog.transport.relay.RelayTimeouts.KEEPALIVE_TICKS;
import static io.seatlog.transport.relay.RelayTimeouts.SETTLING_TICKS;
import static io.seatlog.transport.relay.RelayTimeouts.TICK_MICROS;

import io.seatlog.transport.Transport.Lane;
import io.seatlog.transport.relay.RelayFrame.Probe;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Monitors the inbound links, floods the reports of all replicas, and keeps a route to each peer. Thread-safe. */
final class Router {
    private record Peer(int index, LinkMonitor inbound, IdleTimer outbound, RouteSelector selector) {}

    private final int self;
    private final Links links;
    private final LongSupplier monotonicMicros;
    private final Consumer<Route> onRouteChanged;
    private final LinkStateTable table;

    /** By index. The entry of this replica is a link that is always down. */
    private final List<Peer> replicas;

    private final List<Peer> peers;
    private long tickCount;
    private long lastTickMicros;
    private long resumedTick;
    private int probeNumber;

    /** The peers that lack a report and cannot receive it from its author. They get it in the next tick. */
    private int outdatedMask;

    Router(int self, int replicaCount, Links links, LongSupplier monotonicMicros, Consumer<Route> onRouteChanged) {
        this.self = self;
        this.links = links;
        this.monotonicMicros = monotonicMicros;
        this.onRouteChanged = onRouteChanged;
        table = new LinkStateTable(replicaCount);
        replicas = IntStream.range(0, replicaCount)
                .mapToObj(index ->
                        new Peer(index, new LinkMonitor(), new IdleTimer(), new RouteSelector(self, index, table)))
                .toList();
        peers = replicas.stream().filter(peer -> peer.index != self).toList();
    }

    Route getRoute(int peer) {
        return replicas.get(peer).selector.getRoute();
    }

    void recordInboundTraffic(int peer) {
        replicas.get(peer).inbound.recordTraffic();
    }

    void recordOutboundTraffic(int peer) {
        replicas.get(peer).outbound.recordTraffic();
    }

    synchronized void runTick() {
        if (isTickOverdue()) {
            resumedTick = tickCount;
            // Only a report ends the silence that the peers have seen.
            peers.forEach(this::sendReports);
        }
        lastTickMicros = monotonicMicros.getAsLong();
        tickCount++;
        table.countTick();
        LinkReport previous = table.getReport(self);
        var report = new LinkReport(
                previous.sequence() + 1,
                replicas.stream().map(peer -> peer.inbound.countTick()).toList());
        boolean isReportDue =
                tickCount % SETTLING_TICKS == 0 || !report.listStates().equals(previous.listStates());
        if (isReportDue) {
            table.mergeReport(self, report);
        }
        // While every route is direct, the periodic reports are enough to notice a degraded link.
        boolean isProbing = table.hasImpairedLink();
        probeNumber += isProbing || isReportDue ? 1 : 0;
        for (Peer peer : peers) {
            peer.selector.countTick();
            if (peer.outbound.countTick() >= KEEPALIVE_TICKS || isReportDue || (outdatedMask >> peer.index & 1) != 0) {
                peer.outbound.resetTicks();
                sendReports(peer);
            } else if (isProbing) {
                links.send(peer.index, Lane.CONSENSUS, RelayCodec.encodeProbe(createProbe()));
            }
        }
        updateRoutes();
    }

    synchronized void onProbe(int sender, Probe probe) {
        replicas.get(sender).inbound.recordProbe(probe, monotonicMicros.getAsLong(), false, hasJustResumed());
    }

    synchronized void onReports(int sender, RelayFrame.Reports frame) {
        LinkMonitor inbound = replicas.get(sender).inbound;
        long sequence = frame.reports().get(sender).sequence();
        boolean isCurrent = sequence >= table.getReport(sender).sequence()
                && inbound.recordReport(sequence, frame.probe().sentMicros());
        inbound.recordProbe(frame.probe(), monotonicMicros.getAsLong(), isCurrent, hasJustResumed());
        boolean hasChanged = false;
        for (Peer peer : peers) {
            LinkReport report = frame.reports().get(peer.index);
            if (report.sequence() > table.getReport(peer.index).sequence()) {
                // If each forwarder waited for its own periodic report, this one could expire on a route of four hops.
                outdatedMask |= table.findCutReceiverMask(peer.index) & ~(1 << sender);
            }
            hasChanged |= table.mergeReport(peer.index, report);
        }
        // After a restart, the peers ignore this replica's reports until they exceed those of its previous process.
        long knownSequence = frame.reports().get(self).sequence();
        LinkReport ownReport = table.getReport(self);
        if (knownSequence > ownReport.sequence()) {
            table.mergeReport(self, new LinkReport(knownSequence + 1, ownReport.links()));
            hasChanged = true;
        }
        if (hasChanged) {
            peers.forEach(this::sendReports);
            updateRoutes();
        }
    }

    private void sendReports(Peer peer) {
        outdatedMask &= ~(1 << peer.index);
        links.send(peer.index, Lane.CONSENSUS, RelayCodec.encodeReports(createProbe(), table.listReports()));
    }

    private Probe createProbe() {
        return new Probe(probeNumber, monotonicMicros.getAsLong());
    }

    private boolean hasJustResumed() {
        return isTickOverdue() || tickCount - resumedTick < SETTLING_TICKS;
    }

    /** Whether this replica has been paused for long enough to miss a keepalive. */
    private boolean isTickOverdue() {
        return monotonicMicros.getAsLong() - lastTickMicros > KEEPALIVE_TICKS * TICK_MICROS;
    }

    private void updateRoutes() {
        boolean hasJustResumed = hasJustResumed();
        for (Peer peer : peers) {
            if (peer.selector.updateRoute(hasJustResumed)) {
                onRouteChanged.accept(peer.selector.getRoute());
            }
        }
    }
}
