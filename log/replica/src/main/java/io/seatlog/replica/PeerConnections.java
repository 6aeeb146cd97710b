package io.seatlog.replica;

import io.seatlog.command.Epoch;
import io.seatlog.command.Member;
import io.seatlog.transport.relay.RelayTransport;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the transport connected to the replicas of the current epoch, and lets it notify the former ones. */
final class PeerConnections {
    private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);

    private final RelayTransport transport;

    PeerConnections(RelayTransport transport) {
        this.transport = transport;
    }

    void startEpoch(Epoch epoch, List<Member> formerMembers) {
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
        transport.startEpoch(
                epoch.number(), epoch.members().stream().map(Member::id).toList());
        transport.updatePeers(
                Stream.concat(epoch.listReplicas().stream(), formerMembers.stream())
                        .filter(member -> !member.host().isEmpty())
                        .collect(Collectors.toMap(
                                Member::id,
                                member -> InetSocketAddress.createUnresolved(member.host(), member.peerPort()))),
                id -> id < epoch.nextMemberId() && !epoch.hasReplica(id));
    }
}
