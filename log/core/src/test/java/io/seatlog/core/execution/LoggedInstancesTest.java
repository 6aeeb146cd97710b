package io.seatlog.core.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seatlog.command.Batch;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.TimestampVector;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoggedInstancesTest {
    private static final int REPLICA_COUNT = 3;
    private static final int BATCH_BYTES = 1_000;
    private static final Interval TIMESTAMPS = new Interval(50, 400);

    private final List<Envelope> records = new ArrayList<>();
    private final List<InstanceId> committedIds = new ArrayList<>();
    private int passCount;

    @ParameterizedTest
    @CsvSource({"1, 0, 20000", "2, 30, 20000", "3, 1000, 20000", "4, 1000, 1", "5, 1000, 10000000"})
    void feedsEachCommittedInstanceOnceAndInOrder(long seed, int shuffledCount, long maxBytes) {
        var random = new Random(seed);
        writeLog(random);
        for (int start = 0; shuffledCount > 0 && start < records.size(); start += shuffledCount) {
            Collections.shuffle(records.subList(start, Math.min(records.size(), start + shuffledCount)), random);
        }
        List<List<ExecutorInput>> steps = new ArrayList<>();

        new LoggedInstances(REPLICA_COUNT, maxBytes, steps::add).feedInstances(createInput());

        List<InstanceId> fedIds = new ArrayList<>();
        long knownThrough = TIMESTAMPS.after();
        for (List<ExecutorInput> step : steps) {
            assertThat((long) step.size() / 2 * BATCH_BYTES).isLessThan(maxBytes + 2 * REPLICA_COUNT * BATCH_BYTES);
            for (ExecutorInput input : step) {
                if (input instanceof ExecutorInput.Committed committed) {
                    assertThat(committed.id().timestamp()).isGreaterThan(knownThrough);
                    fedIds.add(committed.id());
                } else if (input instanceof ExecutorInput.Known known) {
                    knownThrough = known.through().getMaximum();
                }
            }
        }
        assertThat(fedIds).isEqualTo(committedIds.stream().sorted().toList());
        assertThat(knownThrough).isEqualTo(TIMESTAMPS.through());
        assertThat(passCount > 1).isEqualTo(shuffledCount > 0 && maxBytes < 10_000_000);
    }

    @Test
    void failsIfADecisionIsMissing() {
        writeLog(new Random(1));
        records.remove(records.size() / 2);

        assertThatThrownBy(() -> new LoggedInstances(REPLICA_COUNT, 1 << 20, _ -> {}).feedInstances(createInput()))
                .hasMessageContaining("expected 400");
    }

    private ExecutorInput.ReadLog createInput() {
        return new ExecutorInput.ReadLog(
                () -> {
                    passCount++;
                    return records.iterator();
                },
                TIMESTAMPS);
    }

    private void writeLog(Random random) {
        long[] previous = new long[REPLICA_COUNT];
        var deps = TimestampVector.createZero(REPLICA_COUNT);
        for (long timestamp = 1; timestamp <= 500; timestamp++) {
            for (int coordinator = 0; coordinator < REPLICA_COUNT; coordinator++) {
                if (random.nextBoolean()) {
                    continue;
                }
                var id = new InstanceId(coordinator, timestamp);
                var proposal = new Proposal(id, previous[coordinator], deps, new Batch(new byte[BATCH_BYTES], 0));
                previous[coordinator] = timestamp;
                boolean isNop = random.nextInt(10) == 0;
                Message decision = isNop
                        ? new Message.CommitNop(coordinator, List.of(Interval.createSingleton(timestamp)))
                        : new Message.Commit(id, deps);
                records.add(new Envelope(0, records.size() + 1, List.of(new Message.Payload(proposal), decision)));
                if (!isNop && timestamp > TIMESTAMPS.after() && timestamp <= TIMESTAMPS.through()) {
                    committedIds.add(id);
                }
            }
        }
    }
}
