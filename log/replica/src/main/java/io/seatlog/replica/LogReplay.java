package io.seatlog.replica;

import com.google.common.collect.FluentIterable;
import io.seatlog.core.checkpoint.CheckpointEvent;
import io.seatlog.core.checkpoint.CheckpointStore;
import io.seatlog.core.checkpoint.TableRestorer;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.EnvelopeDecoder;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.LogPosition;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.Seal;
import io.seatlog.core.protocol.ReplicaCore;
import io.seatlog.core.protocol.store.InstanceStore;
import io.seatlog.storage.CorruptedStorageException;
import io.seatlog.storage.WriteAheadLog;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Replays a log into the core of its last epoch, and checks that the records and the snapshot form one history. */
final class LogReplay {
    private final EnvelopeDecoder decoder;
    private final @Nullable TableRestorer table;
    private final int firstReplicaCount;
    private final long seed;
    private final AtomicReference<Iterable<byte[]>> records = new AtomicReference<>(List.of());
    private ReplicaCore core;
    private boolean needsEarlierEpoch;
    private long availableBytes;
    private long executableMicros = Long.MAX_VALUE;
    private long lastEpochNumber;
    private LogPosition end = new LogPosition(0, 0);
    private @Nullable RuntimeException failure;

    /**
     * @param config that of the first epoch
     * @param maxStoreBytes a core that {@link #needsEarlierEpoch} can drop no instance, so it gets no more than this
     */
    LogReplay(CoreConfig config, CheckpointStore checkpoints, long maxStoreBytes, long seed) {
        table = checkpoints.openSavedCheckpoint();
        CheckpointEvent.Saved saved = getSaved();
        this.seed = seed;
        availableBytes = maxStoreBytes;
        core = new ReplicaCore(
                saved == null ? config : config.enterEpoch(saved.snapshot().epochState()), saved, seed);
        firstReplicaCount = config.getReplicaCount();
        decoder = new EnvelopeDecoder(firstReplicaCount);
    }

    /** Returns the checkpoint that the log continues, whose parts can be read after {@link #checkComplete}. */
    CheckpointEvent.@Nullable Saved getSaved() {
        return table == null ? null : table.getSaved();
    }

    long getRestoredTableBytes() {
        return table == null ? 0 : table.getRestoredBytes();
    }

    ReplicaCore getCore() {
        return core;
    }

    /** Whether only an execution of the earlier records can tell if they determine the state at the start of the last epoch. */
    boolean needsEarlierEpoch() {
        return needsEarlierEpoch || hasOverflowed();
    }

    LogPosition getEnd() {
        return end;
    }

    /** Returns the last stored time, or Long.MAX_VALUE if only a release that stored no time has run with this log. */
    long getExecutableMicros() {
        return executableMicros;
    }

    /** Whether the core lacks instances that did not fit. It must not start then. */
    private boolean hasOverflowed() {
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
        if (table != null) {
            table.addProposals(record);
        }
        lastEpochNumber = record.epoch().number();
        if (lastEpochNumber < core.getConfig().getEpoch().number()) {
            return;
        }
        if (lastEpochNumber > core.getConfig().getEpoch().number()) {
            startEpoch(record);
        }
        for (Message message : record.messages()) {
            if (message instanceof Message.Payload(Proposal proposal) && needsEarlierEpoch) {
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
        core.replayRecord(record.withMessages(messages));
    }

    private void startEpoch(Envelope record) {
        if (!(record.messages().getFirst() instanceof Message.EpochStarted(Seal seal, boolean hasState))) {
            throw new CorruptedStorageException(
                    "the log is truncated within epoch %d, but the snapshot is missing or older"
                            .formatted(lastEpochNumber));
        }
        ReplicaCore next = failure == null && !hasOverflowed()
                ? core.continueReplay(
                        seal, hasState, viewRecords(core.getConfig().getEpoch().number()))
                : null;
        if (next != null) {
            core = next;
            return;
        }
        // Release 0.5.0 logged hasState as false if its executor was late, although the records determine the state.
        needsEarlierEpoch = hasState
                || (lastEpochNumber == core.getConfig().getEpoch().number() + 1
                        && core.isDecidedThrough(seal.getEndMicros()));
        core = new ReplicaCore(core.getConfig().enterEpoch(seal), null, seed);
    }

    /** See {@link ReplicaCore#finishReplay}. */
    boolean finishReplay(WriteAheadLog log) {
        records.set(log.viewRecords());
        return core.finishReplay(viewRecords(lastEpochNumber));
    }

    /** The view can be read after {@link #finishReplay}. It must not keep this object and its table on the heap. */
    private Iterable<Envelope> viewRecords(long epochNumber) {
        var recordDecoder = new EnvelopeDecoder(firstReplicaCount);
        return FluentIterable.from(List.of(records))
                .transformAndConcat(AtomicReference::get)
                .transform(recordDecoder::decode)
                .filter(record -> record.epoch().number() == epochNumber);
    }

    /** An unexplained failure is not damage: a bug in the replay would move the files of every replica aside. */
    void checkComplete() {
        if (!core.isLogComplete()) {
            throw new CorruptedStorageException("the log is truncated beyond the snapshot, which is missing or old");
        }
        if (table != null && end.position() == 0) {
            throw new CorruptedStorageException("there is a snapshot, but the log is missing or empty");
        }
        if (end.position() != 0
                && lastEpochNumber != core.getConfig().getEpoch().number()) {
            throw new CorruptedStorageException("the log ends in epoch %d, expected epoch %d"
                    .formatted(lastEpochNumber, core.getConfig().getEpoch().number()));
        }
        if (table != null && !table.finishTable()) {
            throw new CorruptedStorageException("the log lacks instances whose request IDs the snapshot needs");
        }

        if (failure != null) {
            throw failure;
        }
    }
}
