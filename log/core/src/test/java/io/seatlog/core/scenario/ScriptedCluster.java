package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.core.message.Envelope;
import io.seatlog.core.protocol.ReplicaCore;
import io.seatlog.core.testing.Request;
import io.seatlog.core.testing.Settings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Replicas, a network and a manual clock, in microseconds. Between runs, every message is held until the test delivers
 * it. During a run, timers fire and messages flow, except those that the drop and hold rules match.
 */
final class ScriptedCluster {
    static final long STEP_MICROS = 5_000;

    /** Sydney, Tokyo, Frankfurt, Virginia and Sao Paulo. */
    private static final int[][] ROUND_TRIP_MILLIS = {
        {0, 105, 250, 200, 250},
        {105, 0, 225, 145, 250},
        {250, 225, 0, 90, 200},
        {200, 145, 90, 0, 115},
        {250, 250, 200, 115, 0}
    };

    private record Delivery(long dueAt, int sequence, Packet packet) {}

    final SafetyChecker checker = new SafetyChecker();
    final List<ScriptedReplica> replicas = new ArrayList<>();
    final List<Packet> sentPackets = new ArrayList<>();
    final List<Packet> heldPackets = new ArrayList<>();

    private final List<Attempt> attempts = new ArrayList<>();
    private final Queue<Delivery> deliveries =
            new PriorityQueue<>(Comparator.comparingLong(Delivery::dueAt).thenComparingInt(Delivery::sequence));
    private Predicate<Packet> dropRule = _ -> false;
    private Predicate<Packet> holdRule = _ -> true;
    private UnaryOperator<Packet> rewriteRule = UnaryOperator.identity();
    private boolean hasLatency;
    private long extraDelayMicros;
    private int transmittedCount;
    private long now = 1_800_000_000_000_000L;

    ScriptedCluster(Settings settings) {
        for (int index = 0; index < settings.getReplicaCount(); index++) {
            replicas.add(new ScriptedReplica(settings.createConfig(index), this, checker));
        }
    }

    /** A sixth replica is in the first region again, and so on. */
    static long getRoundTripMicros(int first, int second) {
        return ROUND_TRIP_MILLIS[first % ROUND_TRIP_MILLIS.length][second % ROUND_TRIP_MILLIS.length] * 1000L;
    }

    long getTime() {
        return now;
    }

    void advanceTime(long micros) {
        now += micros;
    }

    /** From now on, messages in a run take the delay between the regions of their replicas, instead of none. */
    void enableLatency() {
        hasLatency = true;
    }

    /** Adds a one-way delay to every link. */
    void setExtraDelayMicros(long micros) {
        extraDelayMicros = micros;
    }

    void addDropRule(Predicate<Packet> rule) {
        dropRule = dropRule.or(rule);
    }

    void clearDropRules() {
        dropRule = _ -> false;
    }

    /** From now on, each packet passes through {@code rule} when it is delivered. */
    void setRewriteRule(UnaryOperator<Packet> rule) {
        rewriteRule = rule;
    }

    void sendPacket(Packet packet) {
        sentPackets.add(packet);
        if (dropRule.test(packet)) {
            return;
        }
        if (holdRule.test(packet)) {
            heldPackets.add(packet);
        } else {
            transmitPacket(packet);
        }
    }

    /** Schedules the delivery of {@code packet}, regardless of the drop and hold rules. */
    void transmitPacket(Packet packet) {
        long delay = hasLatency ? getRoundTripMicros(packet.sender(), packet.receiver()) / 2 : 0;
        deliveries.add(new Delivery(now + delay + extraDelayMicros, transmittedCount++, packet));
    }

    void deliverPacket(Packet packet) {
        var envelope = new Envelope(
                packet.incarnation(),
                packet.position(),
                List.of(rewriteRule.apply(packet).message()));
        replicas.get(packet.receiver()).runStep(core -> core.receive(packet.sender(), envelope));
    }

    /** Delivers the held packets that match, in the order of sending. There must be at least one. */
    void deliverPackets(String description, Predicate<Packet> filter) {
        List<Packet> packets = heldPackets.stream().filter(filter).toList();
        assertThat(packets).as("held %s", description).isNotEmpty();
        heldPackets.removeIf(filter);
        packets.forEach(this::deliverPacket);
    }

    /** Submits {@code requests} in one call. The replica proposes them when its timers run next. */
    List<Attempt> submitRequests(int replica, List<Request> requests) {
        return submitRequests(replica, requests, /* isRetry= */ false);
    }

    List<Attempt> submitRequests(int replica, List<Request> requests, boolean isRetry) {
        List<Attempt> submitted =
                requests.stream().map(request -> new Attempt(request, now)).toList();
        attempts.addAll(submitted);
        replicas.get(replica)
                .runStep(core -> core.submit(Request.createBatch(requests), isRetry, results -> {
                    for (int entry = 0; entry < results.getCount(); entry++) {
                        submitted.get(results.getCommandIndex(entry)).recordAnswer(results, entry, now);
                    }
                }));
        return submitted;
    }

    /** Runs until {@code condition} holds, which is evaluated once per step. Returns false after the timeout. */
    boolean runUntil(BooleanSupplier condition, long timeoutMicros, Predicate<Packet> isHeld) {
        holdRule = isHeld;
        long deadline = now + timeoutMicros;
        boolean isMet = condition.getAsBoolean();
        while (!isMet && now < deadline) {
            now += STEP_MICROS;
            for (ScriptedReplica replica : replicas) {
                deliverDuePackets();
                replica.runStep(ReplicaCore::runTimers);
            }
            deliverDuePackets();
            isMet = condition.getAsBoolean();
        }
        holdRule = _ -> true;
        return isMet;
    }

    void checkInvariants() {
        replicas.forEach(replica -> checker.recordHistories(replica.stateMachine));
        checker.checkInvariants(attempts);
    }

    private void deliverDuePackets() {
        while (!deliveries.isEmpty() && deliveries.element().dueAt <= now) {
            deliverPacket(deliveries.remove().packet);
        }
    }
}
