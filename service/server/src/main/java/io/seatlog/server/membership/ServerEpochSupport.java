package io.seatlog.server.membership;

import io.seatlog.api.readers.ReaderStatus;
import io.seatlog.command.Epoch;
import io.seatlog.command.EpochSupport;
import io.seatlog.command.Member;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Accepts the epochs that would be a valid configuration of this cluster, and that its readers can follow.
 *
 * @param readFeedMicros returns the time through which this replica's disk has the whole change feed
 * @param prepareRemoval runs before this replica answers a query for an epoch without one of the voters
 */
public record ServerEpochSupport(
        ClusterConfig config,
        int maxClusterVersion,
        LongSupplier readFeedMicros,
        Runnable prepareRemoval,
        Supplier<List<ReaderStatus>> listReaders)
        implements EpochSupport {

    @Override
    public int getMaxClusterVersion() {
        return maxClusterVersion;
    }

    @Override
    public long getMinEpochNumber() {
        return config.getEpochNumber();
    }

    @Override
    public long getHistoryMicros() {
        return readFeedMicros.getAsLong();
    }

    @Override
    public Member addConfiguredAddress(Member member) {
        ReplicaConfig replica = config.getReplicasById().get(member.id());
        return replica == null ? member : MemberDirectory.createMember(member.id(), replica);
    }

    @Override
    public Optional<String> findObjection(Epoch current, Epoch successor) {
        if (!current.members().stream().allMatch(member -> successor.hasMember(member.id()))) {
            prepareRemoval.run();
        }
        for (ReaderStatus reader : listReaders.get()) {
            if (successor.clusterVersion() > Math.max(current.clusterVersion(), reader.getMaxClusterVersion())) {
                return Optional.of("the reader %s at %s supports cluster versions up to %d, not %d; upgrade or stop it"
                        .formatted(
                                reader.getName(),
                                reader.getAddress(),
                                reader.getMaxClusterVersion(),
                                successor.clusterVersion()));
            }
        }
        Epoch promoted = successor.promoteLearners();
        try {
            config.withCapacity(successor.capacity())
                    .withEpoch(
                            promoted.number(),
                            MemberDirectory.readReplicas(promoted.members()),
                            promoted.maxFailures(),
                            promoted.maxFastPathFailures())
                    .requireSecurityBeyondLoopback();
            return Optional.empty();
        } catch (IllegalArgumentException exception) {
            return Optional.of(String.valueOf(exception.getMessage()));
        }
    }
}
