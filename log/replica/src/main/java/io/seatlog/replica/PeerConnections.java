package io.seatlog.replica;

import io.seatlog.command.Epoch;
import io.seatlog.command.Member;
import io.seatlog.transport.relay.RelayTransport;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the transport connected to the members of the current epoch. Thread-safe. */
final class PeerConnections {
    private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);

    /** Within this time, a removed member that is running learns of its removal. */
    private static final long DISCONNECTION_DELAY_SECONDS = 10;

    private final RelayTransport transport;
    private final Map<Integer, InetSocketAddress> addresses = new HashMap<>();
    private final Set<Integer> removedIds = new HashSet<>();

    PeerConnections(RelayTransport transport) {
        this.transport = transport;
    }

    synchronized void startEpoch(Epoch epoch) {
        LOGGER.info(
                "Epoch {} has the cluster version {} and the members {}{}",
                epoch.number(),
                epoch.clusterVersion(),
                epoch.members().stream()
                        .map(member -> member.id() + "=" + member.name())
                        .toList(),
                epoch.getLearners().stream()
                        .map(learner -> ", and the learner " + learner.id() + "=" + learner.name())
                        .collect(Collectors.joining()));
        for (Member member : epoch.listReplicas()) {
            if (!member.host().isEmpty()) {
                addresses.put(member.id(), InetSocketAddress.createUnresolved(member.host(), member.peerPort()));
            }
        }
        transport.startEpoch(
                epoch.number(), epoch.members().stream().map(Member::id).toList());
        updateTransport();
        CompletableFuture.delayedExecutor(DISCONNECTION_DELAY_SECONDS, TimeUnit.SECONDS)
                .execute(() -> disconnectRemovedMembers(epoch));
    }

    private synchronized void disconnectRemovedMembers(Epoch epoch) {
        IntStream.range(0, epoch.nextMemberId())
                .filter(id -> !epoch.hasReplica(id))
                .forEach(removedIds::add);
        updateTransport();
    }

    private void updateTransport() {
        transport.updatePeers(addresses, removedIds::contains);
    }
}
