package io.seatlog.simulator;

import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.EnvelopeDecoder;
import io.seatlog.core.message.EnvelopeEncoder;
import io.seatlog.core.message.Message;
import io.seatlog.transport.relay.Relay;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/** Carries packets, each an encoded envelope or a relay frame, between replicas, subject to the active impairments. */
final class Network {
    enum Effect {
        DROP,
        DUPLICATE,
        DELAY
    }

    /**
     * Applies to the links from {@code senderMask} to {@code receiverMask}.
     *
     * @param messageType {@code Message.class} affects whole packets; other types affect only envelopes on their direct link
     */
    record Impairment(
            Effect effect,
            int senderMask,
            int receiverMask,
            Class<?> messageType,
            double probability,
            long maxDelayMicros) {}

    /** Limits each link from {@code senderMask} to {@code receiverMask}, or only the share of it that catch-up gets. */
    record BandwidthLimit(int senderMask, int receiverMask, boolean isBulkOnly, long bytesPerSecond) {}

    interface Receiver {
        void receivePacket(int sender, int receiver, byte[] packet);
    }

    private record Lane(int sender, int destination, boolean isBulk) {}

    /** The transport drops a message that has been queued for longer. */
    private static final long MAX_QUEUE_MICROS = Scheduler.SECOND;

    private static final long MAX_BULK_QUEUE_MICROS = 5 * Scheduler.SECOND;

    /** Each machine sends 1 Gbit/s. */
    private static final long LINK_NANOS_PER_BYTE = 8;

    private final Context context;
    private final SeededRandom random;
    private final Receiver receiver;
    private final long[][] latencyMicros;

    /** Per sender, when its network interface will have sent everything that is queued. */
    private final long[] busyUntilNanos;

    private final List<Impairment> impairments = new ArrayList<>();
    private final List<BandwidthLimit> bandwidthLimits = new ArrayList<>();
    private final Map<Lane, LaneQueue> laneQueues = new LinkedHashMap<>();
    private final EnvelopeEncoder encoder = new EnvelopeEncoder();
    private final EnvelopeDecoder decoder;
    private Topology healedTopology = new Topology(0);

    Network(Context context, Receiver receiver) {
        this(context, context.scenario().getReplicaCount(), receiver);
    }

    /** @param count the number of machines, which includes those of later epochs */
    Network(Context context, int count, Receiver receiver) {
        this.context = context;
        this.random = context.random();
        this.receiver = receiver;
        long maxLatency = context.scenario().maxLatencyMicros();
        decoder = new EnvelopeDecoder(context.scenario().getReplicaCount());
        boolean isSymmetric = random.drawBoolean(0.7);
        busyUntilNanos = new long[count];
        latencyMicros = new long[count][count];
        for (int first = 0; first < count; first++) {
            for (int second = 0; second < first; second++) {
                latencyMicros[first][second] = random.drawUniform(maxLatency / 10, maxLatency);
                latencyMicros[second][first] =
                        isSymmetric ? latencyMicros[first][second] : random.drawUniform(maxLatency / 10, maxLatency);
            }
        }
    }

    /** Replaces the random one-way delays by a function of sender and receiver. */
    void setLatencies(ToLongBiFunction<Integer, Integer> getLatencyMicros) {
        for (int from = 0; from < latencyMicros.length; from++) {
            for (int to = 0; to < latencyMicros.length; to++) {
                latencyMicros[from][to] = getLatencyMicros.applyAsLong(from, to);
            }
        }
    }

    void addImpairment(Impairment impairment, long durationMicros) {
        context.trace().printEvent(() -> "FAULT " + impairment + " for " + Trace.formatSeconds(durationMicros));
        impairments.add(impairment);

        context.scheduler().schedule(durationMicros, () -> impairments.remove(impairment));
    }

    void addBandwidthLimit(BandwidthLimit limit, long durationMicros) {
        context.trace().printEvent(() -> "FAULT " + limit + " for " + Trace.formatSeconds(durationMicros));
        bandwidthLimits.add(limit);
        context.scheduler().schedule(durationMicros, () -> bandwidthLimits.remove(limit));
    }

    /** Exempts the links of {@code topology} from all impairments, although delayed packets still arrive. Its cuts drop everything. */
    void healLinks(Topology topology) {
        healedTopology = topology;
    }

    void sendPacket(int sender, int destination, boolean isBulk, byte[] packet) {
        var lane = new Lane(sender, destination, isBulk);
        if (findBytesPerSecond(lane) == Long.MAX_VALUE) {
            applyImpairments(sender, destination, packet);
            return;
        }
        laneQueues
                .computeIfAbsent(
                        lane,
                        _ -> new LaneQueue(
                                context.scheduler(),
                                isBulk ? MAX_BULK_QUEUE_MICROS : MAX_QUEUE_MICROS,
                                () -> findBytesPerSecond(lane)))
                .addMessage(packet.length, () -> applyImpairments(sender, destination, packet));
    }

    /** Returns how long the oldest consensus message from {@code sender} to {@code destination} has waited for bandwidth. */
    long getQueueDelayMicros(int sender, int destination) {
        LaneQueue queue = laneQueues.get(new Lane(sender, destination, false));
        return queue == null ? 0 : queue.getDelayMicros();
    }

    void printPacket(int sender, int destination, String event, byte[] packet) {
        if (Relay.isRelayFrame(packet)) {
            context.trace().printEvent(() -> "R" + sender + "->R" + destination + " " + event + " relay frame");
        } else if (context.trace().isPrinting()) {
            context.trace()
                    .printMessages(
                            () -> "R" + sender + "->R" + destination + " " + event,
                            decoder.decode(packet).messages());
        }
    }

    /** Returns Long.MAX_VALUE for a lane without a limit. */
    private long findBytesPerSecond(Lane lane) {
        long bytesPerSecond = Long.MAX_VALUE;
        for (BandwidthLimit limit : bandwidthLimits) {
            if ((limit.senderMask >> lane.sender & limit.receiverMask >> lane.destination & 1) != 0
                    && (lane.isBulk || !limit.isBulkOnly)
                    && !healedTopology.containsBoth(lane.sender, lane.destination)) {
                bytesPerSecond = Math.min(bytesPerSecond, limit.bytesPerSecond);
            }
        }
        return bytesPerSecond;
    }

    private void applyImpairments(int sender, int destination, byte[] packet) {
        byte[] remaining = packet;
        boolean isHealed = healedTopology.containsBoth(sender, destination);
        for (int index = 0; !isHealed && index < impairments.size() && remaining != null; index++) {
            Impairment impairment = impairments.get(index);
            if ((impairment.senderMask >> sender & impairment.receiverMask >> destination & 1) != 0) {
                remaining = applyImpairment(impairment, sender, destination, remaining);
            }
        }
        if (remaining != null) {
            transmit(sender, destination, remaining, 0);
        }
    }

    /** Returns the part of {@code packet} that continues on time, or null. */
    private byte @Nullable [] applyImpairment(Impairment impairment, int sender, int destination, byte[] packet) {
        byte[] affected = packet;
        byte[] unaffected = null;
        if (impairment.messageType == Message.class) {
            if (!random.drawBoolean(impairment.probability)) {
                return packet;
            }
        } else if (Relay.isRelayFrame(packet)) {
            return packet;
        } else {
            Envelope envelope = decoder.decode(packet);
            List<Message> selected = envelope.messages().stream()
                    .filter(message ->
                            message.getClass() == impairment.messageType && random.drawBoolean(impairment.probability))
                    .toList();
            if (selected.isEmpty()) {
                return packet;
            }
            List<Message> others = new ArrayList<>(envelope.messages());
            others.removeAll(selected);
            affected = encodeMessages(envelope, selected);
            unaffected = others.isEmpty() ? null : encodeMessages(envelope, others);
        }
        printPacket(sender, destination, impairment.effect == Effect.DROP ? "lost" : "late", affected);
        if (impairment.effect != Effect.DROP) {
            transmit(sender, destination, affected, random.drawUniform(0, impairment.maxDelayMicros));
        }
        return impairment.effect == Effect.DUPLICATE ? packet : unaffected;
    }

    private byte[] encodeMessages(Envelope header, List<Message> messages) {
        return encoder.encode(header.withMessages(messages));
    }

    private void transmit(int sender, int destination, byte[] bytes, long extraMicros) {
        long latency = latencyMicros[sender][destination];
        busyUntilNanos[sender] =
                Math.max(busyUntilNanos[sender], context.getTime() * 1000) + bytes.length * LINK_NANOS_PER_BYTE;
        long queueMicros = busyUntilNanos[sender] / 1000 - context.getTime();
        context.scheduler().schedule(queueMicros + latency - random.drawUniform(0, latency / 20) + extraMicros, () -> {
            context.trace().hashBytes(bytes);
            if (healedTopology.isCut(sender, destination)) {
                printPacket(sender, destination, "lost", bytes);
            } else {
                receiver.receivePacket(sender, destination, bytes);
            }
        });
    }
}
