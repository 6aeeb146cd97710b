package io.seatlog.replica;

import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.EnvelopeDecoder;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.LogPosition;
import io.seatlog.core.protocol.ReplicaCore;
import io.seatlog.storage.CorruptedStorageException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Replays a log into a core, and checks that the records and the snapshot form one history. */
final class LogReplay {
    private final ReplicaCore core;
    private final EnvelopeDecoder decoder;
    private LogPosition end = new LogPosition(0, 0);
    private @Nullable RuntimeException failure;

    LogReplay(ReplicaCore core, int replicaCount) {
        this.core = core;
        this.decoder = new EnvelopeDecoder(replicaCount);
    }

    LogPosition getEnd() {
        return end;
    }

    void replayRecord(byte[] bytes) {
        Envelope record = decoder.decode(bytes);
        var position = new LogPosition(record.incarnation(), record.position());
        if (end.position() != 0 && (position.position() != end.position() + 1 || position.isBefore(end))) {
            throw new CorruptedStorageException(
                    "the log has %s after %s, expected consecutive positions".formatted(position, end));
        }
        end = position;
        if (failure == null) {
            try {
                core.replayRecord(record);
                return;
            } catch (RuntimeException exception) {
                failure = exception;
            }
        }
        // The cause may be another owner or a missing snapshot, which only these records show.
        List<Message> messages = record.messages().stream()
                .filter(message ->
                        message instanceof Message.MembershipState || message instanceof Message.SnapshotSaved)
                .toList();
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
