package io.seatlog.server.membership;

import io.seatlog.command.Epoch;
import io.seatlog.command.EpochSupport;
import io.seatlog.config.ClusterConfig;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Accepts the epochs that would be a valid configuration of this cluster, and would lose no copy of the feed that is needed.
 *
 * @param isCopyingFeed whether this replica's feed lacks changes that a peer has
 */
public record ServerEpochSupport(ClusterConfig config, int maxClusterVersion, BooleanSupplier isCopyingFeed)
        implements EpochSupport {
    /** Raise it with the first command or format that the previous release lacks, and use that only from this version on. */
    public static final int MAX_CLUSTER_VERSION = 1;

    @Override
    public int getMaxClusterVersion() {
        return maxClusterVersion;
    }

    @Override
    public Optional<String> findObjection(Epoch current, Epoch successor) {
        if (isCopyingFeed.getAsBoolean()
                && current.members().stream().anyMatch(member -> !successor.hasMember(member.id()))) {
            return Optional.of(
                    "it is still copying the change feed, which a removed member may be the last to have; try again later");
        }
        try {
            config.withEpoch(
                            successor.number(),
                            MemberDirectory.readReplicas(successor),
                            successor.maxFailures(),
                            successor.maxFastPathFailures())
                    .requireSecurityBeyondLoopback();
            return Optional.empty();
        } catch (IllegalArgumentException exception) {
            return Optional.of(String.valueOf(exception.getMessage()));
        }
    }
}
