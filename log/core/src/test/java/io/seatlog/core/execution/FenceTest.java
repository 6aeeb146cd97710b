package io.seatlog.core.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.applier.CommandApplier;
import io.seatlog.command.Batch;
import io.seatlog.command.Epoch;
import io.seatlog.command.ExecutionListener;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.Seal;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.testing.HistoryStateMachine;
import io.seatlog.core.testing.Request;
import io.seatlog.core.testing.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each instance covers only what the staleness bound requires, and coordinator 0 is the executor's own. */
class FenceTest {
    private static final int REPLICA_COUNT = 5;
    private static final long LOWER_END = 2_000_000;
    private static final long HIGHER_END = 2_250_000;
    private static final Proposal LOWER_SEAL = createSeal(1, LOWER_END - Proposal.STALENESS_BOUND_MICROS);
    private static final Proposal HIGHER_SEAL = createSeal(2, LOWER_END - Proposal.STALENESS_BOUND_MICROS + 1);
    private static final Proposal AT_END = createCommand(3, LOWER_END, "at the end");
    private static final Proposal AFTER_END = createCommand(0, LOWER_END + 1, "after the end");
    private static final List<Proposal> PROPOSALS = List.of(LOWER_SEAL, HIGHER_SEAL, AT_END, AFTER_END);

    private final HistoryStateMachine stateMachine = new HistoryStateMachine();
    private final List<ExecutorOutput> outputs = new ArrayList<>();
    private final Executor executor =
            new Executor(new Settings().createConfig(0), stateMachine, new ExecutionListener() {}, outputs::add);

    @Test
    void instanceAfterTheEndWaitsForTheSealAndThenAppliesNothing() {
        deliverAllButTheDecisionOfTheLowerSeal();
        assertThat(listApplied()).doesNotContain("after the end");

        addInput(new ExecutorInput.Committed(LOWER_SEAL.id(), LOWER_SEAL.initialDeps()));

        assertThat(listApplied()).containsExactly("at the end");
        assertThat(getWatermark()).isEqualTo(LOWER_END);
        assertThat(outputs).filteredOn(ExecutorOutput.Sealed.class::isInstance).containsExactly(toOutput(LOWER_SEAL));
    }

    @Test
    void higherSealWinsIfTheLowerBecomesNop() {
        deliverAllButTheDecisionOfTheLowerSeal();

        addInput(new ExecutorInput.Discarded(LOWER_SEAL.id()));

        assertThat(listApplied()).containsExactly("at the end", "after the end");
        assertThat(getWatermark()).isEqualTo(HIGHER_END);
        assertThat(outputs).filteredOn(ExecutorOutput.Sealed.class::isInstance).containsExactly(toOutput(HIGHER_SEAL));
    }

    @Test
    void logOfAStoppedReplicaEndsAtItsSeal() {
        List<Message> records = new ArrayList<>();
        for (Proposal proposal : PROPOSALS) {
            records.add(new Message.Payload(proposal));
            records.add(new Message.Commit(proposal.id(), proposal.initialDeps()));
        }
        IntStream.range(0, REPLICA_COUNT).forEach(coordinator -> {
            long after = PROPOSALS.stream()
                    .filter(proposal -> proposal.id().coordinator() == coordinator)
                    .mapToLong(proposal -> proposal.id().timestamp())
                    .sum();
            records.add(new Message.CommitNop(coordinator, List.of(new Interval(after, 2 * LOWER_END))));
        });

        long watermark = new OfflineExecutor(List.of(new StoredHistory("replica", REPLICA_COUNT, null, records)))
                .executeInstances(new CommandApplier(stateMachine, 60_000_000), false);

        assertThat(listApplied()).containsExactly("at the end");
        assertThat(watermark).isEqualTo(LOWER_END);
    }

    private void deliverAllButTheDecisionOfTheLowerSeal() {
        for (Proposal proposal : PROPOSALS) {
            addInput(new ExecutorInput.Proposed(proposal));
            if (!proposal.equals(LOWER_SEAL)) {
                addInput(new ExecutorInput.Committed(proposal.id(), proposal.initialDeps()));
            }
        }
        addInput(new ExecutorInput.Known(TimestampVector.create(REPLICA_COUNT, _ -> 2 * LOWER_END)));
    }

    private void addInput(ExecutorInput input) {
        executor.addInput(input);
        executor.executeReadyInstances();
    }

    private List<String> listApplied() {
        return IntStream.of(3, 0)
                .mapToObj(stateMachine::listNames)
                .flatMap(List::stream)
                .toList();
    }

    private long getWatermark() {
        return ((ExecutorOutput.Progress) outputs.getLast()).watermark();
    }

    private static ExecutorOutput toOutput(Proposal proposal) {
        return new ExecutorOutput.Sealed(Objects.requireNonNull(proposal.seal()));
    }

    private static Proposal createSeal(int coordinator, long timestamp) {
        Epoch successor = Epoch.createFirst(REPLICA_COUNT, 2, 2)
                .createSuccessor()
                .withStartMicros(Seal.computeEndMicros(timestamp));
        return createProposal(coordinator, timestamp, new Batch(new byte[0], 0))
                .withSeal(new Seal(successor, Map.of()));
    }

    /** Its key is its coordinator. */
    private static Proposal createCommand(int coordinator, long timestamp, String name) {
        return createProposal(
                coordinator, timestamp, Request.createBatch(List.of(new Request(name, 0, 0, coordinator))));
    }

    private static Proposal createProposal(int coordinator, long timestamp, Batch batch) {
        var deps = TimestampVector.create(
                REPLICA_COUNT, index -> index == coordinator ? timestamp : timestamp - Proposal.STALENESS_BOUND_MICROS);
        return new Proposal(new InstanceId(coordinator, timestamp), 0, deps, batch);
    }
}
