package io.seatlog.server.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.feed.ChangeFeed;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class FeedPeersTest {
    /** A server's first sample can follow its stop. A channel on the terminated event loop would log an error. */
    @ParameterizedTest
    @CsvSource({"false, 60", "true, 2"})
    void createsNoChannelAfterClose(boolean isClosed, int timeoutSeconds, @TempDir Path directory) throws Exception {
        List<ReplicaConfig> replicas = List.of(new ReplicaConfig("sydney", ReplicaConfig.DEFAULT_HOST, 1, 2, 3));
        ClusterConfig config = ClusterConfig.create(replicas);
        var channelRequested = new CountDownLatch(1);
        try (ChangeFeed feed = FeedServices.createFeed(config, directory);
                var peers = new FeedPeers(config, feed, (_, _) -> {
                    channelRequested.countDown();
                    throw new IOException("this test opens no connection");
                })) {
            if (isClosed) {
                peers.close();
            }

            peers.connectPeers(replicas, 0);
            feed.startFeed();

            assertThat(channelRequested.await(timeoutSeconds, TimeUnit.SECONDS)).isEqualTo(!isClosed);
        }
    }
}
