package io.seatlog.core.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.seatlog.applier.CommandApplier;
import io.seatlog.command.Batch;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.DiskState;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.ResultSums;
import io.seatlog.core.model.StoredTime;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.testing.HistoryStateMachine;
import io.seatlog.core.testing.Request;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OfflineExecutorTest {
    private static final int REPLICA_COUNT = 5;
    private static final long WATERMARK = 250_000;
    private static final Request LATER = new Request("later", 0, 0, 7);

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
                .executeInstances(new CommandApplier(stateMachine, 60_000_000), false);

        assertThat(stateMachine.listNames(20_100)).isEmpty();
        assertThat(stateMachine.listNames(20_200)).containsExactly("r20200");
    }

    @Test
    void watermarkPrecedesDecidedInstanceThatWaitsForLaterUndecidedOne() {
        var blocked = new InstanceId(0, 1000);
        var undecided = new InstanceId(1, 3000);
        var batch = Request.createBatch(List.of(LATER));
        List<Message> records = List.of(
                new Message.Payload(
                        new Proposal(blocked, 0, TimestampVector.create(2, index -> index == 0 ? 1000 : 0), batch)),
                new Message.Payload(
                        new Proposal(undecided, 0, TimestampVector.create(2, index -> index == 0 ? 0 : 3000), batch)),
                new Message.Commit(blocked, TimestampVector.create(2, index -> index == 0 ? 1000 : 3000)),
                new Message.CommitNop(0, List.of(new Interval(1000, 5000))));
        var stateMachine = new HistoryStateMachine();

        long watermark = new OfflineExecutor(List.of(new StoredHistory("replica", 2, null, records)))
                .executeInstances(new CommandApplier(stateMachine, 60_000_000), false);

        assertThat(stateMachine.listNames(7)).isEmpty();
        assertThat(watermark).isEqualTo(blocked.timestamp() - 1);
    }

    @Test
    void omitsCommandAfterGapThatIsTooLongToBeUnlogged() {
        var executor = new OfflineExecutor(List.of(createHistory(0, createCommit(35_000_000))));

        assertThat(executor.listUndeterminedCommands()).isEmpty();
        assertThat(executeCommands(executor, true)).isEmpty();
    }

    @Test
    void executesCommandAfterUnloggedSecondOnlyOnRequest() {
        var executor = new OfflineExecutor(List.of(createHistory(0, createCommit(900_000))));

        assertThat(executor.listUndeterminedCommands()).singleElement().satisfies(command -> {
            assertThat(command.timestamp()).isEqualTo(Instant.ofEpochMilli(1150));
            assertThat(command.keys()).containsExactly(7L);
        });
        requireUndeterminedCommand(executor);
    }

    @Test
    void reportsCommandThatPrecedesMissingInstanceAtEndOfGap() {
        var id = new InstanceId(1, 3_000_000);
        var successor = new Proposal(id, 2_000_000, createDeps(id), Request.createBatch(List.of(LATER)));

        requireUndeterminedCommand(new OfflineExecutor(
                List.of(createHistory(0, createCommit(900_000), List.of(new Message.Payload(successor))))));
    }

    /** Any three of them can be old copies. */
    @ParameterizedTest(name = "{0} directories have the commit")
    @ValueSource(ints = {1, 3, 5})
    void directoriesOfAllReplicasLeaveUnloggedSecondUndetermined(int voterCount) {
        requireUndeterminedCommand(new OfflineExecutor(IntStream.range(0, REPLICA_COUNT)
                .mapToObj(replica -> createHistory(replica, replica < voterCount ? createCommit(900_000) : List.of()))
                .toList()));
    }

    @Test
    void rejectsCommandsThatMayHaveForkedBeforeSnapshotWithoutSums() {
        long watermark = 20_000_000;
        var snapshot = new Snapshot(watermark, new TreeMap<>(), createSnapshot().applierParts());
        StoredHistory older = createHistory(0, createCommit(watermark));
        var truncated = new StoredHistory("truncated", REPLICA_COUNT, snapshot, List.of());
        var overlapping = new StoredHistory("overlapping", REPLICA_COUNT, snapshot, createCommit(watermark));

        assertThatIllegalArgumentException()
                .isThrownBy(() -> new OfflineExecutor(List.of(older, truncated)))
                .withMessageContaining("compare the exports");
        assertThat(executeCommands(new OfflineExecutor(List.of(older, overlapping)), true))
                .containsExactly("later");
    }

    @ParameterizedTest(name = "command in the older snapshot: {0}")
    @ValueSource(booleans = {false, true})
    void mergesIdleDirectoryOnlyIfSnapshotWithoutSumsHasItsState(boolean isInOlderSnapshot) {
        var applier = new CommandApplier(new HistoryStateMachine(), 60_000_000);
        new OfflineExecutor(List.of(createHistory(0, createCommit(900_000)))).executeInstances(applier, true);
        List<byte[]> parts = applier.captureSnapshot();
        List<Message> nops = IntStream.range(0, REPLICA_COUNT)
                .<Message>mapToObj(
                        coordinator -> new Message.CommitNop(coordinator, List.of(new Interval(2_000_000, 30_000_000))))
                .toList();
        StoredHistory idle = isInOlderSnapshot
                ? createHistoryWithoutSums(2_000_000, parts, nops)
                : createHistory(0, createCommit(900_000), nops);
        StoredHistory continued = createHistoryWithoutSums(20_000_000, parts, List.of());
        StoredHistory forked =
                createHistoryWithoutSums(20_000_000, createSnapshot().applierParts(), List.of());

        assertThat(executeCommands(new OfflineExecutor(List.of(idle, continued)), false))
                .containsExactly("later");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> executeCommands(new OfflineExecutor(List.of(idle, forked)), false))
                .withMessageContaining("compare the exports");
    }

    private static StoredHistory createHistoryWithoutSums(long watermark, List<byte[]> parts, List<Message> records) {
        return new StoredHistory("replica", REPLICA_COUNT, new Snapshot(watermark, new TreeMap<>(), parts), records);
    }

    private static void requireUndeterminedCommand(OfflineExecutor executor) {
        assertThat(executor.listUndeterminedCommands()).hasSize(1);
        assertThat(executeCommands(executor, false)).isEmpty();
        assertThat(executeCommands(executor, true)).containsExactly("later");
    }

    @SafeVarargs
    private static StoredHistory createHistory(int replica, List<Message>... recordLists) {
        List<Message> records = new ArrayList<>(List.of(createState(replica)));
        for (List<Message> recordList : recordLists) {
            records.addAll(recordList);
        }
        return new StoredHistory("replica " + replica, REPLICA_COUNT, createSnapshot(), records);
    }

    private static Message createState(long identity) {
        var zero = TimestampVector.createZero(REPLICA_COUNT);
        return new Message.MembershipState(
                identity, DiskState.CURRENT, 0, zero, zero, zero, zero, 0, StoredTime.UNKNOWN);
    }

    private static Snapshot createSnapshot() {
        var applier = new CommandApplier(new HistoryStateMachine(), 60_000_000);
        return new Snapshot(
                WATERMARK,
                new TreeMap<>(),
                ResultSums.createEmpty(WATERMARK),
                new TreeMap<>(),
                applier.captureSnapshot());
    }

    /** An instance of an earlier release, {@code gapMicros} after the snapshot. It waits for every coordinator. */
    private static List<Message> createCommit(long gapMicros) {
        var id = new InstanceId(0, WATERMARK + gapMicros);
        var batch = new Batch(Request.createBatch(List.of(LATER)).data(), 1, true, 0);
        return List.of(
                new Message.Payload(new Proposal(id, 0, createDeps(id), batch)),
                new Message.Commit(id, createDeps(id)));
    }

    private static TimestampVector createDeps(InstanceId id) {
        return TimestampVector.create(REPLICA_COUNT, _ -> id.timestamp());
    }

    private static List<String> executeCommands(OfflineExecutor executor, boolean assumesIdlePeers) {
        var stateMachine = new HistoryStateMachine();
        executor.executeInstances(new CommandApplier(stateMachine, 60_000_000), assumesIdlePeers);
        return stateMachine.listNames(7);
    }
}
