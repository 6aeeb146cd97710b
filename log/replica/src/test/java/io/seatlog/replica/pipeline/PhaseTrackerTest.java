package io.seatlog.replica.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.BatchBuilder;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.execution.ExecutorOutput;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.protocol.runtime.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PhaseTrackerTest {
    private static final TimestampVector DEPS = TimestampVector.create(2, _ -> 500);
    private static final Proposal OWN = createProposal(0, 500);
    private static final Proposal EARLIER = createProposal(1, 499);
    private static final Results RESULTS = Results.createUniform(IntStream.range(0, 2), Outcome.EXECUTED);

    private long nowMicros = 1_000;
    private final PhaseTracker tracker = new PhaseTracker(() -> nowMicros);
    private final List<Results> answers = new ArrayList<>();
    private final Consumer<Results> listener = tracker.trackSubmission(answers::add);

    private static Proposal createProposal(int coordinator, long timestamp) {
        return new Proposal(new InstanceId(coordinator, timestamp), 0, DEPS, new BatchBuilder().build());
    }

    private static Output createOutput(List<Output.LogRecord> records, ExecutorInput... inputs) {
        return new Output(records, null, List.of(), List.of(), List.of(inputs), List.of(), 0);
    }

    private void passOutput(Output output, long delayMicros, long syncMicros) {
        nowMicros += delayMicros;
        tracker.observeOutput(output, 0);
        nowMicros += syncMicros;
        tracker.observeDurableOutput(output);
    }

    private void commitAndAnnounce() {
        var record = new Output.LogRecord(new Envelope(0, 0, List.of(new Message.Payload(OWN))), 0);
        passOutput(createOutput(List.of(record), new ExecutorInput.Proposed(OWN)), 1, 2);
        passOutput(createOutput(List.of(), new ExecutorInput.Committed(OWN.id(), DEPS)), 3, 4);
        passOutput(createOutput(List.of(), new ExecutorInput.Proposed(EARLIER), new ExecutorInput.Known(DEPS)), 5, 0);
    }

    private void executeAndAnswer() {
        nowMicros += 7 + 8;
        long[] ends = tracker.observeExecutorOutput(new ExecutorOutput.Executed(500, RESULTS), nowMicros - 8);
        nowMicros += 9;
        tracker.reportResults(ends, () -> listener.accept(RESULTS));
    }

    private List<Long> listMeanMicros() {
        assertThat(answers).containsExactly(RESULTS);
        assertThat(tracker.times.listGroups()).hasSize(1);
        PhaseTimes.Group group = tracker.times.listGroups().getFirst();
        assertThat(group.commandCount()).isEqualTo(2);
        return group.phaseMicros().stream().map(sum -> sum / 2).toList();
    }

    @Test
    void measuresEachPhase() {
        commitAndAnnounce();
        passOutput(createOutput(List.of(), new ExecutorInput.Committed(EARLIER.id(), DEPS)), 6, 0);
        executeAndAnswer();
        assertThat(listMeanMicros()).containsExactly(1L, 2L, 3L, 4L, 5L, 6L, 7L, 8L, 9L);
    }

    @Test
    void endsTheWaitForDependenciesAtAnEarlyExecution() {
        commitAndAnnounce();
        executeAndAnswer();
        assertThat(listMeanMicros()).containsExactly(1L, 2L, 3L, 4L, 5L, 7L, 0L, 8L, 9L);
    }

    @Test
    void omitsRefusals() {
        commitAndAnnounce();
        listener.accept(Results.createUniform(IntStream.range(0, 2), Outcome.OVERLOADED));
        assertThat(answers).hasSize(1);
        assertThat(tracker.times.listGroups()).isEmpty();
    }
}
