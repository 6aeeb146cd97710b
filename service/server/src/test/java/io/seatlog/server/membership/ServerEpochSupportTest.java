package io.seatlog.server.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Epoch;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ServerEpochSupportTest {
    private static final Epoch CURRENT = Epoch.createFirst(3, 1, 1);

    @Test
    void objectsOnlyToRemovalsWhileItCopiesTheFeed() {
        assertThat(findObjection(true, createSuccessor(0, 1, 3)))
                .hasValueSatisfying(reason -> assertThat(reason).contains("still copying the change feed"));
        assertThat(findObjection(true, createSuccessor(0, 1, 2, 3))).isEmpty();
        assertThat(findObjection(false, createSuccessor(0, 1, 3))).isEmpty();
    }

    private static Optional<String> findObjection(boolean isCopyingFeed, Epoch successor) {
        ClusterConfig config = ClusterConfig.create(IntStream.range(0, 3)
                .mapToObj(ServerEpochSupportTest::createReplica)
                .toList());
        return new ServerEpochSupport(config, 1, () -> isCopyingFeed).findObjection(CURRENT, successor);
    }

    private static Epoch createSuccessor(int... memberIds) {
        return CURRENT.createSuccessor()
                .withMembers(
                        IntStream.of(memberIds)
                                .mapToObj(id -> MemberDirectory.createMember(id, createReplica(id)))
                                .toList(),
                        1,
                        1);
    }

    private static ReplicaConfig createReplica(int id) {
        return new ReplicaConfig("region-" + id, ReplicaConfig.DEFAULT_HOST, 7200 + id, 7100 + id, 7000 + id);
    }
}
