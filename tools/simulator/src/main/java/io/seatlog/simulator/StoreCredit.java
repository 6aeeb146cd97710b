package io.seatlog.simulator;

import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.model.HeapBudget;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.LogPosition;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.protocol.store.InstanceStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes by how much the instance store of one process may grow although it is full. Only proposals that it has stored count,
 * and only if their sender had requested the reserve, or had not reported the truncation of what the process lacks.
 */
final class StoreCredit {
    /** The protocol handles a message within this many outputs, even if it defers the backlog of a pause. */
    private static final int MAX_PENDING_OUTPUTS = 32;

    /** @param openThrough see {@link ReserveRequests#findOpenThrough} */
    private record Report(long truncatedThrough, @Nullable Long openThrough) {
        static final Report WITHOUT_CREDIT = new Report(Long.MAX_VALUE, null);

        Report mergeWith(Report other) {
            return new Report(
                    Math.min(truncatedThrough, other.truncatedThrough),
                    openThrough != null ? openThrough : other.openThrough);
        }
    }

    private record PeerState(Report report, LogPosition position, long sentAt, long receivedAt) {}

    private record Delivery(Report report, long outputCount) {}

    private record StoredProposal(Proposal proposal, Report report) {}

    private final int self;
    private final HeapBudget heap;
    private final LongSupplier contactMicros;
    private final ReserveRequests requests;
    private final Map<Integer, PeerState> peers = new HashMap<>();
    private final Map<InstanceId, Delivery> deliveries = new HashMap<>();
    private final List<StoredProposal> storedProposals = new ArrayList<>();
    private long outputCount;

    /** @param contactMicros for how long after its arrival a heartbeat gives credit */
    StoreCredit(int self, HeapBudget heap, LongSupplier contactMicros, ReserveRequests requests) {
        this.self = self;
        this.heap = heap;
        this.contactMicros = contactMicros;
        this.requests = requests;
    }

    void onEnvelopeReceived(int sender, Envelope envelope, long monotonicMicros) {
        for (Message message : envelope.messages()) {
            PeerState peer = peers.get(sender);
            if (message instanceof Heartbeat heartbeat) {
                recordHeartbeat(
                        sender,
                        heartbeat,
                        new LogPosition(envelope.incarnation(), envelope.position()),
                        monotonicMicros);
            } else if (peer != null && monotonicMicros - peer.receivedAt <= contactMicros.getAsLong()) {
                listVotedProposals(message).forEach(proposal -> recordDelivery(proposal, peer.report));
                if (message instanceof Message.Payload(Proposal proposal)) {
                    // The reserve is not for pulls.
                    recordDelivery(proposal, new Report(peer.report.truncatedThrough, null));
                }
            }
        }
    }

    /** Takes the log records of one output of the protocol. */
    void onOutput(List<Message> records) {
        for (Message record : records) {
            if (record instanceof Message.Payload(Proposal proposal)) {
                Delivery delivery = deliveries.get(proposal.id());
                Report report = proposal.id().coordinator() == self ? new Report(0, null) : Report.WITHOUT_CREDIT;
                storedProposals.add(
                        new StoredProposal(proposal, delivery == null ? report : report.mergeWith(delivery.report)));
            }
        }
        if (++outputCount % MAX_PENDING_OUTPUTS == 0) {
            deliveries.values().removeIf(delivery -> outputCount - delivery.outputCount > MAX_PENDING_OUTPUTS);
        }
    }

    /**
     * Returns {@code previousBytes} plus the credit for the proposals that were stored since the last call.
     *
     * @param minTimestamp proposals up to this timestamp get credit only from the reserve
     */
    long takeAllowedBytes(long previousBytes, long decidedWatermark, long minTimestamp) {
        long allowedBytes = previousBytes;
        for (StoredProposal stored : storedProposals) {
            long timestamp = stored.proposal.id().timestamp();
            boolean isVoteRequired = timestamp > minTimestamp && stored.report.truncatedThrough <= decidedWatermark;
            if (isVoteRequired || canUseReserve(allowedBytes, timestamp, stored.report.openThrough)) {
                allowedBytes += InstanceStore.getByteCount(stored.proposal);
            }
        }
        storedProposals.clear();
        return allowedBytes;
    }

    private boolean canUseReserve(long storeBytes, long timestamp, @Nullable Long openThrough) {
        return openThrough != null
                && storeBytes - heap.maxStoreBytes()
                        <= heap.reserveBytes() + (timestamp <= openThrough ? heap.getOpenReserveBytes() : 0);
    }

    private void recordHeartbeat(int sender, Heartbeat heartbeat, LogPosition position, long receivedAt) {
        var report = new Report(heartbeat.truncatedThrough(), requests.findOpenThrough(sender, heartbeat));
        long sentAt = heartbeat.clock().monotonicMicros();
        PeerState peer = peers.get(sender);
        // The protocol may use or ignore an overtaken heartbeat.
        boolean isOvertaken = peer != null
                && (position.equals(peer.position) ? sentAt < peer.sentAt : position.isBefore(peer.position));
        peers.put(
                sender,
                peer != null && isOvertaken
                        ? new PeerState(peer.report.mergeWith(report), peer.position, peer.sentAt, receivedAt)
                        : new PeerState(report, position, sentAt, receivedAt));
    }

    private void recordDelivery(Proposal proposal, Report report) {
        deliveries.merge(
                proposal.id(),
                new Delivery(report, outputCount),
                (earlier, _) -> new Delivery(earlier.report.mergeWith(report), outputCount));
    }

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
