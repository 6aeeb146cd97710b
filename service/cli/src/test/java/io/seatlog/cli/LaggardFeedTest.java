package io.seatlog.cli;

import static io.seatlog.cli.InProcessCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.client.FeedQuery;
import io.seatlog.client.FeedSubscription;
import io.seatlog.client.SeatResult;
import io.seatlog.config.ReplicaConfig;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
@Tag("slow")
class LaggardFeedTest {
    @TempDir
    Path directory;

    @Test
    void laggardOfABareQuorumVotesButKeepsItsLogUntilItHasCopiedTheHistory() throws Exception {
        try (var cluster = new InProcessCluster(directory, 10, 16, "source", "other", "laggard")) {
            ReplicaConfig laggard = cluster.config.getReplica("laggard");
            List<SeatResult> results = new ArrayList<>();
            cluster.stopReplica(2);
            results.add(cluster.client.hold(1, Duration.ofHours(1), 1).join());
            // After a restart from a later checkpoint, the source has that command only in its feed.
            ReplicaConfig source = cluster.config.getReplica("source");
            double savedCount = readMetric(source, "snapshots_saved_total");
            while (readMetric(source, "snapshots_saved_total") == savedCount) {
                Thread.sleep(100);
            }
            cluster.stopReplica(0);
            cluster.stopReplica(1);
            cluster.startReplica(0);
            Path feedDirectory = directory.resolve("laggard/feed");
            Files.move(feedDirectory, directory.resolve("moved-feed"));
            Files.createFile(feedDirectory);
            cluster.startReplica(2);

            results.add(cluster.client.hold(2, Duration.ofHours(1), 2).join());
            assertThat(results).allMatch(SeatResult.Executed.class::isInstance);
            while (readMetric(laggard, "snapshot_received_bytes_total") == 0) {
                Thread.sleep(100);
            }
            Thread.sleep(2000);
            assertThat(readMetric(laggard, "snapshots_installed_total")).isZero();

            Files.delete(feedDirectory);
            while (readMetric(laggard, "snapshots_installed_total") == 0) {
                Thread.sleep(10);
            }
            cluster.stopReplica(0);
            cluster.startReplica(1);
            assertThat(readResults(cluster, results.size())).isEqualTo(results);
        }
    }

    private static List<SeatResult> readResults(InProcessCluster cluster, int resultCount) throws Exception {
        List<SeatResult> results = new ArrayList<>();
        try (var feed = new FeedSubscription(cluster.createClientOptions(), FeedQuery.startAtOldest())) {
            while (results.size() < resultCount) {
                feed.pollChanges(TIMEOUT).orElseThrow().listChanges().forEach(change -> results.add(change.result()));
            }
        }
        return results;
    }

    private static double readMetric(ReplicaConfig replica, String name) throws Exception {
        URI uri = URI.create("http://" + replica.host() + ":" + replica.httpPort() + "/metrics");
        try (InputStream body = uri.toURL().openStream()) {
            return new String(body.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("seatlog_" + name))
                    .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                    .sum();
        }
    }
}
