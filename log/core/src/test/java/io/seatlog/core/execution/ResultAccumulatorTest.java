package io.seatlog.core.execution;

import static io.seatlog.core.model.ResultSums.CHECKPOINT_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Epoch;
import io.seatlog.command.Member;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.RetainedSums;
import io.seatlog.core.model.TimestampVector;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ResultAccumulatorTest {
    private static final Epoch FIRST = Epoch.createFirst(3, 1, 1).withClusterVersion(Epoch.SECOND_CLUSTER_VERSION);
    private static final Epoch SECOND =
            FIRST.createSuccessor().withMembers(List.of(new Member(1), new Member(2), new Member(3)), 1, 1);

    private final ResultAccumulator accumulator = new ResultAccumulator();

    @Test
    void retainedSumsFollowTheMembersIntoTheNextEpoch() {
        for (int count = 1; count <= 1000; count++) {
            accumulator.addResults(FIRST, new InstanceId(0, count * CHECKPOINT_MICROS), 1, 1, count);
            accumulator.advanceWatermark(count * CHECKPOINT_MICROS);
        }
        accumulator.retainSums(TimestampVector.create(3, replica -> (replica + 1) * 100L * CHECKPOINT_MICROS));
        RetainedSums previous = accumulator.getRetainedSums();

        accumulator.startEpoch(FIRST, SECOND);

        RetainedSums next = accumulator.getRetainedSums();
        assertThat(next.getSums(0)).isNotNull().isEqualTo(previous.getSums(1));
        assertThat(next.getSums(1)).isNotNull().isEqualTo(previous.getSums(2));
        assertThat(next.getSums(2)).isNull();
    }

    @Test
    void instanceSumsHaveTheLastCompleteInstancesOfEachMember() {
        accumulator.addResults(FIRST, new InstanceId(0, 10), 1, 1, 1);
        accumulator.addResults(FIRST, new InstanceId(1, 10), 3, 1, 2);
        accumulator.addResults(FIRST, new InstanceId(1, 10), 3, 2, 3);
        accumulator.addResults(FIRST, new InstanceId(1, 20), 3, 1, 4);
        accumulator.addResults(FIRST, new InstanceId(2, 10), 1, 1, 6);
        accumulator.startEpoch(FIRST, SECOND);
        accumulator.addResults(SECOND, new InstanceId(1, 60_000_000), 1, 1, 7);

        assertThat(accumulator.getRetainedSums().instanceSums().sums())
                .isEqualTo(Map.of(new InstanceId(1, 10), 5L, new InstanceId(2, 60_000_000), 7L));
    }
}
