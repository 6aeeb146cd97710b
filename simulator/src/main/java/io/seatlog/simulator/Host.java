package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;

import io.seatlog.core.model.Lookahead;
import io.seatlog.replica.ReplicaStorage;
import io.seatlog.storage.SimulatedDisk;
import io.seatlog.storage.StorageException;
import org.jspecify.annotations.Nullable;

/** The machine of one replica: its disk and its clock, which outlive the processes that run on it. */
final class Host {
    final int index;
    SimulatedDisk disk;
    long clockOffsetMicros;
    long extraSyncMicros;

    private final Cluster cluster;
    private final Context context;
    private @Nullable ReplicaProcess process;

    /** Counts starts and stops, so that a scheduled fault applies only to the state for which it was drawn. */
    private int generation;

    Host(Cluster cluster, int index) {
        this.cluster = cluster;
        this.context = cluster.context;
        this.index = index;
        disk = new SimulatedDisk(context.random().drawLong());
        Scenario scenario = context.scenario();
        ReplicaStorage.initializeDisk(disk, scenario.createConfig(index, Lookahead.AUTO), scenario.segmentBytes());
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

    /** Cuts the power, which ends the process and drops or tears the unsynced writes. */
    void stopProcess() {
        printEvent("loses power");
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
            stopProcess();
            scheduleAction(context.random().drawLogUniform(MILLISECOND, SECOND), this::startProcess);
        }
    }

    void printEvent(String description) {
        context.trace().printEvent(() -> "R" + index + " HOST " + description);
    }
}
