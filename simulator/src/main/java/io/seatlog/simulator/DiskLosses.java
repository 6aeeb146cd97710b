package io.seatlog.simulator;

import io.seatlog.command.LogStatus;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.message.Message.MembershipState;
import io.seatlog.core.message.Message.ProbeReply;
import io.seatlog.simulator.Violation.Property;
import io.seatlog.storage.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Damages disks within the fault model: at most f replicas have lost state and not finished rejoining, and a peer that
 * saw the lost writes answers the probe of a replica that was rolled back.
 */
final class DiskLosses {
    private record Backup(SimulatedDisk disk, long incarnation, long position) {
        boolean isOlderThan(long otherIncarnation, long otherPosition) {
            return otherIncarnation > incarnation || (otherIncarnation == incarnation && otherPosition > position);
        }
    }

    private static final class Replica {
        @Nullable
        Envelope lastRecord;

        @Nullable
        MembershipState membership;

        @Nullable
        Backup backup;

        /** The backup that the disk was rolled back to, until the replica has detected that. */
        @Nullable
        Backup undetectedBackup;

        int witness;

        /** The peers whose probe replies have arrived without exposing the rollback. */
        int unawareMask;
    }

    private final Context context;
    private final List<Replica> replicas = new ArrayList<>();
    private int lostMask;

    DiskLosses(Context context) {
        this.context = context;
        for (int index = 0; index < context.scenario().getReplicaCount(); index++) {
            replicas.add(new Replica());
        }
    }

    /** Returns the replicas that may have lost state, and have not voted since. */
    int getLostMask() {
        return lostMask;
    }

    boolean wipeDisk(Host host) {
        if (!beginLoss(host, "has its disk wiped")) {
            return false;
        }
        host.disk = new SimulatedDisk(context.random().drawLong());
        return true;
    }

    boolean flipBit(Host host) {
        if (!beginLoss(host, "has a bit flipped")) {
            return false;
        }
        host.disk.flipRandomBit();
        return true;
    }

    /** Restores the backup of the disk if a peer can expose that, and takes a backup if there is none. */
    boolean rollBackDisk(Host host) {
        Replica replica = replicas.get(host.index);
        Backup backup = replica.backup;
        if (backup == null) {
            Envelope record = replica.lastRecord;
            if (record != null && host.getProcess() != null && !isLost(host.index)) {
                replica.backup = new Backup(host.disk.copy(), record.incarnation(), record.position());
            }
            return false;
        }
        int witness = findWitness(host.index, backup);
        if (witness < 0 || !beginLoss(host, "is rolled back to record " + backup.position)) {
            return false;
        }
        host.disk = backup.disk;
        replica.backup = null;
        replica.undetectedBackup = backup;
        replica.witness = witness;
        replica.unawareMask = 0;
        return true;
    }

    void onStarted(int index, LogStatus.State state) {
        Replica replica = replicas.get(index);
        replica.lastRecord = null;
        if (state == LogStatus.State.REJOINING) {
            replica.undetectedBackup = null;
        }
    }

    void onRecordSynced(int index, Envelope record) {
        Replica replica = replicas.get(index);
        replica.lastRecord = record;
        for (Message message : record.messages()) {
            if (message instanceof MembershipState state) {
                replica.membership = state;
                replica.undetectedBackup = state.hasLostState() ? null : replica.undetectedBackup;
            }
        }
    }

    void onEnvelopeSent(int sender, Envelope envelope) {
        if (isLost(sender) && envelope.messages().stream().anyMatch(DiskLosses::isSentByVoter)) {
            if (replicas.get(sender).undetectedBackup != null) {
                throw new Violation(Property.ROLLBACK_DETECTION, "R%d votes with a disk that was rolled back", sender);
            }
            context.trace().printEvent(() -> "R" + sender + " HOST has rejoined");
            lostMask &= ~(1 << sender);
        }
    }

    /** Returns false for a probe reply that would complete a quorum in which no reply exposes a rollback. */
    boolean admitEnvelope(int sender, int receiver, Envelope envelope) {
        Replica replica = replicas.get(receiver);
        Backup backup = replica.undetectedBackup;
        if (backup == null) {
            return true;
        }
        for (Message message : envelope.messages()) {
            if (message instanceof ProbeReply reply
                    && !backup.isOlderThan(reply.incarnations().get(receiver), reply.position())) {
                if (context.scenario().thresholds().isQuorum(replica.unawareMask | 1 << sender | 1 << receiver)) {
                    return false;
                }
                replica.unawareMask |= 1 << sender;
            }
        }
        return true;
    }

    private static boolean isSentByVoter(Message message) {
        return message instanceof Heartbeat heartbeat && heartbeat.announcement() != null;
    }

    private boolean isLost(int index) {
        return (lostMask >> index & 1) != 0;
    }

    private int findWitness(int index, Backup backup) {
        for (int peer = 0; peer < replicas.size(); peer++) {
            MembershipState state = replicas.get(peer).membership;
            if (peer != index
                    && !isLost(peer)
                    && state != null
                    && backup.isOlderThan(
                            state.incarnations().get(index), state.positions().get(index))) {
                return peer;
            }
        }
        return -1;
    }

    private boolean beginLoss(Host host, String description) {
        int newMask = lostMask | 1 << host.index;
        if (Integer.bitCount(newMask) > context.scenario().thresholds().maxFailures()
                || replicas.stream().anyMatch(other -> other.undetectedBackup != null && other.witness == host.index)) {
            return false;
        }
        lostMask = newMask;
        replicas.get(host.index).membership = null;
        host.stopProcess();
        host.printEvent(description);
        return true;
    }
}
