package io.seatlog.core.protocol.runtime;

import static io.seatlog.core.message.MessageSizes.ENVELOPE_BYTES;

import io.seatlog.command.Epoch;
import io.seatlog.core.checkpoint.CheckpointTask;
import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.EpochTag;
import io.seatlog.core.message.Message;
import io.seatlog.core.message.MessageSizes;
import io.seatlog.core.model.LogPosition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Collects the effects of the protocol into an {@link Output}. */
public final class Outbox {
    /** A peer hears nothing until an envelope is complete, so on a slow link a larger one would miss its deadlines. */
    private static final int CONSENSUS_ENVELOPE_BYTES = 16 << 10;

    /** The header of an output with records, and the peers to which it reveals that position. */
    private record Header(long incarnation, long position, int openMask, long createdAt) {}

    private final int self;
    private final Epoch epoch;
    private final EpochTag tag;
    private final List<Output.Transmission> otherEpochTransmissions = new ArrayList<>();
    private final List<List<Message>> messagesByPeer = new ArrayList<>();
    private final List<List<Message>> bulkMessagesByPeer = new ArrayList<>();
    private final Queue<Message> ownMessages = new ArrayDeque<>();
    private final List<Message> records = new ArrayList<>();
    private final List<List<Message>> earlyMessagesByPeer = new ArrayList<>();
    private final Queue<Header> unsyncedHeaders = new ArrayDeque<>();
    private Header syncedHeader = new Header(0, 0, 0, 0);
    private List<ExecutorInput> executorInputs = new ArrayList<>();
    private List<CheckpointTask> checkpointTasks = new ArrayList<>();
    private long position;
    private long retainUntil;
    private long logTruncatedThrough;
    private boolean isTruncationPending;
    private boolean hasOwnCommit;

    public Outbox(int self, int replicaCount) {
        this(self, Epoch.createFirst(replicaCount, 0, 0));
    }

    public Outbox(int self, Epoch epoch) {
        this.self = self;
        this.epoch = epoch;
        tag = EpochTag.createForEpoch(epoch);
        for (int peer = 0; peer < epoch.listReplicas().size(); peer++) {
            messagesByPeer.add(new ArrayList<>());
            bulkMessagesByPeer.add(new ArrayList<>());
            earlyMessagesByPeer.add(new ArrayList<>());
        }
    }

    /** Appends to the log. The record is needed until a snapshot makes {@code timestamp} obsolete. */
    public void appendRecord(Message record, long timestamp) {
        records.add(record);
        retainUntil = Math.max(retainUntil, timestamp);
    }

    /** A message to this replica is handled in the same step, before any other input. */
    public void send(int replica, Message message) {
        (replica == self ? ownMessages : messagesByPeer.get(replica)).add(message);
    }

    /** Sends to a replica that need not be a member of this epoch, and reveals no log position. */
    public void sendToOtherEpoch(int memberId, List<Message> messages) {
        otherEpochTransmissions.add(new Output.Transmission(memberId, false, new Envelope(tag, 0, 0, messages)));
    }

    public void sendBulk(int peer, Message message) {
        bulkMessagesByPeer.get(peer).add(message);
    }

    public void sendToEach(int replicaMask, Message message) {
        for (int replica = 0; replica < messagesByPeer.size(); replica++) {
            if ((replicaMask >> replica & 1) != 0) {
                send(replica, message);
            }
        }
    }

    public void sendToAll(Message message) {
        sendToEach(-1, message);
    }

    public void sendToPeers(Message message) {
        sendToEach(~(1 << self), message);
    }

    /** Sends to all peers without waiting for the log. See {@link Output#earlyTransmissions}. */
    public void sendEarly(Message message) {
        earlyMessagesByPeer.forEach(messages -> messages.add(message));
    }

    public void sendEarly(int peer, Message message) {
        earlyMessagesByPeer.get(peer).add(message);
    }

    public void sendToExecutor(ExecutorInput input) {
        executorInputs.add(input);
        hasOwnCommit |= input instanceof ExecutorInput.Committed committed
                && committed.id().coordinator() == self;
    }

    public void addCheckpointTask(CheckpointTask task) {
        checkpointTasks.add(task);
    }

    /** The caller must append the state records in the same step, since their last copies may be deleted. */
    public void truncateLog(long through) {
        logTruncatedThrough = Math.max(logTruncatedThrough, through);
        isTruncationPending = true;
    }

    public @Nullable Message pollOwnMessage() {
        return ownMessages.poll();
    }

    public long getPosition() {
        return position;
    }

    public long getSyncedPosition() {
        return syncedHeader.position;
    }

    public void setSyncedPosition(long syncedPosition) {
        while (!unsyncedHeaders.isEmpty() && unsyncedHeaders.element().position <= syncedPosition) {
            syncedHeader = unsyncedHeaders.remove();
        }
    }

    /** Returns the monotonic time of the oldest output that waits for its sync, or Long.MAX_VALUE. */
    public long getOldestUnsyncedTime() {
        return unsyncedHeaders.isEmpty() ? Long.MAX_VALUE : unsyncedHeaders.element().createdAt;
    }

    public void restorePosition(long replayedPosition) {
        position = replayedPosition;
    }

    /** A peer for which {@code isPeerOpen} is false gets only probes, which do not reveal the log position. */
    public Output takeOutput(long incarnation, boolean canMarkPosition, IntPredicate isPeerOpen, long monotonicMicros) {
        return takeOutput(incarnation, canMarkPosition, isPeerOpen, monotonicMicros, -1, true);
    }

    /** Returns the peers with a message that cannot wait for the end of the turn. */
    public int findUrgentPeers(CriticalPeers criticalPeers) {
        int mask = 0;
        for (int peer = 0; peer < messagesByPeer.size(); peer++) {
            boolean isUrgent = !bulkMessagesByPeer.get(peer).isEmpty();
            for (Message message : messagesByPeer.get(peer)) {
                isUrgent |= !criticalPeers.canDeferMessage(peer, message);
            }
            mask |= isUrgent ? 1 << peer : 0;
        }
        return mask;
    }

    /** Whether the executor inputs include the commit of an own instance, for which a client waits. */
    public boolean hasOwnCommit() {
        return hasOwnCommit;
    }

    /**
     * Takes all records, and leaves the rest for a later output, except as follows.
     *
     * @param peerMask the peers whose messages are taken
     * @param takesLocalWork whether the executor inputs, the checkpoint tasks and the truncation are taken
     */
    public Output takeOutput(
            long incarnation,
            boolean canMarkPosition,
            IntPredicate isPeerOpen,
            long monotonicMicros,
            int peerMask,
            boolean takesLocalWork) {
        List<Output.LogRecord> logRecords = new ArrayList<>(1);
        for (List<Message> group : MessageSizes.splitMessages(records, ENVELOPE_BYTES)) {
            var envelope = new Envelope(tag, incarnation, ++position, group);
            logRecords.add(new Output.LogRecord(envelope, Math.max(retainUntil, logTruncatedThrough + 1)));
        }
        List<Output.Transmission> transmissions = new ArrayList<>(otherEpochTransmissions);
        otherEpochTransmissions.clear();
        int openMask = 0;
        for (int peer = 0; peer < messagesByPeer.size(); peer++) {
            boolean isOpen = isPeerOpen.test(peer);
            openMask |= isOpen && peer != self ? 1 << peer : 0;
            if ((peerMask >> peer & 1) == 0) {
                continue;
            }
            for (boolean isBulk : new boolean[] {false, true}) {
                List<Message> messages = (isBulk ? bulkMessagesByPeer : messagesByPeer).get(peer);
                if (!isOpen) {
                    messages.removeIf(message -> !message.isProbeTraffic());
                }
                for (List<Message> group :
                        MessageSizes.splitMessages(messages, isBulk ? ENVELOPE_BYTES : CONSENSUS_ENVELOPE_BYTES)) {
                    var envelope = new Envelope(tag, incarnation, isOpen ? position : 0, group);
                    transmissions.add(new Output.Transmission(epoch.getMemberId(peer), isBulk, envelope));
                }
                messages.clear();
            }
        }
        if (!logRecords.isEmpty()) {
            unsyncedHeaders.add(new Header(incarnation, position, openMask, monotonicMicros));
        }
        var output = new Output(
                logRecords,
                canMarkPosition && !logRecords.isEmpty() ? new LogPosition(incarnation, position) : null,
                transmissions,
                takeEarlyTransmissions(openMask),
                takesLocalWork ? executorInputs : new ArrayList<>(0),
                takesLocalWork ? checkpointTasks : List.of(),
                takesLocalWork && isTruncationPending ? logTruncatedThrough : 0);
        records.clear();
        retainUntil = 0;
        if (takesLocalWork) {
            executorInputs = new ArrayList<>();
            checkpointTasks = new ArrayList<>();
            isTruncationPending = false;
            hasOwnCommit = false;
        }
        return output;
    }

    /** A position that a crash can still lose would later look like a rolled-back disk, so these repeat the last synced one. */
    private List<Output.Transmission> takeEarlyTransmissions(int openMask) {
        List<Output.Transmission> transmissions = new ArrayList<>(0);
        for (int peer = 0; peer < earlyMessagesByPeer.size(); peer++) {
            List<Message> messages = earlyMessagesByPeer.get(peer);
            if (!messages.isEmpty() && ((openMask & syncedHeader.openMask) >> peer & 1) != 0) {
                for (List<Message> group : MessageSizes.splitMessages(messages, CONSENSUS_ENVELOPE_BYTES)) {
                    var envelope = new Envelope(tag, syncedHeader.incarnation, syncedHeader.position, group);
                    transmissions.add(new Output.Transmission(epoch.getMemberId(peer), false, envelope));
                }
            }
            messages.clear();
        }
        return transmissions;
    }
}
