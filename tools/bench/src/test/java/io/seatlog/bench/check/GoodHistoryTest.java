package io.seatlog.bench.check;

import static io.seatlog.api.Operation.HOLD;
import static io.seatlog.api.Operation.RELEASE;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.api.Operation;
import io.seatlog.api.Status;
import io.seatlog.api.history.StatePage;
import io.seatlog.bench.check.CheckReport.Verdict;
import io.seatlog.bench.check.ScriptedRun.Replica;
import io.seatlog.bench.check.ScriptedRun.Request;
import io.seatlog.bench.check.ScriptedRun.Snapshot;
import io.seatlog.command.Results;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class GoodHistoryTest {
    private static CheckReport assertClean(CheckReport report, long expectedCommandCount) {
        assertThat(report.verdict()).as("%s", report).isEqualTo(Verdict.CLEAN);
        assertThat(report.checkedCommands()).isEqualTo(expectedCommandCount);
        return report;
    }

    @Test
    void acceptsFreeSeatsThatTheCapacityHasGainedDuringTheRun() {
        var run = new ScriptedRun(true);
        run.executeEverywhere(1_000, run.submit(0, HOLD, 1, 3));
        var page = StatePage.newBuilder().setFirstSeat(ScriptedRun.SEAT_COUNT);
        page.addOwners(0).addExpiriesMs(0).addOwners(7).addExpiriesMs(0);
        assertThat(run.checker.replay.compareState("a", page.build()))
                .as("the seats that were not compared")
                .isOne();
        assertClean(run.finishRun(), 1);
    }

    @Test
    void acceptsDifferentOrdersOfUnrelatedCommands() {
        var run = new ScriptedRun(true);
        Request earlier = run.submit(0, HOLD, 1, 3);
        Request later = run.submit(1_500, HOLD, 2, 4);
        run.replicas.get(0).execute(2_000, later);
        for (Replica replica : run.replicas) {
            run.reply(earlier, 1_200, replica.execute(1_000, earlier), 0);
        }
        run.replicas.get(1).execute(2_000, later);
        run.replicas.get(2).execute(2_000, later);
        assertClean(run.finishRun(), 2);
    }

    @Test
    void acceptsAHoldThatCountsFromItsRequestTimeAndExpiresBeforeItsReply() {
        var run = new ScriptedRun(true);
        Request hold = run.submit(1_200, HOLD, 1, 3);
        run.reply(hold, 7_000, run.executeEverywhere(1_000, hold), 0);
        assertClean(run.finishRun(), 1);
    }

    @Test
    void acceptsUnknownRefusedAndExpiredRequests() {
        var run = new ScriptedRun(true);
        Request executed = run.submit(0, HOLD, 1, 3);
        Request expired = run.submit(0, HOLD, 2, 4);
        run.executeEverywhere(1_000, executed);
        run.executeEverywhere(70_000, expired);
        run.reply(executed, 500, Status.OUTCOME_UNKNOWN, 0);
        run.reply(expired, 70_200, Status.REQUEST_EXPIRED, 0);
        run.reply(run.submit(0, HOLD, 3, 5), 500, Status.OUTCOME_UNKNOWN, 0);
        run.reply(run.submit(0, HOLD, 4, 6), 1, Status.NO_QUORUM, 100);
        assertClean(run.finishRun(), 1);
    }

    @Test
    void replaysTheCommandsOfOtherClientsOnASharedCluster() {
        var run = new ScriptedRun(false);
        Request hold = run.submit(0, HOLD, 1, 3);
        run.executeEverywhere(1_000, ScriptedRun.createForeignRequest(0, HOLD, 2, 3), hold);
        run.reply(hold, 1_200, Status.SEAT_UNAVAILABLE, 3);
        assertThat(assertClean(run.finishRun(), 2).notes())
                .singleElement()
                .asString()
                .contains("other clients");
    }

    @Test
    void waitsForTheCommandsThatASnapshotHides() {
        var run = new ScriptedRun(true);
        Replica restored = run.replicas.get(0);
        Request hold = run.submit(0, HOLD, 1, 3);
        run.replicas.get(1).execute(1_000, hold);
        run.replicas.get(2).execute(1_000, hold);
        restored.restoreSnapshot(run.replicas.get(1).captureSnapshot());
        Request release = run.submit(1_500, RELEASE, 1, 3);
        run.reply(release, 2_200, run.executeEverywhere(2_000, release), 0);
        run.checker.histories.forEach(history -> history.setDelivering(true));

        assertThat(run.deliverEvent(0)).as("the gap").isTrue();
        assertThat(run.deliverEvent(0)).as("the release").isFalse();
        assertThat(assertClean(run.finishRun(), 2).notes())
                .singleElement()
                .asString()
                .contains("a did not report up to 1");
    }

    @Test
    void continuesAfterAllReplicasDieAndOnlyOneRestarts() {
        var run = new ScriptedRun(true);
        Replica survivor = run.replicas.get(2);
        run.executeEverywhere(1_000, run.submit(0, HOLD, 1, 3));
        run.replicas.forEach(replica -> replica.advanceWatermark(500));
        Snapshot snapshot = survivor.captureSnapshot();
        run.deliverEvents();
        Request release = run.submit(1_500, RELEASE, 1, 3);
        run.reply(release, 2_200, run.executeEverywhere(2_000, release), 0);
        run.replicas.forEach(replica -> replica.undelivered.clear());
        survivor.restoreSnapshot(snapshot);
        survivor.execute(2_000, release);

        assertThat(assertClean(run.finishRun(List.of(survivor)), 2).verifiedReplicas())
                .containsExactly("c");
    }

    private record Instance(long timestampMillis, Request... commands) {}

    private record Checkpoint(Snapshot snapshot, int nextInstance) {}

    /** Also compares the model with the inventory, for every operation and with timestamps that decrease. */
    @Property(tries = 100, seed = "1")
    void acceptsRandomRunsWithRetriesRestartsAndSnapshots(@ForAll long seed) {
        var random = new Random(seed);
        var run = new ScriptedRun(true);
        List<Request> requests = new ArrayList<>();
        List<Instance> log = new ArrayList<>();
        for (int index = 0; index < 60; index++) {
            Request[] commands = new Request[1 + random.nextInt(4)];
            for (int entry = 0; entry < commands.length; entry++) {
                if (requests.isEmpty() || random.nextInt(8) > 0) {
                    int[] seats = random.ints(0, 6)
                            .distinct()
                            .limit(1 + random.nextInt(2))
                            .toArray();
                    requests.add(run.submit(
                            500L * index, Operation.forNumber(1 + random.nextInt(5)), 1 + random.nextInt(2), seats));
                    commands[entry] = requests.getLast();
                } else {
                    commands[entry] = requests.get(random.nextInt(requests.size()));
                }
            }
            log.add(new Instance(1_000 + 500L * (index + random.nextInt(3)) + index, commands));
        }

        List<Checkpoint> checkpoints =
                new ArrayList<>(List.of(new Checkpoint(run.replicas.getFirst().captureSnapshot(), 0)));
        int[] nextInstances = new int[run.replicas.size()];
        for (int step = 0;
                step < 600 || nextInstances[0] + nextInstances[1] + nextInstances[2] < 3 * log.size();
                step++) {
            int index = random.nextInt(run.replicas.size());
            Replica replica = run.replicas.get(index);
            int choice = random.nextInt(40);
            if (choice == 0 && index > 0 && step < 600) {
                // A kill loses the undelivered events. The snapshot is the replica's own, a peer's, or empty.
                Checkpoint checkpoint = checkpoints.get(random.nextInt(checkpoints.size()));
                replica.undelivered.clear();
                replica.restoreSnapshot(checkpoint.snapshot);
                nextInstances[index] = checkpoint.nextInstance;
            } else if (choice < 3) {
                checkpoints.add(new Checkpoint(replica.captureSnapshot(), nextInstances[index]));
            } else if (choice < 25) {
                var _ = run.deliverEvent(index);
            } else if (nextInstances[index] < log.size()) {
                Instance instance = log.get(nextInstances[index]++);
                Results results = replica.execute(instance.timestampMillis, instance.commands);
                replica.advanceWatermark(999 + 500L * nextInstances[index]);
                for (int entry = 0; entry < results.getCount(); entry++) {
                    run.reply(instance.commands[entry], instance.timestampMillis + 200, results, entry);
                }
            }
        }
        assertClean(run.finishRun(), requests.size());
    }
}
