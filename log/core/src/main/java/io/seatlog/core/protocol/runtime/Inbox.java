package io.seatlog.core.protocol.runtime;

import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.AcceptNop;
import io.seatlog.core.message.Message.AcceptNopOk;
import io.seatlog.core.message.Message.CommitNop;
import io.seatlog.core.message.Message.InstanceReport;
import io.seatlog.core.message.Message.Pull;
import io.seatlog.core.message.Message.RecoverOk;
import io.seatlog.core.message.MessageSizes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Limits the messages that one turn handles. A turn sends nothing until it ends, so a long one looks like a failure.
 *
 * <p>The excess is deferred, in order per peer and round-robin between peers. To the protocol that is a network delay.
 */
public final class Inbox {
    static final int MAX_MESSAGES_PER_TURN = 4_000;

    public interface Handler {
        void handleEnvelope(int sender, Envelope envelope);
    }

    private record Deferred(Envelope envelope, long byteCount) {}

    private final long maxDeferredBytes;
    private final Handler handler;
    private final List<Queue<Deferred>> queues = new ArrayList<>();
    private int deferredMask;
    private long deferredBytes;
    private int handledCount;
    private int nextSender;

    /** @param maxDeferredBytes beyond it, envelopes are handled regardless of the turn's length, and the driver's queue takes the backlog */
    public Inbox(int replicaCount, long maxDeferredBytes, Handler handler) {
        this.maxDeferredBytes = maxDeferredBytes;
        this.handler = handler;
        for (int sender = 0; sender < replicaCount; sender++) {
            queues.add(new ArrayDeque<>());
        }
    }

    public void addEnvelope(int sender, Envelope envelope) {
        if (deferredMask == 0 && handledCount < MAX_MESSAGES_PER_TURN) {
            handleEnvelope(sender, envelope);
            return;
        }
        long byteCount = 0;
        for (Message message : envelope.messages()) {
            byteCount += estimateHeapBytes(message);
        }
        queues.get(sender).add(new Deferred(envelope, byteCount));
        deferredMask |= 1 << sender;
        deferredBytes += byteCount;
        handleDeferredEnvelopes();
    }

    public void handleDeferredEnvelopes() {
        while (deferredMask != 0 && (handledCount < MAX_MESSAGES_PER_TURN || deferredBytes > maxDeferredBytes)) {
            int sender = nextSender;
            nextSender = (sender + 1) % queues.size();
            Deferred deferred = queues.get(sender).poll();
            if (deferred != null) {
                deferredMask &= queues.get(sender).isEmpty() ? ~(1 << sender) : -1;
                deferredBytes -= deferred.byteCount;
                handleEnvelope(sender, deferred.envelope);
            }
        }
    }

    /** Returns the peers that have deferred envelopes. */
    public int getDeferredMask() {
        return deferredMask;
    }

    public void finishTurn() {
        handledCount = 0;
    }

    private void handleEnvelope(int sender, Envelope envelope) {
        for (Message message : envelope.messages()) {
            handledCount += 1 + countElements(message);
        }
        handler.handleEnvelope(sender, envelope);
    }

    /** {@link MessageSizes} has a constant for an answer to Recover, which can hold 8 MiB of batches. */
    private static long estimateHeapBytes(Message message) {
        long byteCount = MessageSizes.estimateBytes(message);
        if (message instanceof RecoverOk ok) {
            for (InstanceReport report : ok.instances()) {
                byteCount += report.proposal() == null
                        ? 0
                        : report.proposal().batch().getByteCount();
            }
        }
        return byteCount;
    }

    /** One message about a range takes as long as a message for each of its elements. */
    private static int countElements(Message message) {
        return switch (message) {
            case RecoverOk ok -> ok.instances().size();
            case Pull pull -> pull.undecided().size();
            case AcceptNop accept -> accept.intervals().size();
            case AcceptNopOk ok -> ok.intervals().size();
            case CommitNop commit -> commit.intervals().size();
            default -> 0;
        };
    }
}
