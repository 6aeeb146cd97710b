package io.seatlog.core.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.applier.CommandApplier;
import io.seatlog.command.Results;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.testing.HistoryStateMachine;
import io.seatlog.core.testing.Request;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResultRecorderTest {
    private static final long START_MICROS = 1_800_000_000_000_000L;

    private final CommandApplier applier = new CommandApplier(new HistoryStateMachine(), 60_000_000);
    private final ResultRecorder recorder = new ResultRecorder(applier, () -> 300_000);

    @Test
    void dropsItsCopyOfTheResultsWhileNoCaptureTakesThem() {
        List<Request> requests = IntStream.range(0, 10_000)
                .mapToObj(index -> new Request("x" + index, START_MICROS, 0, 1))
                .toList();
        Results results = applier.applyBatch(Request.createBatch(requests), START_MICROS, null);
        for (int index = 0; index < 100; index++) {
            recorder.addResults(1, new InstanceId(0, START_MICROS + index), results);
        }
        assertThat(recorder.hasOverflowed()).isTrue();
        assertThat(recorder.takeDelta(START_MICROS, false).blocks()).isEmpty();

        recorder.clearResults();
        recorder.addResults(1, new InstanceId(0, START_MICROS + 100), results);
        assertThat(recorder.takeDelta(START_MICROS, false).blocks()).hasSize(1);
    }
}
