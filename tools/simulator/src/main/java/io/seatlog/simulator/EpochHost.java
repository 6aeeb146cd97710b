package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;

import io.seatlog.command.Epoch;
import io.seatlog.command.EpochSupport;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.Lookahead;
import io.seatlog.core.model.Membership;
import io.seatlog.replica.ReplicaStorage;
import io.seatlog.storage.StorageException;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The machine of one member ID, which is its index, in a cluster whose epoch changes. */
final class EpochHost extends Machine {
    /** That of the installed binary. */
    int maxClusterVersion = Epoch.FIRST_CLUSTER_VERSION;

    /** The removed members that its configuration file no longer lists, and so has no connection to. */
    int unlistedMask;

    /** See {@link EpochSupport#getHistoryMicros}. */
    long historyMicros = Long.MAX_VALUE;

    /** The epoch of its configuration file. */
    long configuredEpochNumber = Epoch.FIRST_NUMBER;

    /** Whether its last process has stopped because the binary is too old. */
    boolean isTooOld;

    /** Applied at each start. */
    UnaryOperator<CoreConfig> adjustConfig = UnaryOperator.identity();

    private final EpochObserver observer;
    private final Network network;
    private @Nullable EpochProcess process;

    EpochHost(Context context, int memberId, EpochObserver observer, Network network) {
        super(context, memberId);
        this.observer = observer;
        this.network = network;
    }

    @Nullable
    EpochProcess getProcess() {
        return process;
    }

    CoreConfig createConfig(Lookahead lookahead) {
        int version = maxClusterVersion;
        long minEpochNumber = configuredEpochNumber;
        var support = new EpochSupport() {
            @Override
            public int getMaxClusterVersion() {
                return version;
            }

            @Override
            public long getMinEpochNumber() {
                return minEpochNumber;
            }

            @Override
            public long getHistoryMicros() {
                return historyMicros;
            }
        };
        return adjustConfig.apply(context.scenario()
                .createConfig(index, lookahead, admissionStep)
                .withMembership(Membership.createFirst(index, context.scenario().thresholds(), support)));
    }

    /** Does nothing if the replica is running. */
    void startProcess() {
        if (process == null) {
            isTooOld = false;
            CoreConfig config = createConfig(
                    context.random().chooseElement(context.scenario().lookaheads()));
            runDiskOperation(() -> process = new EpochProcess(this, config, observer, network));
        }
    }

    void trustDisk() {
        stopProcess();
        printEvent("has its disk trusted");
        runDiskOperation(() -> ReplicaStorage.trustDisk(
                disk, this, createConfig(Lookahead.AUTO), context.scenario().segmentBytes()));
    }

    @Override
    void stopProcess() {
        printEvent("crashes");
        if (process != null) {
            process.stop();
            process = null;
        }
        disk.crash();
    }

    @Override
    void runDiskOperation(Runnable operation) {
        try {
            operation.run();
        } catch (StorageException exception) {
            if (!String.valueOf(exception.getMessage()).contains("simulated")) {
                throw exception;
            }
            stopProcess();
            context.scheduler().schedule(context.random().drawLogUniform(MILLISECOND, SECOND), this::startProcess);
        } catch (IllegalStateException exception) {
            if (!String.valueOf(exception.getMessage()).contains("this binary supports at most")) {
                throw exception;
            }
            observer.coverage.addCount(EpochObserver.Event.OLD_BINARY_STOPPED, 1);
            stopProcess();
            isTooOld = true;
        }
    }
}
