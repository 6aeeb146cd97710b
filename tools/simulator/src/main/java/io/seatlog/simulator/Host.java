package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;

import io.seatlog.core.model.Lookahead;
import io.seatlog.replica.ReplicaStorage;
import io.seatlog.storage.StorageException;
import org.jspecify.annotations.Nullable;

/** Starts and stops the processes of one machine. */
final class Host extends Machine {
    private final Checkers checkers;
    private final Network network;
    private @Nullable ReplicaProcess process;
    /** Counts starts and stops, so that a scheduled fault applies only to the state for which it was drawn. */
    private int generation;

    Host(Context context, int index, Checkers checkers, Network network) {
        super(context, index);
        this.checkers = checkers;
        this.network = network;
    }

    /** Returns null while the replica is down. */
    @Nullable
    ReplicaProcess getProcess() {
        return process;
    }

    /** Does nothing if the replica is running. */
    void startProcess() {
        if (process == null) {
            generation++;
            runDiskOperation(() -> process = new ReplicaProcess(this, checkers, network));
        }
    }

    /** Acts as an operator who knows the truth. It stops the process if the disk needs a confirmation and deserves it. */
    void trustDiskIfCurrent() {
        if (!isUnverified() || checkers.diskLosses.isLost(index)) {
            return;
        }
        stopProcess();
        printEvent("has its disk trusted");
        checkers.coverage.addCount(Coverage.Event.TRUSTED_DISK, 1);
        Scenario scenario = context.scenario();
        runDiskOperation(() -> {
            if (!ReplicaStorage.trustDisk(
                    disk, this, scenario.createConfig(index, Lookahead.AUTO, admissionStep), scenario.segmentBytes())) {
                throw new Violation(
                        Violation.Property.ROLLBACK_DETECTION, "R%d takes a current disk for a lost one", index);
            }
        });
    }

    @Override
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

    @Override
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
}
