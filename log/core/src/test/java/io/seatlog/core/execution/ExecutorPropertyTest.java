package io.seatlog.core.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Batch;
import io.seatlog.command.BatchReader;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.testing.HistoryStateMachine;
import io.seatlog.core.testing.Request;
import io.seatlog.core.testing.Settings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.Tag;

@Tag("slow")
class ExecutorPropertyTest {
    private static final int LAST_TIMESTAMP = 40;

    private static final Batch LARGE_BATCH =
            Request.createBatch(Collections.nCopies(10_000, new Request("large", 0, 0, new long[] {0})));

    private record Checkpoint(Snapshot snapshot, Set<String> appliedCommands, Set<UUID> executedRequestIds) {}

    /** Feeds one replica's executor in a random order that respects the contract of {@link ExecutorInput}. */
    private static final class Feeder implements ExecutionListener {
        final List<DecidedInstance> instances;
        final SplittableRandom random;
        final HistoryStateMachine stateMachine = new HistoryStateMachine();
        final List<ExecutorOutput> outputs = new ArrayList<>();
        final List<DecidedInstance> undecided = new ArrayList<>();
        final Set<String> appliedCommands = new HashSet<>();
        final Set<UUID> executedRequestIds = new HashSet<>();
        final Map<String, String> joinedReplies = new HashMap<>();
        final int self;
        final long[] knownThrough;
        final Executor executor;

        Feeder(CoreConfig config, List<DecidedInstance> instances, SplittableRandom random) {
            this.instances = instances;
            this.random = random;
            knownThrough = new long[config.getReplicaCount()];
            self = config.self();
            executor = new Executor(config, stateMachine, this, this::checkOutput);
        }

        @Override
        public void onExecuted(int coordinator, long timestampMicros, Batch batch, Results results) {
            for (int entry = 0; entry < results.getCount(); entry++) {
                String command = new InstanceId(coordinator, timestampMicros) + "/" + results.getCommandIndex(entry);
                assertThat(appliedCommands.add(command))
                        .as("first execution of %s", command)
                        .isTrue();
                if (results.getOutcome(entry) == Outcome.EXECUTED) {
                    executedRequestIds.add(readRequestId(batch, results.getCommandIndex(entry)));
                }
            }
        }

        /** A command joins at most once, before its own execution, and with the result that this execution has. */
        private void checkOutput(ExecutorOutput output) {
            outputs.add(output);
            if (output instanceof ExecutorOutput.Joined(long timestamp, Results results)) {
                describeReplies(timestamp, results).forEach((command, reply) -> {
                    assertThat(appliedCommands).doesNotContain(command);
                    assertThat(joinedReplies.put(command, reply))
                            .as("earlier join of %s", command)
                            .isNull();
                });
            } else if (output instanceof ExecutorOutput.Executed(long timestamp, Results results)) {
                describeReplies(timestamp, results)
                        .forEach((command, reply) -> assertThat(joinedReplies.getOrDefault(command, reply))
                                .as(command)
                                .isEqualTo(reply));
            }
        }

        private Map<String, String> describeReplies(long timestamp, Results results) {
            Map<String, String> replies = new HashMap<>();
            for (int entry = 0; entry < results.getCount(); entry++) {
                ByteReader result = results.readResult(entry, new ByteReader());
                replies.put(
                        new InstanceId(self, timestamp) + "/" + results.getCommandIndex(entry),
                        results.getOutcome(entry) + Arrays.toString(result.readBytes(result.getRemaining())));
            }
            return replies;
        }

        private void checkJoinsOfUndecidedInstances() {
            for (DecidedInstance instance : undecided) {
                // No client waits for an instance that a restored snapshot reflects.
                if (appliedCommands.stream().anyMatch(command -> command.startsWith(instance.getId() + "/"))) {
                    continue;
                }
                for (int index = 0;
                        instance.getId().coordinator() == self
                                && index < instance.requests().size();
                        index++) {
                    Batch command =
                            Request.createBatch(List.of(instance.requests().get(index)));
                    assertThat(joinedReplies.containsKey(instance.getId() + "/" + index))
                            .as("%s/%d has joined", instance.getId(), index)
                            .isEqualTo(executedRequestIds.contains(readRequestId(command, 0)));
                }
            }
        }

        private static UUID readRequestId(Batch batch, int commandIndex) {
            BatchReader reader = new BatchReader().load(batch);
            return new UUID(reader.getRequestIdHigh(commandIndex), reader.getRequestIdLow(commandIndex));
        }

        boolean isFinished() {
            return undecided.isEmpty() && Arrays.stream(knownThrough).allMatch(through -> through >= LAST_TIMESTAMP);
        }

        void feedInput(int decisionPercent) {
            int coordinator = random.nextInt(knownThrough.length);
            if (!undecided.isEmpty() && random.nextInt(100) < decisionPercent) {
                executor.addInput(
                        undecided.remove(random.nextInt(undecided.size())).getDecision());
                return;
            }
            long after = knownThrough[coordinator];
            knownThrough[coordinator] = Math.min(LAST_TIMESTAMP, after + 1 + random.nextInt(6));
            for (DecidedInstance instance : instances) {
                InstanceId id = instance.getId();
                // A replica may learn of a Nop without ever receiving its proposal.
                if (id.coordinator() == coordinator
                        && id.timestamp() > after
                        && id.timestamp() <= knownThrough[coordinator]
                        && (instance.deps() != null || random.nextInt(4) > 0)) {
                    executor.addInput(new ExecutorInput.Proposed(instance.proposal()));
                    undecided.add(instance);
                }
            }
            executor.addInput(new ExecutorInput.Known(DecidedInstance.createVector(knownThrough)));
        }

        Checkpoint captureSnapshot() {
            executor.addInput(new ExecutorInput.StartCapture(CapturePlan.FINAL));
            Snapshot snapshot =
                    ((CapturedPart.Cut) ((ExecutorOutput.PartCaptured) outputs.getLast()).part()).snapshot();
            return new Checkpoint(
                    Snapshot.decodeParts(snapshot.encodeParts()),
                    Set.copyOf(appliedCommands),
                    Set.copyOf(executedRequestIds));
        }

        void restoreSnapshot(Checkpoint checkpoint) {
            executor.addInput(new ExecutorInput.RestoreSnapshot(checkpoint.snapshot));
            appliedCommands.clear();
            appliedCommands.addAll(checkpoint.appliedCommands);
            executedRequestIds.clear();
            executedRequestIds.addAll(checkpoint.executedRequestIds);
            joinedReplies.clear();
            undecided.clear();
            Arrays.fill(knownThrough, checkpoint.snapshot.watermark());
        }

        /** Checks that each key has a prefix of its history, which includes everything up to the watermark. */
        long executeAndCheck(Map<Long, List<String>> expected) {
            executor.executeReadyInstances();
            checkJoinsOfUndecidedInstances();
            Set<String> executedNames = new HashSet<>();
            for (long key : stateMachine.getHistories().keySet()) {
                List<String> names = stateMachine.listNames(key);
                assertThat(expected.get(key).subList(0, names.size())).isEqualTo(names);
                executedNames.addAll(names);
            }
            long watermark = ((ExecutorOutput.Progress) outputs.getLast()).watermark();
            assertThat(instances.stream()
                            .filter(instance ->
                                    instance.deps() != null && instance.getId().timestamp() <= watermark)
                            .flatMap(instance -> instance.requests().stream())
                            .allMatch(request -> executedNames.contains(request.name())))
                    .as("everything through the watermark %s has executed", watermark)
                    .isTrue();
            return watermark;
        }
    }

    @Property(tries = 600, seed = "1", shrinking = ShrinkingMode.OFF)
    void executesReferenceOrderAtEveryReplicaAndAnswersOwnCommandsOnce(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        List<Feeder> feeders = runFeeders(random, 0);

        for (int self = 0; self < feeders.size(); self++) {
            List<String> expected = new ArrayList<>();
            for (DecidedInstance instance : feeders.get(self).instances) {
                for (int index = 0;
                        instance.getId().coordinator() == self
                                && instance.deps() != null
                                && index < instance.requests().size();
                        index++) {
                    expected.add(instance.getId().timestamp() + "/" + index);
                }
            }
            List<String> answered = new ArrayList<>();
            for (ExecutorOutput output : feeders.get(self).outputs) {
                if (output instanceof ExecutorOutput.Executed(long timestamp, Results results)) {
                    IntStream.range(0, results.getCount())
                            .forEach(entry -> answered.add(timestamp + "/" + results.getCommandIndex(entry)));
                }
            }
            assertThat(answered).containsExactlyInAnyOrderElementsOf(expected);
        }
    }

    @Property(tries = 400, seed = "2", shrinking = ShrinkingMode.OFF)
    void executesReferenceOrderAcrossSnapshotsOfAnyReplica(@ForAll long seed) {
        runFeeders(new SplittableRandom(seed), 8);
    }

    private static List<Feeder> runFeeders(SplittableRandom random, int maxRestoreCount) {
        int replicaCount = random.nextInt(2, 6);
        List<DecidedInstance> instances = createInstances(random, replicaCount);
        Map<Long, List<String>> expected = ReferenceOrder.computeHistories(instances);
        Settings settings = new Settings().setReplicaCount(replicaCount).setFilterBits(random.nextInt(2, 12));
        List<Feeder> feeders = IntStream.range(0, replicaCount)
                .mapToObj(self -> new Feeder(settings.createConfig(self), instances, random))
                .toList();

        // A large pending batch defers the edge searches of all instances. This one comes last, and is never decided.
        if (random.nextInt(4) == 0) {
            var deps = TimestampVector.create(replicaCount, _ -> LAST_TIMESTAMP + 1);
            var proposal = new Proposal(new InstanceId(0, LAST_TIMESTAMP + 1), LAST_TIMESTAMP, deps, LARGE_BATCH);
            feeders.forEach(feeder -> feeder.executor.addInput(new ExecutorInput.Proposed(proposal)));
        }

        int decisionPercent = random.nextInt(10, 95);
        int restoreCount = 0;
        List<Checkpoint> snapshots = new ArrayList<>();
        while (!feeders.stream().allMatch(Feeder::isFinished)) {
            Feeder feeder = feeders.get(random.nextInt(replicaCount));
            feeder.feedInput(decisionPercent);
            if (random.nextInt(3) == 0) {
                feeder.executeAndCheck(expected);
            }
            if (restoreCount < maxRestoreCount && random.nextInt(10 * replicaCount) == 0) {
                snapshots.add(feeder.captureSnapshot());
                feeders.get(random.nextInt(replicaCount))
                        .restoreSnapshot(snapshots.get(random.nextInt(snapshots.size())));
                restoreCount++;
            }
        }
        for (Feeder feeder : feeders) {
            assertThat(feeder.executeAndCheck(expected)).isEqualTo(LAST_TIMESTAMP);
            expected.forEach((key, names) ->
                    assertThat(feeder.stateMachine.listNames(key)).isEqualTo(names));
        }
        return feeders;
    }

    /** Returns instances in ID order that satisfy Visibility, and whose initial dependencies never decrease. */
    private static List<DecidedInstance> createInstances(SplittableRandom random, int replicaCount) {
        int keyCount = 1 << random.nextInt(8);
        int maxLag = random.nextInt(1, LAST_TIMESTAMP);
        int maxLead = random.nextInt(1, 5);
        long[][] latestDeps = new long[replicaCount][replicaCount];
        List<InstanceId> ids = new ArrayList<>();
        List<long[]> initialDeps = new ArrayList<>();
        List<long[]> finalDeps = new ArrayList<>();
        List<List<Request>> batches = new ArrayList<>();
        for (int slot = 0; slot < LAST_TIMESTAMP * replicaCount; slot += random.nextInt(1, 2 * replicaCount)) {
            var id = new InstanceId(slot % replicaCount, 1 + slot / replicaCount);
            long[] deps = latestDeps[id.coordinator()];
            Arrays.setAll(
                    deps,
                    index -> index == id.coordinator()
                            ? id.timestamp()
                            : Math.clamp(
                                    id.timestamp() + random.nextInt(-maxLag - maxLead, maxLead - 1) - (maxLag / 2),
                                    deps[index],
                                    LAST_TIMESTAMP));
            ids.add(id);
            initialDeps.add(deps.clone());
            finalDeps.add(random.nextInt(7) == 0 ? null : deps.clone());
            batches.add(createRequests(random, keyCount, slot));
        }

        int backwardPercent = random.nextInt(0, 40);
        int widenedPercent = random.nextInt(0, 100);
        for (int later = 0; later < ids.size(); later++) {
            long[] laterDeps = finalDeps.get(later);
            long timestamp = ids.get(later).timestamp();
            if (laterDeps != null && random.nextInt(100) < widenedPercent) {
                Arrays.setAll(laterDeps, index -> Math.max(laterDeps[index], timestamp));
            }
            for (int earlier = 0; laterDeps != null && earlier < later; earlier++) {
                long[] earlierDeps = finalDeps.get(earlier);
                if (earlierDeps != null
                        && ids.get(earlier).coordinator() != ids.get(later).coordinator()
                        && ReferenceOrder.hasConflict(batches.get(earlier), batches.get(later))) {
                    boolean isBackward = random.nextInt(100) < backwardPercent;
                    raiseDeps(isBackward ? earlierDeps : laterDeps, ids.get(isBackward ? later : earlier));
                }
            }
        }
        return IntStream.range(0, ids.size())
                .mapToObj(index -> DecidedInstance.create(
                        ids.get(index), initialDeps.get(index), finalDeps.get(index), batches.get(index)))
                .toList();
    }

    private static void raiseDeps(long[] deps, InstanceId id) {
        deps[id.coordinator()] = Math.max(deps[id.coordinator()], id.timestamp());
    }

    /** Some requests reuse a request ID, with the same keys or with others. */
    private static List<Request> createRequests(SplittableRandom random, int keyCount, int slot) {
        return IntStream.range(0, random.nextInt(1, 4))
                .mapToObj(index -> new Request(
                        random.nextInt(10) == 0 ? "reused" + random.nextInt(4) : slot + "/" + index,
                        0,
                        0,
                        random.longs(random.nextInt(1, 3), 0, keyCount)
                                .distinct()
                                .toArray()))
                .toList();
    }
}
