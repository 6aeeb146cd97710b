package io.seatlog.simulator;

import io.seatlog.core.message.Message;
import io.seatlog.core.model.Proposal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/** Collects the proposals that one process may store in its reserve: those from peers that are requesting it. */
final class ReserveUsage {
    private final BitSet requestingPeers = new BitSet();
    private final List<Proposal> proposals = new ArrayList<>();

    void setRequesting(int peer, boolean isRequesting) {
        requestingPeers.set(peer, isRequesting);
    }

    void onMessage(int sender, Message message) {
        if (message instanceof Message.Heartbeat heartbeat) {
            setRequesting(sender, heartbeat.backlog().requestsReserve());
        } else if (requestingPeers.get(sender)) {
            listVotedProposals(message).forEach(proposals::add);
        }
    }

    List<Proposal> takeProposals() {
        List<Proposal> result = List.copyOf(proposals);
        proposals.clear();
        return result;
    }

    /** The reserve is not for pulls. */
    private static Stream<Proposal> listVotedProposals(Message message) {
        return switch (message) {
            case Message.PreAccept preAccept -> Stream.of(preAccept.proposal());
            case Message.Accept accept -> Stream.ofNullable(accept.proposal());
            case Message.Validate validate -> Stream.ofNullable(validate.proposal());
            case Message.RecoverOk reply ->
                reply.instances().stream().flatMap(report -> Stream.ofNullable(report.proposal()));
            default -> Stream.empty();
        };
    }
}
