package io.seatlog.core.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.applier.CommandApplier;
import io.seatlog.command.Batch;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.ResultSums;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.testing.HistoryStateMachine;
import io.seatlog.core.testing.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class OfflineExecutorTest {
    @Test
    void includesCommandThatOvertookUndecidedInstanceAtEndOfLongLog() {
        List<Message> records = new ArrayList<>();
        for (int timestamp = 1; timestamp <= 202; timestamp++) {
            long firstKey = 100L * timestamp;
            var id = new InstanceId(0, timestamp);
            var deps = TimestampVector.create(2, coordinator -> coordinator == 0 ? id.timestamp() : 0);
            records.add(new Message.Payload(new Proposal(
                    id,
                    timestamp - 1,
                    deps,
                    Request.createBatch(LongStream.range(firstKey, firstKey + 100)
                            .mapToObj(key -> new Request("r" + key, 0, 0, key))
                            .toList()))));
            if (timestamp != 201) {
                records.add(new Message.Commit(id, deps));
            }
        }
        var stateMachine = new HistoryStateMachine();

        new OfflineExecutor(List.of(new StoredHistory("replica", 2, null, records)))
                .executeInstances(new CommandApplier(stateMachine, 60_000_000));

        assertThat(stateMachine.listNames(20_100)).isEmpty();
        assertThat(stateMachine.listNames(20_200)).containsExactly("r20200");
    }

    @Test
    void takesOnlyShortGapOfPreviousReleaseAsUnused() {
        assertThat(executeAfterGap(createSums(), 900_000)).containsExactly("later");
        assertThat(executeAfterGap(createSums(), 35_000_000)).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "release 0.3.0 leaves the same log beside an idle peer",
            withExceptions = AssertionError.class)
    void omitsCommandAfterGapInLogOfReleaseWithoutSums() {
        assertThat(executeAfterGap(ResultSums.createEmpty(250_000), 35_000_000)).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "the build d081118 leaves the same log after an announcement",
            withExceptions = AssertionError.class)
    void omitsCommandAfterInstanceThatPreviousReleaseMissedInItsLastSecond() {
        assertThat(executeAfterGap(createSums(), 900_000)).isEmpty();
    }

    private static ResultSums createSums() {
        return new ResultSums(0, 250_000, List.of(new ResultSums.Entry(0, 0), new ResultSums.Entry(250_000, 1)));
    }

    /** The log has nothing of coordinator 1 after the snapshot. */
    private static List<String> executeAfterGap(ResultSums sums, long gapMicros) {
        var stateMachine = new HistoryStateMachine();
        var applier = new CommandApplier(stateMachine, 60_000_000);
        var snapshot = new Snapshot(250_000, new TreeMap<>(), sums, new TreeMap<>(), applier.captureSnapshot());
        var id = new InstanceId(0, snapshot.watermark() + gapMicros);
        var deps = TimestampVector.create(2, _ -> id.timestamp());
        var batch = new Batch(
                Request.createBatch(List.of(new Request("later", 0, 0, 7))).data(), 1, true, 0);
        List<Message> records =
                List.of(new Message.Payload(new Proposal(id, 0, deps, batch)), new Message.Commit(id, deps));

        new OfflineExecutor(List.of(new StoredHistory("replica", 2, snapshot, records))).executeInstances(applier);
        return stateMachine.listNames(7);
    }
}
