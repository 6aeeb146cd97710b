package io.seatlog.reader;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.api.members.Epoch;
import io.seatlog.api.members.Member;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VotersTest {
    /** The file of epoch 2 lists the learners 3 and 4 in place of the voters 1 and 2. */
    @ParameterizedTest
    @CsvSource({"1, r0 r3 r4", "2, r0 r1 r2", "3, r0 r1 r2"})
    void configurationAppliesOnlyIfItsEpochIsLater(long reportedNumber, String expectedNames) {
        ClusterConfig config = ClusterConfig.create(List.of(createReplica(0), createReplica(1), createReplica(2)))
                .withEpoch(
                        2, new TreeMap<>(Map.of(0, createReplica(0), 3, createReplica(3), 4, createReplica(4))), 1, 1);
        Epoch.Builder reported = Epoch.newBuilder().setNumber(reportedNumber).setF(1);
        for (int id = 0; id < 3; id++) {
            ReplicaConfig replica = createReplica(id);
            reported.addMembers(Member.newBuilder()
                    .setId(id)
                    .setName(replica.name())
                    .setHost(replica.host())
                    .setPeerPort(replica.peerPort())
                    .setGrpcPort(replica.grpcPort())
                    .setHttpPort(replica.httpPort()));
        }

        assertThat(Voters.selectLatest(config, reported.build()).replicas())
                .map(ReplicaConfig::name)
                .containsExactly(expectedNames.split(" "));
    }

    private static ReplicaConfig createReplica(int id) {
        return new ReplicaConfig("r" + id, ReplicaConfig.DEFAULT_HOST, 7000 + id, 7100 + id, 7200 + id);
    }
}
