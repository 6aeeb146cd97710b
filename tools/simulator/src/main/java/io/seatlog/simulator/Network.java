package io.seatlog.simulator;

import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.EnvelopeDecoder;
import io.seatlog.core.message.EnvelopeEncoder;
import io.seatlog.core.message.Message;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongBiFunction;

/** Carries encoded envelopes between replicas, subject to the active impairments. */
final class Network {
    enum Effect {
        DROP,
        DUPLICATE,
        DELAY
    }

    /**
     * Applies to the links from {@code senderMask} to {@code receiverMask}.
     *
     * @param messageType {@code Message.class} affects whole envelopes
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
        void receiveEnvelope(int sender, int receiver, Envelope envelope, int byteCount);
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
    private int healthyMask;
    private int heartbeatFaultMask;

    Network(Context context, Receiver receiver) {
        this.context = context;
        this.random = context.random();
        this.receiver = receiver;
        int count = context.scenario().getReplicaCount();
        long maxLatency = context.scenario().maxLatencyMicros();
        decoder = new EnvelopeDecoder(count);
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
        heartbeatFaultMask |= impairment.messageType == Message.Heartbeat.class ? impairment.receiverMask : 0;
        context.scheduler().schedule(durationMicros, () -> impairments.remove(impairment));
    }

    void addBandwidthLimit(BandwidthLimit limit, long durationMicros) {
        context.trace().printEvent(() -> "FAULT " + limit + " for " + Trace.formatSeconds(durationMicros));
        bandwidthLimits.add(limit);
        context.scheduler().schedule(durationMicros, () -> bandwidthLimits.remove(limit));
    }

    /** Whether heartbeats to {@code replica} have been impaired apart from other messages, which no real link does. */
    boolean hasHadHeartbeatFault(int replica) {
        return (heartbeatFaultMask >> replica & 1) != 0;
    }

    /** Exempts the links within {@code replicaMask} from all impairments. Delayed envelopes still arrive. */
    void healLinks(int replicaMask) {
        healthyMask = replicaMask;
    }

    void sendEnvelope(int sender, int destination, boolean isBulk, Envelope envelope) {
        var lane = new Lane(sender, destination, isBulk);
        if (findBytesPerSecond(lane) == Long.MAX_VALUE) {
            applyImpairments(sender, destination, envelope);
            return;
        }
        laneQueues
                .computeIfAbsent(
                        lane,
                        _ -> new LaneQueue(
                                context.scheduler(),
                                isBulk ? MAX_BULK_QUEUE_MICROS : MAX_QUEUE_MICROS,
                                () -> findBytesPerSecond(lane)))
                .addMessage(encoder.encode(envelope).length, () -> applyImpairments(sender, destination, envelope));
    }

    /** Returns Long.MAX_VALUE for a lane without a limit. */
    private long findBytesPerSecond(Lane lane) {
        long bytesPerSecond = Long.MAX_VALUE;
        for (BandwidthLimit limit : bandwidthLimits) {
            if ((limit.senderMask >> lane.sender & limit.receiverMask >> lane.destination & 1) != 0
                    && (lane.isBulk || !limit.isBulkOnly)
                    && !isHealthy(lane.sender, lane.destination)) {
                bytesPerSecond = Math.min(bytesPerSecond, limit.bytesPerSecond);
            }
        }
        return bytesPerSecond;
    }

    private boolean isHealthy(int sender, int destination) {
        return (healthyMask >> sender & healthyMask >> destination & 1) != 0;
    }

    private void applyImpairments(int sender, int destination, Envelope envelope) {
        List<Message> messages = envelope.messages();
        boolean isHealthy = isHealthy(sender, destination);
        for (int index = 0; !isHealthy && index < impairments.size() && !messages.isEmpty(); index++) {
            Impairment impairment = impairments.get(index);
            if ((impairment.senderMask >> sender & impairment.receiverMask >> destination & 1) == 0) {
                continue;
            }
            List<Message> affected = selectMessages(impairment, messages);
            if (affected.isEmpty()) {
                continue;
            }
            if (impairment.effect == Effect.DROP) {
                context.trace().printMessages(() -> "R" + sender + "->R" + destination + " lost", affected);
            } else {
                context.trace().printMessages(() -> "R" + sender + "->R" + destination + " late", affected);
                transmit(sender, destination, envelope, affected, random.drawUniform(0, impairment.maxDelayMicros));
            }
            if (impairment.effect != Effect.DUPLICATE) {
                messages = new ArrayList<>(messages);
                messages.removeAll(affected);
            }
        }
        if (!messages.isEmpty()) {
            transmit(sender, destination, envelope, messages, 0);
        }
    }

    private List<Message> selectMessages(Impairment impairment, List<Message> messages) {
        if (impairment.messageType == Message.class) {
            return random.drawBoolean(impairment.probability) ? messages : List.of();
        }
        List<Message> selected = new ArrayList<>(0);
        for (Message message : messages) {
            if (message.getClass() == impairment.messageType && random.drawBoolean(impairment.probability)) {
                selected.add(message);
            }
        }
        return selected;
    }

    private void transmit(int sender, int destination, Envelope header, List<Message> messages, long extraMicros) {
        byte[] bytes = encoder.encode(new Envelope(header.incarnation(), header.position(), messages));
        long latency = latencyMicros[sender][destination];
        busyUntilNanos[sender] =
                Math.max(busyUntilNanos[sender], context.getTime() * 1000) + bytes.length * LINK_NANOS_PER_BYTE;
        long queueMicros = busyUntilNanos[sender] / 1000 - context.getTime();
        context.scheduler().schedule(queueMicros + latency - random.drawUniform(0, latency / 20) + extraMicros, () -> {
            context.trace().hashBytes(bytes);
            receiver.receiveEnvelope(sender, destination, decoder.decode(bytes), bytes.length);
        });
    }
}
