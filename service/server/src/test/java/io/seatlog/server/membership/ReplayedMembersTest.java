package io.seatlog.server.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Epoch;
import io.seatlog.command.Member;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplayedMembersTest {
    @Test
    void epochReplacesTheConfigurationThatListsItsLearners() {
        ClusterConfig config = ClusterConfig.create(List.of(createReplica(0), createReplica(1), createReplica(2)))
                .withEpoch(
                        2, new TreeMap<>(Map.of(0, createReplica(0), 3, createReplica(3), 4, createReplica(4))), 1, 1);
        List<Member> voters = IntStream.range(0, 3)
                .mapToObj(id -> MemberDirectory.createMember(id, createReplica(id)))
                .toList();
        Epoch first = Epoch.createFirst(3, 1, 1);
        var members = new ReplayedMembers(config);

        members.onEpochStarted(first);
        assertThat(members.getVoters().replicas()).containsOnlyKeys(0, 3, 4);

        members.onEpochStarted(first.createSuccessor().withMembers(voters, 1, 1));
        assertThat(members.getVoters().replicas().values())
                .containsExactly(createReplica(0), createReplica(1), createReplica(2));
    }

    private static ReplicaConfig createReplica(int id) {
        return new ReplicaConfig("r" + id, ReplicaConfig.DEFAULT_HOST, 7000 + id, 7100 + id, 7200 + id);
    }
}
