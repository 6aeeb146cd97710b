package io.seatlog.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import io.grpc.StatusRuntimeException;
import io.seatlog.api.members.Epoch;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ConfigFile;
import io.seatlog.config.ReplicaConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes the members or the version of a local cluster, and its configuration file. A newcomer takes the name, ports and region of a replica
 * with which the cluster was opened.
 */
record LocalMemberChanges(Path configFile, ClusterConfig openedConfig) {
    private static final Logger LOG = LoggerFactory.getLogger(LocalMemberChanges.class);
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    void removeMembers(List<String> names) throws IOException, InterruptedException {
        changeEpoch(view -> view.planRemoval(names));
    }

    void finalizeUpgrade() throws IOException, InterruptedException {
        changeEpoch(view -> {
            int version = view.epoch().getClusterVersion();
            checkArgument(
                    view.findCommonVersion().orElse(version) > version,
                    "not every member supports a cluster version above %s",
                    version);
            return view.planVersion(view.findCommonVersion().orElseThrow());
        });
    }

    /** Replaces those of {@code names} that are members. */
    void addMembers(List<String> names) throws IOException, InterruptedException {
        changeEpoch(view -> {
            int regionCount = openedConfig.getFirstNames().size();
            int nextId = view.epoch().getNextMemberId();
            var added = new TreeMap<Integer, ReplicaConfig>();
            for (String name : names) {
                // The emulation places a member by its ID modulo the number of regions.
                int id = nextId + Math.floorMod(openedConfig.getMemberId(name) - nextId, regionCount);
                added.put(id, openedConfig.getReplica(name));
            }
            return view.planAddition(
                    added,
                    names.stream()
                            .filter(view.config().getReplicaNames()::contains)
                            .toList());
        });
    }

    /** Repeats a refused change, as when the last newcomer still copies the feed. */
    private void changeEpoch(Function<EpochView, Epoch> planSuccessor) throws IOException, InterruptedException {
        var admin = new EpochAdmin(ClusterCredentials.loadCredentials(openedConfig), QUERY_TIMEOUT);
        long startNanos = System.nanoTime();
        while (true) {
            try {
                EpochView view = admin.fetchView(ConfigFile.loadConfig(configFile));
                Epoch successor = planSuccessor.apply(view);
                admin.requestChange(view, successor);

                if (!admin.waitUntilStarted(view, successor, TIMEOUT)) {
                    throw new IOException("epoch %d has not started after %d s"
                            .formatted(successor.getNumber(), TIMEOUT.toSeconds()));
                }
                ConfigFile.saveConfig(view.planConfig(successor), configFile);
                return;
            } catch (StatusRuntimeException exception) {
                if (!EpochAdmin.isRefusal(exception.getStatus())
                        || System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
                    throw new IOException("the change of the epoch has failed: " + exception.getMessage(), exception);
                }
                LOG.info(
                        "Repeating a refused change of the epoch: {}",
                        exception.getStatus().getDescription());
                Thread.sleep(RETRY_DELAY);
            }
        }
    }
}
