package io.seatlog.bench.check;

import static io.seatlog.api.Operation.HOLD;
import static io.seatlog.api.Operation.RELEASE;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.api.Operation;
import io.seatlog.api.Status;
import io.seatlog.bench.check.CheckReport.Verdict;
import io.seatlog.bench.check.ScriptedRun.Replica;
import io.seatlog.bench.check.ScriptedRun.Request;
import io.seatlog.bench.check.ScriptedRun.Snapshot;
import io.seatlog.command.Batch;
import io.seatlog.command.Results;
import io.seatlog.seats.SeatInventory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Each history breaks one promise. Most use failing releases, which leave no trace in results or state. */
class BadHistoryTest {
    private final ScriptedRun run = new ScriptedRun(true);
    private final Replica first = run.replicas.get(0);
    private final Replica second = run.replicas.get(1);
    private final Replica third = run.replicas.get(2);

    private void assertViolations(ViolationKind... expectedKinds) {
        CheckReport report = run.finishRun();
        assertThat(report.violationCounts()).as("%s", report).containsOnlyKeys(expectedKinds);
        assertThat(report.verdict()).isEqualTo(Verdict.VIOLATED);
    }

    @Test
    void rejectsAReplyWithTheWrongStatus() {
        Request winner = run.submit(0, HOLD, 1, 3);
        Request loser = run.submit(0, HOLD, 2, 3);
        Results results = run.executeEverywhere(1_000, winner, loser);
        run.reply(winner, 1_200, results, 0);
        run.reply(loser, 1_200, results, 0);
        assertViolations(ViolationKind.WRONG_RESULT);
    }

    @Test
    void rejectsAReplyWithTheWrongDetail() {
        Request release = run.submit(0, RELEASE, 1, 3, 4);
        run.executeEverywhere(1_000, release);
        run.reply(release, 1_200, Status.NOT_HELD, 4);
        assertViolations(ViolationKind.WRONG_RESULT);
    }

    @Test
    void rejectsAnExpiredReplyWithinTheRetryWindow() {
        Request release = run.submit(0, RELEASE, 1, 3);
        run.executeEverywhere(1_000, release);
        run.reply(release, 1_200, Status.REQUEST_EXPIRED, 0);
        assertViolations(ViolationKind.WRONG_RESULT);
    }

    @Test
    void rejectsAWrongResultThatNoClientSaw() {
        run.executeEverywhere(1_000, run.submit(0, HOLD, 1, 3));
        third.inventory.restoreSnapshot(new SeatInventory(ScriptedRun.SEAT_COUNT).captureSnapshot());
        run.executeEverywhere(2_000, run.submit(0, RELEASE, 1, 3));
        assertViolations(ViolationKind.WRONG_RESULT);
    }

    /** Releases before 0.4.0 counted a TTL from the timestamp alone. */
    @ParameterizedTest
    @EnumSource(names = {"HOLD", "EXTEND"})
    void rejectsAnExpiryBeforeTheRequestTimePlusTheTtl(Operation operation) {
        if (operation == Operation.EXTEND) {
            run.executeEverywhere(500, run.submit(0, HOLD, 1, 3));
        }
        run.replicas.forEach(
                replica -> replica.rewriteBatch = batch -> new Batch(batch.data(), batch.commandCount(), true, 0));
        run.executeEverywhere(1_000, run.submit(1_001, operation, 1, 3));
        assertViolations(ViolationKind.WRONG_RESULT, ViolationKind.DIVERGENT_STATE);
    }

    @ParameterizedTest(name = "release {0} ms after the expiry, with a time error of {1} ms")
    @CsvSource({"-1, 1", "0, -1"})
    void rejectsAHoldThatEndsAtAnotherTimeThanItsExpiry(long delayMillis, long errorMillis) {
        run.executeEverywhere(1_000, run.submit(0, HOLD, 1, 3));
        run.replicas.forEach(replica -> replica.timestampErrorMillis = errorMillis);
        run.executeEverywhere(1_000 + ScriptedRun.TTL_MILLIS + delayMillis, run.submit(2_000, RELEASE, 1, 3));
        assertViolations(ViolationKind.WRONG_RESULT);
    }

    @Test
    void rejectsTwoOrdersOnOneSeat() {
        Request left = run.submit(0, RELEASE, 1, 3, 4);
        Request right = run.submit(0, RELEASE, 2, 4, 5);
        for (Replica replica : List.of(first, second)) {
            replica.execute(1_000, left);
            replica.execute(1_001, right);
        }
        third.execute(1_001, right);
        third.execute(1_000, left);
        assertViolations(ViolationKind.DIVERGENT_ORDER);
    }

    /** The checker skips the keys of commands that come in the model's order, which must hide nothing. */
    @Property(tries = 500, seed = "1")
    void rejectsExactlyTheOrdersThatSwapOrRepeatCommandsOnOneSeat(@ForAll long seed) {
        var random = new Random(seed);
        int[] seats = random.ints(8, 0, 6).toArray();
        var orderedRun = new ScriptedRun(true);
        List<Request> requests = Arrays.stream(seats)
                .mapToObj(seat -> orderedRun.submit(0, RELEASE, 1, seat))
                .toList();
        List<Integer> order = new ArrayList<>();
        for (int index = 0; index < seats.length; index++) {
            orderedRun.replicas.get(0).execute(1_000 + index, requests.get(index));
            orderedRun.replicas.get(1).execute(1_000 + index, requests.get(index));
            order.add(Math.max(0, index - (random.nextInt(3) == 0 ? random.nextInt(4) : 0)), index);
        }
        boolean isValid = random.nextInt(4) > 0;
        if (!isValid) {
            order.add(random.nextInt(seats.length + 1), random.nextInt(seats.length));
        }
        int[] lastIndexBySeat = new int[6];
        for (int index : order) {
            isValid &= lastIndexBySeat[seats[index]] <= index;
            lastIndexBySeat[seats[index]] = index;
            orderedRun.replicas.get(2).forgetRequestIds();
            orderedRun.replicas.get(2).execute(1_000 + index, requests.get(index));
        }
        assertThat(orderedRun.finishRun().verdict()).isEqualTo(isValid ? Verdict.CLEAN : Verdict.VIOLATED);
    }

    @Test
    void rejectsADifferentFinalState() {
        run.executeEverywhere(1_000, run.submit(0, HOLD, 1, 3));
        second.inventory.restoreSnapshot(new SeatInventory(ScriptedRun.SEAT_COUNT).captureSnapshot());
        assertViolations(ViolationKind.DIVERGENT_STATE);
    }

    @Test
    void rejectsExecutionAfterACommandThatWasSubmittedLater() {
        Request earlier = run.submit(0, RELEASE, 1, 3);
        run.reply(earlier, 200, Status.NOT_HELD, 3);
        run.executeEverywhere(1_000, run.submit(201, RELEASE, 2, 2, 3));
        run.executeEverywhere(1_001, earlier);
        assertViolations(ViolationKind.REAL_TIME_ORDER);
    }

    @Test
    void rejectsARetryThatExecutesAgain() {
        Request release = run.submit(0, RELEASE, 1, 3);
        run.executeEverywhere(1_000, release);
        run.replicas.forEach(Replica::forgetRequestIds);
        run.executeEverywhere(2_000, release);
        assertViolations(ViolationKind.DUPLICATE_EXECUTION);
    }

    @Test
    void rejectsARetryThatExecutesAgainAfterASnapshot() {
        Request release = run.submit(0, RELEASE, 1, 3);
        run.executeEverywhere(1_000, release);
        third.restoreSnapshot(third.captureSnapshot());
        third.forgetRequestIds();
        run.executeEverywhere(2_000, release);
        assertViolations(ViolationKind.DUPLICATE_EXECUTION);
    }

    @Test
    void rejectsAnInstanceThatExecutesTwice() {
        Request release = run.submit(0, RELEASE, 1, 3);
        run.executeEverywhere(1_000, release);
        third.forgetRequestIds();
        third.execute(1_000, release);
        assertViolations(ViolationKind.DUPLICATE_EXECUTION);
    }

    @Test
    void rejectsAnAcknowledgedCommandThatNoReplicaExecuted() {
        run.reply(run.submit(0, RELEASE, 1, 3), 200, Status.NOT_HELD, 3);
        assertViolations(ViolationKind.MISSING_COMMAND);
    }

    @Test
    void rejectsACommandThatOneReplicaSkipped() {
        Request release = run.submit(0, RELEASE, 1, 3);
        first.execute(1_000, release);
        second.execute(1_000, release);
        assertViolations(ViolationKind.MISSING_COMMAND);
    }

    @Test
    void rejectsACommandThatARestartLost() {
        Snapshot snapshot = third.captureSnapshot();
        run.executeEverywhere(1_000, run.submit(0, RELEASE, 1, 3));
        third.restoreSnapshot(snapshot);
        assertViolations(ViolationKind.MISSING_COMMAND);
    }

    @Test
    void rejectsARefusedCommandThatExecuted() {
        Request hold = run.submit(0, HOLD, 1, 3);
        run.reply(hold, 1, Status.OVERLOADED, 100);
        run.executeEverywhere(1_000, hold);
        assertViolations(ViolationKind.REFUSED_COMMAND_EXECUTED);
    }

    @Test
    void rejectsAnUnknownRequestId() {
        run.executeEverywhere(1_000, ScriptedRun.createForeignRequest(0, HOLD, 1, 3));
        assertViolations(ViolationKind.UNSUBMITTED_COMMAND_EXECUTED);
    }

    @Test
    void rejectsAlteredContent() {
        Request hold = run.submit(0, HOLD, 1, 3);
        run.executeEverywhere(1_000, new Request(hold.index(), 0, HOLD, 2, 3));
        assertViolations(ViolationKind.UNSUBMITTED_COMMAND_EXECUTED, ViolationKind.WRONG_RESULT);
    }

    @Test
    void reportsAnIncompleteCheckIfEveryHistoryLacksTheSameCommands() {
        Request hold = run.submit(0, HOLD, 1, 3);
        run.reply(hold, 1_200, run.executeEverywhere(1_000, hold), 0);
        for (Replica replica : run.replicas) {
            replica.advanceWatermark(2_000);
            replica.undelivered.clear();
            replica.restoreSnapshot(replica.captureSnapshot());
        }
        run.executeEverywhere(3_000, run.submit(2_500, RELEASE, 1, 3));

        CheckReport report = run.finishRun();

        assertThat(report.verdict()).isEqualTo(Verdict.INCOMPLETE);
        assertThat(report.unchecked()).anyMatch(message -> message.startsWith("1 replies"));
    }
}
