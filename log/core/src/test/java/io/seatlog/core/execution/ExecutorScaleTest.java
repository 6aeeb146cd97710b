package io.seatlog.core.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Batch;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.Results;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.testing.HistoryStateMachine;
import io.seatlog.core.testing.Request;
import io.seatlog.core.testing.Settings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Graphs of 100,000 instances. Each takes about a second; quadratic work takes minutes, and recursion overflows. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class ExecutorScaleTest {
    private static final int COUNT = 100_000;
    private static final int REPLICA_COUNT = 5;
    private static final long LAST_TIMESTAMP = COUNT / REPLICA_COUNT;

    enum DecisionOrder {
        ASCENDING,
        DESCENDING,
        SHUFFLED
    }

    /** Gives the committed dependency of an instance, by its index, on a coordinator other than its own. */
    private interface DependencyRule {
        long getTimestamp(int index, int coordinator);
    }

    private final List<Integer> executedIndexes = new ArrayList<>();
    private ExecutorOutput.Progress progress;

    @ParameterizedTest
    @EnumSource
    void executesCycleInIdOrder(DecisionOrder order) {
        executeInstances(
                createInstances(
                        index -> new long[] {index, (index + 1) % COUNT},
                        (index, coordinator) -> getEntryFor((index + COUNT - 1) % COUNT, coordinator)),
                order);

        assertExecutedAscending();
        assertThat(progress.largestComponentSize()).isEqualTo(COUNT);
    }

    @ParameterizedTest
    @EnumSource
    void executesChainOfLaterDependenciesFromItsEnd(DecisionOrder order) {
        executeInstances(
                createInstances(
                        index -> new long[] {index, index + 1},
                        (index, coordinator) -> index + 1 < COUNT ? getEntryFor(index + 1, coordinator) : 0),
                order);

        Collections.reverse(executedIndexes);
        assertExecutedAscending();
        assertThat(progress.largestComponentSize()).isOne();
    }

    @ParameterizedTest
    @EnumSource(names = "SHUFFLED")
    void executesChainOnOneKey(DecisionOrder order) {
        executeInstances(
                createInstances(_ -> new long[] {0}, (index, _) -> getId(index).timestamp()), order);
        assertExecutedAscending();
    }

    @Test
    void reportsProgressWithinALongBacklog() {
        List<Long> watermarks = new ArrayList<>();
        var executor = new Executor(
                new Settings().createConfig(0), new HistoryStateMachine(), new ExecutionListener() {}, output -> {
                    if (output instanceof ExecutorOutput.Progress latest) {
                        watermarks.add(latest.watermark());
                    }
                });
        for (DecidedInstance instance : createInstances(
                index -> new long[] {index}, (index, _) -> getId(index).timestamp() - 1)) {
            executor.addInput(new ExecutorInput.Proposed(instance.proposal()));
            executor.addInput(instance.getDecision());
        }
        executor.addInput(new ExecutorInput.Known(TimestampVector.create(REPLICA_COUNT, _ -> LAST_TIMESTAMP)));

        executor.executeReadyInstances();

        assertThat(watermarks).isSorted().endsWith(LAST_TIMESTAMP);
        assertThat(watermarks.getFirst()).isBetween(1L, LAST_TIMESTAMP * 2 / 3);
    }

    /** Votes on simultaneous bursts make every instance cover all others, so almost every edge is pruned. */
    @ParameterizedTest
    @EnumSource(names = {"DESCENDING", "SHUFFLED"})
    void executesInstancesOnOneKeyThatAllCoverEachOther(DecisionOrder order) {
        executeInstances(createInstances(_ -> new long[] {0}, (_, _) -> LAST_TIMESTAMP), order);
        assertExecutedAscending();
    }

    @ParameterizedTest
    @EnumSource(names = "ASCENDING")
    void executesBurstOnOneKeyThatCoversLaterWidenedInstances(DecisionOrder order) {
        executeInstances(
                createInstances(
                        _ -> new long[] {0},
                        (index, _) -> index % REPLICA_COUNT == 0
                                ? LAST_TIMESTAMP
                                : getId(index).timestamp()),
                order);
        assertExecutedAscending();
    }

    @Test
    void executesInstancesOnOneKeyWhoseDependenciesBecomeNopFromTheEnd() {
        List<DecidedInstance> instances = createInstances(
                _ -> new long[] {0},
                (index, coordinator) -> coordinator == 1
                        ? LAST_TIMESTAMP
                        : index % REPLICA_COUNT == 1 ? 0 : getId(index).timestamp());
        instances.replaceAll(instance -> instance.getId().coordinator() == 1
                ? new DecidedInstance(instance.proposal(), null, instance.requests())
                : instance);
        List<DecidedInstance> decisions = new ArrayList<>(instances.reversed());
        decisions.sort(Comparator.comparing(instance -> instance.deps() == null));

        executeInstances(instances, decisions);
        assertThat(executedIndexes)
                .hasSize(COUNT / REPLICA_COUNT * (REPLICA_COUNT - 1))
                .isSorted();
    }

    /** Five consecutive instances share a timestamp, so that the coordinator must break the tie. */
    private static InstanceId getId(int index) {
        return new InstanceId(index % REPLICA_COUNT, 1 + index / REPLICA_COUNT);
    }

    private static long getEntryFor(int targetIndex, int coordinator) {
        InstanceId target = getId(targetIndex);
        return target.coordinator() == coordinator ? target.timestamp() : 0;
    }

    private static List<DecidedInstance> createInstances(IntFunction<long[]> getKeys, DependencyRule rule) {
        List<DecidedInstance> instances = new ArrayList<>();
        for (int index = 0; index < COUNT; index++) {
            InstanceId id = getId(index);
            long[] initialDeps = new long[REPLICA_COUNT];
            initialDeps[id.coordinator()] = id.timestamp();
            long[] deps = new long[REPLICA_COUNT];
            for (int coordinator = 0; coordinator < REPLICA_COUNT; coordinator++) {
                deps[coordinator] =
                        coordinator == id.coordinator() ? id.timestamp() : rule.getTimestamp(index, coordinator);
            }
            instances.add(DecidedInstance.create(
                    id, initialDeps, deps, List.of(new Request("x" + index, 0, 0, getKeys.apply(index)))));
        }
        return instances;
    }

    private void executeInstances(List<DecidedInstance> instances, DecisionOrder order) {
        List<DecidedInstance> decisions =
                new ArrayList<>(order == DecisionOrder.DESCENDING ? instances.reversed() : instances);
        if (order == DecisionOrder.SHUFFLED) {
            Collections.shuffle(decisions, new Random(1));
        }
        executeInstances(instances, decisions);
    }

    /** All instances are pending before the first decision, and the executor runs after each decision. */
    private void executeInstances(List<DecidedInstance> instances, List<DecidedInstance> decisions) {
        var listener = new ExecutionListener() {
            @Override
            public void onExecuted(int coordinator, long timestampMicros, Batch batch, Results results) {
                executedIndexes.add((int) (timestampMicros - 1) * REPLICA_COUNT + coordinator);
            }
        };

        CoreConfig config = new Settings().createConfig(REPLICA_COUNT - 1);
        var executor = new Executor(config, new HistoryStateMachine(), listener, output -> {
            if (output instanceof ExecutorOutput.Progress latest) {
                progress = latest;
            }
        });
        instances.forEach(instance -> executor.addInput(new ExecutorInput.Proposed(instance.proposal())));
        executor.addInput(new ExecutorInput.Known(TimestampVector.create(REPLICA_COUNT, _ -> LAST_TIMESTAMP)));
        for (DecidedInstance instance : decisions) {
            executor.addInput(instance.getDecision());
            executor.executeReadyInstances();
        }
        assertThat(progress.watermark()).isEqualTo(LAST_TIMESTAMP);
    }

    private void assertExecutedAscending() {
        assertThat(executedIndexes.size()).isEqualTo(COUNT);
        assertThat(IntStream.range(0, COUNT)
                        .filter(index -> executedIndexes.get(index) != index)
                        .findFirst())
                .as("first index out of order")
                .isEmpty();
    }
}
