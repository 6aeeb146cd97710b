package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;

import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.Message.MembershipState;
import io.seatlog.core.model.DiskState;
import io.seatlog.core.model.LogPosition;
import io.seatlog.core.model.Lookahead;
import io.seatlog.replica.PositionMarker;
import io.seatlog.replica.ReplicaStorage;
import io.seatlog.storage.SimulatedDisk;
import io.seatlog.storage.StorageException;
import org.jspecify.annotations.Nullable;

/** The machine of one replica: its disk, position marker and clock, which outlive the processes that run on it. */
final class Host implements PositionMarker {
    final int index;
    SimulatedDisk disk;
    long clockOffsetMicros;
    long extraSyncMicros;

    private final Cluster cluster;
    private final Context context;
    private @Nullable ReplicaProcess process;
    private @Nullable LogPosition marker;

    /** Whether the machine has rebooted since the log last said that the disk is current. */
    private boolean isUnverified;

    /** Counts starts and stops, so that a scheduled fault applies only to the state for which it was drawn. */
    private int generation;

    Host(Cluster cluster, int index) {
        this.cluster = cluster;
        this.context = cluster.context;
        this.index = index;
        disk = new SimulatedDisk(context.random().drawLong());
        Scenario scenario = context.scenario();
        ReplicaStorage.initializeDisk(
                disk, this, scenario.createConfig(index, Lookahead.AUTO), scenario.segmentBytes());
    }

    /** Returns null while the replica is down. */
    @Nullable
    ReplicaProcess getProcess() {
        return process;
    }

    long getWallMicros() {
        return Trace.EPOCH_MICROS + context.getTime() + clockOffsetMicros;
    }

    /** Does nothing if the replica is running. */
    void startProcess() {
        if (process == null) {
            generation++;
            runDiskOperation(() -> process = new ReplicaProcess(cluster, this));
        }
    }

    @Override
    public @Nullable LogPosition readPosition() {
        return marker;
    }

    @Override
    public void writePosition(LogPosition position) {
        marker = position;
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

    /** Acts as an operator who knows the truth. It stops the process if the disk needs a confirmation and deserves it. */
    void trustDiskIfCurrent() {
        if (!isUnverified || cluster.diskLosses.isLost(index)) {
            return;
        }
        stopProcess();
        printEvent("has its disk trusted");
        cluster.coverage.addCount(Coverage.Event.TRUSTED_DISK, 1);
        Scenario scenario = context.scenario();
        runDiskOperation(() -> {
            if (!ReplicaStorage.trustDisk(
                    disk, this, scenario.createConfig(index, Lookahead.AUTO), scenario.segmentBytes())) {
                throw new Violation(
                        Violation.Property.ROLLBACK_DETECTION, "R%d takes a current disk for a lost one", index);
            }
        });
    }

    void cutPower() {
        printEvent("loses power");
        stopProcess();
        marker = null;
        isUnverified = true;
    }

    /** Ends the process. The unsynced writes are dropped or torn, as after an I/O error, but the marker stays. */
    void stopProcess() {
        printEvent("crashes");
        generation++;
        if (process != null) {
            process.stop();
            process = null;
        }
        disk.crash();
    }

    /** Runs {@code action} after {@code delayMicros}, unless the replica has started or stopped by then. */
    void scheduleAction(long delayMicros, Runnable action) {
        int expectedGeneration = generation;
        context.scheduler().schedule(delayMicros, () -> {
            if (generation == expectedGeneration) {
                action.run();
            }
        });
    }

    /** Stops and later restarts the replica if an injected disk fault interrupts {@code operation}. */
    void runDiskOperation(Runnable operation) {
        try {
            operation.run();
        } catch (StorageException exception) {
            String message = String.valueOf(exception.getMessage());
            if (!message.contains("simulated I/O error") && !message.contains("simulated power loss")) {
                throw exception;
            }
            printEvent(message);
            if (context.scenario().faultKinds().contains(FaultKind.POWER_LOSS)) {
                cutPower();
            } else {
                stopProcess();
            }
            scheduleAction(context.random().drawLogUniform(MILLISECOND, SECOND), this::startProcess);
        }
    }

    void printEvent(String description) {
        context.trace().printEvent(() -> "R" + index + " HOST " + description);
    }
}
