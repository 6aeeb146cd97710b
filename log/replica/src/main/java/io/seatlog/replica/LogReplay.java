package io.seatlog.replica;

import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.EnvelopeDecoder;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.LogPosition;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.protocol.ReplicaCore;
import io.seatlog.core.protocol.store.InstanceStore;
import io.seatlog.storage.CorruptedStorageException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Replays a log into a core, and checks that the records and the snapshot form one history. */
final class LogReplay {
    private final ReplicaCore core;
    private final EnvelopeDecoder decoder;
    private final long truncatedThrough;
    private long availableBytes;
    private long executableMicros = Long.MAX_VALUE;
    private LogPosition end = new LogPosition(0, 0);
    private @Nullable RuntimeException failure;

    /** @param maxStoreBytes the core gets no further instance once those above {@code snapshotWatermark} exceed this */
    LogReplay(ReplicaCore core, int replicaCount, long snapshotWatermark, long maxStoreBytes) {
        truncatedThrough = snapshotWatermark - Proposal.STALENESS_BOUND_MICROS;
        availableBytes = maxStoreBytes;
        this.core = core;
        this.decoder = new EnvelopeDecoder(replicaCount);
    }

    LogPosition getEnd() {
        return end;
    }

    /** Returns the last stored time, or Long.MAX_VALUE if only a release that stored no time has run with this log. */
    long getExecutableMicros() {
        return executableMicros;
    }

    /** Whether the core lacks instances that did not fit. It must not start then. */
    boolean hasOverflowed() {
        return availableBytes < 0;
    }

    void replayRecord(byte[] bytes) {
        Envelope record = decoder.decode(bytes);
        var position = new LogPosition(record.incarnation(), record.position());
        if (end.position() != 0 && (position.position() != end.position() + 1 || position.isBefore(end))) {
            throw new CorruptedStorageException(
                    "the log has %s after %s, expected consecutive positions".formatted(position, end));
        }
        end = position;
        for (Message message : record.messages()) {
            if (message instanceof Message.Payload(Proposal proposal)
                    && proposal.id().timestamp() > truncatedThrough) {
                availableBytes -= InstanceStore.getByteCount(proposal);
            } else if (message instanceof Message.MembershipState state
                    && state.limits().getMaximum() > 0) {
                executableMicros = state.storedTime().clusterMicros();
            }
        }
        if (failure == null && !hasOverflowed()) {
            try {
                core.replayRecord(record);
                return;
            } catch (RuntimeException exception) {
                failure = exception;
            }
        }
        // These records show another owner, a missing snapshot or a divergence.
        List<Message> messages =
                record.messages().stream().filter(Message::isLogOnly).toList();
        core.replayRecord(new Envelope(record.incarnation(), record.position(), messages));
    }

    /** An unexplained failure is not damage: a bug in the replay would move the files of every replica aside. */
    void checkComplete(boolean hasSnapshot) {
        if (!core.isLogComplete()) {
            throw new CorruptedStorageException("the log is truncated beyond the snapshot, which is missing or old");
        }
        if (hasSnapshot && end.position() == 0) {
            throw new CorruptedStorageException("there is a snapshot, but the log is missing or empty");
        }
        if (failure != null) {
            throw failure;
        }
    }
}
