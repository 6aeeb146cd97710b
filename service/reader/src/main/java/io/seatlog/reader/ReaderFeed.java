package io.seatlog.reader;

import io.grpc.Status;
import io.grpc.StatusException;
import io.seatlog.command.LogStatus;
import io.seatlog.config.ClusterConfig;
import io.seatlog.feed.ChangeBlock;
import io.seatlog.feed.ChangeFeed;
import io.seatlog.server.feed.FeedHost;
import io.seatlog.server.feed.FeedPeers;
import io.seatlog.server.feed.FeedServices;
import java.nio.file.Path;

/** A reader's copy of the change feed. It has only changes that a quorum has confirmed, so a reload keeps it. Thread-safe. */
final class ReaderFeed implements FeedHost, AutoCloseable {
    private final ChangeFeed feed;
    private final FeedPeers peers;
    private final FeedServices services;
    private final ReaderClock clock;
    private final VoterDirectory voters;

    ReaderFeed(
            ClusterConfig config,
            Path directory,
            ReaderClock clock,
            VoterDirectory voters,
            CredentialSource credentials) {
        this.clock = clock;
        this.voters = voters;
        feed = FeedServices.createFeed(config, directory);
        peers = new FeedPeers(
                config, feed, (host, port) -> credentials.loadCredentials().createChannelBuilder(host, port));
        services = new FeedServices(config, feed, this, voters::getSeatCount);
        feed.startFeed();
    }

    long getMaxRetainedBytes() {
        return feed.getMaxRetainedBytes();
    }

    FeedServices getServices() {
        return services;
    }

    /** The feed fills its gaps from them. */
    void setVoters(Voters latest) {
        peers.connectPeers(latest.replicas(), latest.maxFailures());
    }

    /** After a reload, {@code block} can overlap the feed, or leave a gap. One thread at a time may call this. */
    void addConfirmedBlock(ChangeBlock block) {
        if (block.throughMicros() > feed.getHeadMicros()) {
            feed.getCompleteTimes()
                    .addSample(
                            block.throughMicros(), clock.getCompleteTimes().findCompleteMicros(block.throughMicros()));
            feed.addBlock(block.selectRange(feed.getHeadMicros(), Long.MAX_VALUE));
        }
    }

    @Override
    public void checkAvailable() throws StatusException {
        if (feed.getHeadMicros() == 0) {
            throw Status.UNAVAILABLE
                    .withDescription("the reader is loading its state")
                    .asException();
        }
    }

    @Override
    public boolean isServing() {
        return clock.getStatus().state() == LogStatus.State.SERVING;
    }

    @Override
    public boolean hasLatestEpoch() {
        return clock.hasLatestEpoch();
    }

    @Override
    public long getFirstVersionEndMicros() {
        return voters.getFirstVersionEndMicros();
    }

    @Override
    public long getWatermarkMicros() {
        return feed.getHeadMicros();
    }

    @Override
    public long getCompleteMicros() {
        return feed.getCompleteTimes().findCompleteMicros(feed.getHeadMicros());
    }

    @Override
    public long readClusterMicros() {
        return clock.readCurrentMillis() * 1000;
    }

    @Override
    public void close() {
        services.close();
        peers.close();
        feed.close();
    }
}
