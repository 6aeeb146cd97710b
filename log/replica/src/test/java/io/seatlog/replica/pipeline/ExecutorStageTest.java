package io.seatlog.replica.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Batch;
import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.TimestampVector;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ExecutorStageTest {
    @Test
    void shareOfACaptureGrowsWithItsAgeToAThirdOfTheExecution() {
        assertThat(ExecutorStage.computeCaptureMicros(30_000, 0)).isZero();
        assertThat(ExecutorStage.computeCaptureMicros(30_000, 1_000_000)).isEqualTo(1_000);
        assertThat(ExecutorStage.computeCaptureMicros(30_000, 60_000_000)).isEqualTo(10_000);
        assertThat(ExecutorStage.computeCaptureMicros(3_000_000, 60_000_000)).isEqualTo(20_000);
    }

    @Test
    void backlogExcludesInputsThatFollowRestoredSnapshot() {
        var proposed = new ExecutorInput.Proposed(
                new Proposal(new InstanceId(0, 1), 0, TimestampVector.createZero(1), new Batch(new byte[1_000], 1)));
        var restore = new ExecutorInput.RestoreSnapshot(new Snapshot(0, new TreeMap<>(), List.of()));
        assertThat(ExecutorStage.countProposalBytes(List.of(proposed))).isGreaterThan(1_000);
        assertThat(ExecutorStage.countProposalBytes(List.of(restore, proposed))).isZero();
    }
}
