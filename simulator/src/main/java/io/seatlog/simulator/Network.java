package io.seatlog.simulator;

import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.EnvelopeDecoder;
import io.seatlog.core.message.EnvelopeEncoder;
import io.seatlog.core.message.Message;
import java.util.ArrayList;
import java.util.List;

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

    interface Receiver {
        void receiveEnvelope(int sender, int receiver, Envelope envelope);
    }

    private final Context context;
    private final SeededRandom random;
    private final Receiver receiver;
    private final long[][] latencyMicros;
    private final List<Impairment> impairments = new ArrayList<>();
    private final EnvelopeEncoder encoder = new EnvelopeEncoder();
    private final EnvelopeDecoder decoder;
    private int healthyMask;

    Network(Context context, Receiver receiver) {
        this.context = context;
        this.random = context.random();
        this.receiver = receiver;
        int count = context.scenario().getReplicaCount();
        long maxLatency = context.scenario().maxLatencyMicros();
        decoder = new EnvelopeDecoder(count);
        latencyMicros = new long[count][count];
        for (int first = 0; first < count; first++) {
            for (int second = 0; second < first; second++) {
                latencyMicros[first][second] = random.drawUniform(maxLatency / 10, maxLatency);
                latencyMicros[second][first] = latencyMicros[first][second];
            }
        }
    }

    void addImpairment(Impairment impairment, long durationMicros) {
        context.trace().printEvent(() -> "FAULT " + impairment + " for " + Trace.formatSeconds(durationMicros));
        impairments.add(impairment);
        context.scheduler().schedule(durationMicros, () -> impairments.remove(impairment));
    }

    /** Exempts the links within {@code replicaMask} from all impairments. Delayed envelopes still arrive. */
    void healLinks(int replicaMask) {
        healthyMask = replicaMask;
    }

    void sendEnvelope(int sender, int destination, Envelope envelope) {
        List<Message> messages = envelope.messages();
        boolean isHealthy = (healthyMask >> sender & healthyMask >> destination & 1) != 0;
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
        context.scheduler().schedule(latency - random.drawUniform(0, latency / 20) + extraMicros, () -> {
            context.trace().hashBytes(bytes);
            receiver.receiveEnvelope(sender, destination, decoder.decode(bytes));
        });
    }
}
