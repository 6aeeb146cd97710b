package io.seatlog.server.warmup;

import io.seatlog.api.Faults;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The disposable replicas and their clients. The last replica has a fault in its first rounds, because compiled code that has never
 * seen one is discarded at the first, when the survivors can least afford that.
 */
final class WarmupCluster implements AutoCloseable {
    private enum Fault {
        /** The peers abstain. */
        SHORT_PARTITION(200),
        /** The replica also loses its quorum, and refuses commands. */
        LONG_PARTITION(700),
        SLOW_DISK(300);

        final int durationMillis;

        Fault(int durationMillis) {
            this.durationMillis = durationMillis;
        }
    }

    /** These follow the faults, and have no hedge either. Only then do the replicas defer messages, as they do in a sale. */
    private static final int ROUTINE_ROUND_COUNT = 4;

    private static final int CYCLE_ROUND_COUNT = Fault.values().length + ROUTINE_ROUND_COUNT;
    private static final int DISK_DELAY_MILLIS = 100;

    final List<WarmupClient> clients = new ArrayList<>();
    private final List<String> names;
    private final List<Runnable> stopActions = new ArrayList<>();
    private int roundCount;
    private int senderCount;
    private int faultMillis;
    private boolean isRoutineRound;

    WarmupCluster(ClusterConfig config, Path directory, ServerLauncher launcher) throws IOException {
        names = config.getReplicaNames();
        try {
            for (ReplicaConfig replica : config.replicas()) {
                stopActions.add(launcher.startNewServer(config, replica.name(), directory.resolve(replica.name())));
                clients.add(new WarmupClient(config, replica));
            }
        } catch (IOException | RuntimeException exception) {
            close();
            throw exception;
        }
    }

    /** @param hasRealLoad only one client then sends, which leaves the processors to the real replica */
    void startRound(boolean hasRealLoad) {
        senderCount = hasRealLoad ? 1 : clients.size();
        // The first round belongs to the start of the cluster.
        if (roundCount++ == 0) {
            return;
        }
        int cycleIndex = (roundCount - 2) % CYCLE_ROUND_COUNT;
        isRoutineRound = cycleIndex >= Fault.values().length;
        if (isRoutineRound) {
            return;
        }
        Fault fault = Fault.values()[cycleIndex];
        faultMillis = fault.durationMillis;
        if (fault == Fault.SLOW_DISK) {
            clients.getLast().setFaults(Faults.newBuilder().setDiskDelayMs(DISK_DELAY_MILLIS));
            return;
        }
        for (WarmupClient client : clients) {
            client.setFaults(Faults.newBuilder()
                    .addAllBlockedSenders(
                            client == clients.getLast()
                                    ? names.subList(0, names.size() - 1)
                                    : List.of(names.getLast())));
        }
    }

    /** @param elapsed the time since {@link #startRound} */
    void runStep(Duration elapsed) {
        if (faultMillis > 0 && elapsed.toMillis() >= faultMillis) {
            faultMillis = 0;
            clients.forEach(client -> client.setFaults(Faults.newBuilder()));
        }
        for (int index = 0; index < senderCount; index++) {
            clients.get(index).sendCommands(isRoutineRound ? null : clients.get((index + 1) % clients.size()));
        }
    }

    boolean hasRunEveryFault() {
        return roundCount > Fault.values().length;
    }

    long getAnsweredCount() {
        return clients.getFirst().getAnsweredCount();
    }

    @Override
    public void close() {
        clients.forEach(WarmupClient::close);
        // Together, since a replica that stops last would wait for commands that no quorum can decide.
        stopActions.parallelStream().forEach(Runnable::run);
    }
}
