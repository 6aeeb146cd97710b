package io.seatlog.simulator;

import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.Abstain;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.message.Message.MembershipState;
import io.seatlog.core.message.Message.Vote;
import io.seatlog.core.model.DiskState;
import io.seatlog.core.model.LogPosition;
import io.seatlog.simulator.Violation.Property;
import io.seatlog.storage.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;

/** Damages disks within the fault model: at most f replicas have lost state and not voted since. */
final class DiskLosses {
    /** A copy of a disk, and the fields of {@link Replica} at that time. */
    record Image(SimulatedDisk disk, LogPosition synced, boolean hasForgotten, long rejoinThrough) {}

    private static final class Replica {
        LogPosition synced = new LogPosition(0, 1);

        /** The highest log position that the replica has sent to a peer. */
        LogPosition revealed = new LogPosition(0, 0);

        /** Whether the disk lacks a revealed record, and no rejoin has ended since. */
        boolean hasForgotten;

        long rejoinThrough;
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

    boolean isLost(int index) {
        return (lostMask >> index & 1) != 0;
    }

    boolean wipeDisk(Machine machine) {
        if (!beginLoss(machine, "has its disk wiped")) {
            return false;
        }
        machine.disk = new SimulatedDisk(context.random().drawLong());
        replicas.get(machine.index).hasForgotten = true;
        replicas.get(machine.index).rejoinThrough = 0;
        return true;
    }

    boolean flipBit(Machine machine) {
        if (!beginLoss(machine, "has a bit flipped")) {
            return false;
        }
        machine.disk.flipRandomBit();
        machine.hasFlippedBit = true;
        return true;
    }

    Image captureImage(Machine machine) {
        Replica replica = replicas.get(machine.index);
        return new Image(machine.disk.copy(), replica.synced, replica.hasForgotten, replica.rejoinThrough);
    }

    boolean rollBackDisk(Machine machine, Image image) {
        if (!beginLoss(machine, "is rolled back to " + image.synced)) {
            return false;
        }
        machine.disk = image.disk.copy();
        machine.disk.crash();
        Replica replica = replicas.get(machine.index);
        replica.hasForgotten = image.hasForgotten || image.synced.isBefore(replica.revealed);
        replica.synced = image.synced;
        replica.rejoinThrough = image.rejoinThrough;
        return true;
    }

    void onRecordSynced(int index, Envelope record) {
        Replica replica = replicas.get(index);
        replica.synced = new LogPosition(record.incarnation(), record.position());
        for (Message message : record.messages()) {
            if (message instanceof MembershipState state) {
                replica.hasForgotten &=
                        state.diskState() != DiskState.CURRENT || state.rejoinThrough() <= replica.rejoinThrough;
                replica.rejoinThrough = state.rejoinThrough();
            }
        }
    }

    void onEnvelopeSent(int sender, Envelope envelope) {
        Replica replica = replicas.get(sender);
        var position = new LogPosition(envelope.incarnation(), envelope.position());
        if (envelope.position() > 0 && replica.revealed.isBefore(position)) {
            replica.revealed = position;
        }
        if (isLost(sender) && envelope.messages().stream().anyMatch(DiskLosses::isSentByVoter)) {
            if (replica.hasForgotten) {
                throw new Violation(Property.ROLLBACK_DETECTION, "R%d votes with a disk that has lost records", sender);
            }
            context.trace().printEvent(() -> "R" + sender + " HOST has rejoined");
            lostMask &= ~(1 << sender);
        }
    }

    private boolean beginLoss(Machine machine, String description) {
        int newMask = lostMask | 1 << machine.index;
        if (Integer.bitCount(newMask) > context.scenario().thresholds().maxFailures()) {
            return false;
        }
        lostMask = newMask;
        machine.stopProcess();
        machine.printEvent(description);
        return true;
    }

    static boolean isSentByVoter(Message message) {
        return message instanceof Vote
                || message instanceof Abstain
                || (message instanceof Heartbeat heartbeat && heartbeat.announcement() != null);
    }
}
