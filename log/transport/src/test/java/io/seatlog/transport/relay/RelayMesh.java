package io.seatlog.transport.relay;

import io.seatlog.transport.Transport.Lane;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.IntBinaryOperator;

/** Five relays with unrelated clocks, in virtual time. Each sends every peer a numbered message at a fixed interval. */
final class RelayMesh {
    static final int REPLICA_COUNT = 5;

    private static final int[][] DELAY_MILLIS = {
        {0, 52, 125, 100, 125},
        {52, 0, 112, 72, 125},
        {125, 112, 0, 45, 100},
        {100, 72, 45, 0, 57},
        {125, 125, 100, 57, 0}
    };

    record Packet(int sender, int receiver, Lane lane, byte[] bytes, int sentMillis) {}

    record Message(int source, int destination, int sentMillis) {}

    final List<Relay> relays = new ArrayList<>();
    final List<Packet> sentPackets = new ArrayList<>();
    final List<Message> sentMessages = new ArrayList<>();
    final List<Message> deliveredMessages = new ArrayList<>();
    final List<List<Integer>> routeChanges = new ArrayList<>();
    final BitSet pausedReplicas = new BitSet();
    final long[] clockStepMicros = new long[REPLICA_COUNT];
    BiPredicate<Integer, Integer> isCut = (_, _) -> false;
    IntBinaryOperator extraDelayMillis = (_, _) -> 0;
    int messageIntervalMillis = 10;
    int nowMillis;
    private List<Packet> packetsInFlight = new ArrayList<>();

    RelayMesh() {
        while (relays.size() < REPLICA_COUNT) {
            relays.add(createRelay(relays.size()));
        }
        advanceTime(2_000);
    }

    void restartReplica(int index) {
        relays.set(index, createRelay(index));
    }

    List<Integer> getRoute(int source, int destination) {
        return relays.get(source).getRoute(destination).replicas();
    }

    void advanceTime(int millis) {
        for (int step = 0; step < millis; step++) {
            nowMillis++;
            List<Packet> packets = packetsInFlight;
            packetsInFlight = new ArrayList<>();
            packets.forEach(this::deliverIfDue);
            for (int index = 0; index < REPLICA_COUNT; index++) {
                if (!pausedReplicas.get(index)) {
                    runReplica(index);
                }
            }
        }
    }

    private Relay createRelay(int self) {
        Links links = (peer, lane, bytes) -> {
            var packet = new Packet(self, peer, lane, bytes, nowMillis);
            sentPackets.add(packet);
            if (!isCut.test(self, peer)) {
                packetsInFlight.add(packet);
            }
        };
        long offsetMicros = (self * 3 % REPLICA_COUNT - 2) * 7_000_000_000L;
        return new Relay(
                self,
                REPLICA_COUNT,
                links,
                () -> offsetMicros + clockStepMicros[self] + nowMillis * 1000L,
                route -> routeChanges.add(route.replicas()));
    }

    private void deliverIfDue(Packet packet) {
        if (nowMillis
                        < packet.sentMillis
                                + DELAY_MILLIS[packet.sender][packet.receiver]
                                + extraDelayMillis.applyAsInt(packet.sender, packet.receiver)
                || pausedReplicas.get(packet.receiver)) {
            packetsInFlight.add(packet);
            return;
        }
        relays.get(packet.receiver)
                .receiveBytes(
                        packet.sender,
                        packet.bytes,
                        (source, message) -> deliveredMessages.add(new Message(
                                source,
                                packet.receiver,
                                ByteBuffer.wrap(message).getInt(1))));
    }

    private void runReplica(int index) {
        if ((nowMillis + 7L * index) * 1000 % Relay.TICK_MICROS == 0) {
            relays.get(index).runTick();
        }
        for (int peer = 0; peer < REPLICA_COUNT; peer++) {
            if (peer != index && nowMillis % messageIntervalMillis == 0) {
                sentMessages.add(new Message(index, peer, nowMillis));
                relays.get(index)
                        .sendMessage(
                                peer,
                                Lane.CONSENSUS,
                                ByteBuffer.allocate(5)
                                        .put((byte) 1)
                                        .putInt(nowMillis)
                                        .array());
            }
        }
    }
}
