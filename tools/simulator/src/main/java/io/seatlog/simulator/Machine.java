package io.seatlog.simulator;

import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.Message.MembershipState;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.DiskState;
import io.seatlog.core.model.Lookahead;
import io.seatlog.replica.PositionMarker;
import io.seatlog.replica.ReplicaStorage;
import io.seatlog.storage.Quarantine;
import io.seatlog.storage.SimulatedDisk;
import org.jspecify.annotations.Nullable;

/** The disk, position marker and clock of one replica, which outlive the processes that use them. */
abstract class Machine implements PositionMarker {
    final Context context;
    final int index;
    SimulatedDisk disk;
    long clockOffsetMicros;
    long extraSyncMicros;

    /** Each step of each thread waits up to this long for a core, as on a saturated machine. */
    long maxSchedulingMicros;
    /** How long the executor takes to restore a snapshot, as with a large state. */
    long restoreMicros;

    /** Applies from the next start. A run at a fraction of the real rates uses that fraction of the default. */
    int admissionStep = CoreConfig.DEFAULT_ADMISSION_STEP;

    @Nullable
    Bottleneck bottleneck;

    /** Stays set, since a rollback can bring the damage back. */
    boolean hasFlippedBit;

    private @Nullable Value marker;

    /** Whether the machine has rebooted since the log last said that the disk is current. */
    private boolean isUnverified;

    Machine(Context context, int index) {
        this.context = context;
        this.index = index;
        disk = new SimulatedDisk(context.random().drawLong());
        Scenario scenario = context.scenario();
        ReplicaStorage.initializeDisk(
                disk, this, scenario.createConfig(index, Lookahead.AUTO, admissionStep), scenario.segmentBytes());
    }

    /** Ends the process. The unsynced writes are dropped or torn, as after an I/O error, but the marker stays. */
    abstract void stopProcess();

    /** Stops and later restarts the replica if an injected disk fault interrupts {@code operation}. */
    abstract void runDiskOperation(Runnable operation);

    void cutPower() {
        printEvent("loses power");
        stopProcess();
        marker = null;
        isUnverified = true;
    }

    long getWallMicros() {
        return Trace.EPOCH_MICROS + context.getTime() + clockOffsetMicros;
    }

    @Override
    public @Nullable Value readValue() {
        return marker;
    }

    @Override
    public void writeValue(Value value) {
        marker = value;
    }

    /** A replica that rejoins without a cause passes all other checks, but has lost its votes. */
    void checkNoFalseDamage() {
        if (!hasFlippedBit && Quarantine.hasDamagedFiles(disk)) {
            throw new Violation(
                    Violation.Property.ROLLBACK_DETECTION, "R%d takes an intact disk for a damaged one", index);
        }
    }

    boolean isUnverified() {
        return isUnverified;
    }

    void onRecordSynced(Envelope record) {
        isUnverified = isUnverified
                && record.messages().stream()
                        .noneMatch(message ->
                                message instanceof MembershipState state && state.diskState() == DiskState.CURRENT);
    }

    void printEvent(String description) {
        context.trace().printEvent(() -> "R" + index + " HOST " + description);
    }
}
