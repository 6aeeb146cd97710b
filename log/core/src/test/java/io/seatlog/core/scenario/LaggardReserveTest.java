package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.command.Outcome;
import io.seatlog.core.message.Message.Accept;
import io.seatlog.core.message.Message.Payload;
import io.seatlog.core.message.Message.PreAccept;
import io.seatlog.core.message.Message.Vote;
import io.seatlog.core.model.Lookahead;
import io.seatlog.core.testing.Request;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A full laggard votes on open commands from its reserve. */
@Tag("slow")
class LaggardReserveTest extends LaggardScenario {
    private static final int OPEN_COMMAND_COUNT = 160;

    @Test
    void fullLaggardKeepsItsVotesAndCompletesQuorumOverSlowLink() {
        startLaggard(createSettings());
        runSlowTransfer(8 * SECOND);
        assertThat(peakBytes[R4]).isBetween(MAX_STORE_BYTES, MAX_PEAK_BYTES);
        getReplica(R4).startProcess();
        runSlowTransfer(SECOND);
        assertThat(peakBytes[R4]).isLessThanOrEqualTo(MAX_PEAK_BYTES);
        List<Vote> votes = listSent(Vote.class, R4);
        assertThat(votes).isNotEmpty().isSubsetOf(getReplica(R4).listRecords(Vote.class));
        assertThat(getReplica(R4).listRecords(Payload.class))
                .map(payload -> payload.proposal().id())
                .containsAll(votes.stream().map(Vote::id).toList());

        crashReplicas(R2, R3);
        runSlowTransfer(2 * SECOND);
        assertThat(getReplica(R0).getState()).isEqualTo(LogStatus.State.NO_QUORUM);
        runSlowTransferUntilServing(R4);
        requireProgress(R0, R1, R4);
    }

    @ParameterizedTest
    @EnumSource(names = {"ON", "OFF"})
    void fullLaggardVotesOnOpenCommandsAndRetriesAfterTwoCrashes(Lookahead lookahead) {
        startLaggard(createSettings().setLookahead(lookahead));
        cluster.addDropRule(LaggardScenario::isPack);
        runLoad(8 * SECOND, _ -> false);
        Attempt interrupted = propose(R2, "interrupted", KEY).attempt();
        deliverMessages(lookahead == Lookahead.ON ? Accept.class : PreAccept.class, R2, R3);
        crashReplicas(R2, R3);
        Attempt open = submitRequest(R0, createRequest("open", KEY));
        runFor(2 * SECOND);
        assertThat(open.outcome).isEqualTo(Outcome.EXECUTED);

        assertThat(submitRequest(R0, createRequest("new", KEY)).outcome).isEqualTo(Outcome.NO_QUORUM);
        // Clients send no retry to a replica that advises hedging and does not serve.
        getReplica(R0).runStep(core -> assertThat(core.getHedgingDelayMicros()).isPositive());
        Attempt retry = submitUnresolved(interrupted.request);
        runFor(SECOND);
        assertThat(retry.outcome).isEqualTo(Outcome.EXECUTED);

        runFor(70 * SECOND);
        assertLogIsConstant(R4);
        assertThat(getReplica(R4).getMetric(Metric.RETAINED_BYTES)).isLessThanOrEqualTo(MAX_PEAK_BYTES);
        settleCluster();
    }

    /** Seed 9201060. R4 counts as down, so R3 gets its vote only from the reserve. */
    @Test
    void laggardThatNeedsASnapshotStoresNoProposalOfARetainingPeerOutsideItsReserve() {
        startFullLaggardBesideRetainingPeer();
        runFor(SECOND);
        long fullBytes = getReplica(R4).getMetric(Metric.RETAINED_BYTES);
        submitRequest(R3, createRequest("ignored", KEY));
        runFor(SECOND);
        assertThat(getReplica(R4).getMetric(Metric.RETAINED_BYTES)).isEqualTo(fullBytes);

        crashReplicas(R1, R2);
        Attempt open = submitRequest(R3, createRequest("open", KEY));
        runFor(2 * SECOND);
        assertThat(open.outcome).isEqualTo(Outcome.EXECUTED);
    }

    /** HTTP and unary callers cannot mark a retry. */
    @Test
    void onlyRequestsFromBeforeTheQuorumLossUseTheReserveWithoutAMark() {
        startLaggard(createSettings());
        cluster.addDropRule(LaggardScenario::isPack);
        runLoad(8 * SECOND, _ -> false);
        Request earlier = createRequest("earlier", KEY);
        crashReplicas(R2, R3);
        runFor(2 * SECOND);
        Request later = createRequest("later", KEY);
        runFor(1500 * MILLISECOND);

        assertThat(submitRequest(R0, later).outcome).isEqualTo(Outcome.NO_QUORUM);
        List<Attempt> attempts = cluster.submitRequests(R0, List.of(later, earlier));
        runFor(SECOND);

        assertThat(attempts).map(attempt -> attempt.outcome).containsExactly(Outcome.NO_QUORUM, Outcome.EXECUTED);
    }

    @Test
    void everyCommandHasAnOutcomeIfTheLaggardBecomesFullInTheOnlyQuorum() {
        startLaggard(createSettings());
        cluster.addDropRule(LaggardScenario::isPack);
        crashReplicas(R2, R3);
        cluster.enableLatency();
        runLoad(15 * SECOND, _ -> false);

        assertThat(getReplica(R0).getState()).isEqualTo(LogStatus.State.NO_QUORUM);
        assertThat(getReplica(R0).getMetric(Metric.IN_FLIGHT_COMMANDS)).isZero();
        assertThat(getReplica(R0).getMetric(Metric.UNKNOWN_COMMANDS_TOTAL)).isZero();
        assertThat(peakBytes[R4]).isBetween(MAX_STORE_BYTES, MAX_STORE_BYTES + 10 * COMMAND_BYTES);
        settleCluster();
    }

    @Test
    void retriesCannotExceedTheReserveOfAFullLaggard() {
        startLaggard(createSettings());
        cluster.addDropRule(LaggardScenario::isPack);
        runLoad(8 * SECOND, _ -> false);
        crashReplicas(R2, R3);
        for (int index = 0; index < 600; index++) {
            submitUnresolved(new Request("retry" + index, cluster.getTime(), COMMAND_BYTES, OTHER_KEY));
            runFor(10 * MILLISECOND);
        }

        assertThat(getReplica(R4).getMetric(Metric.RETAINED_BYTES))
                .isBetween(MAX_STORE_BYTES + RESERVE_BYTES - COMMAND_BYTES, MAX_PEAK_BYTES + RESERVE_BYTES);
        settleCluster();
    }

    /** The retries of each quorum loss take 36% of the reserve, so the third loss exhausts it. */
    @Test
    void fullLaggardVotesOnOpenCommandsAfterRepeatedQuorumLosses() {
        startLaggard(createSettings());
        List<@Nullable Outcome> outcomes = new ArrayList<>();
        for (int loss = 0; loss < 5; loss++) {
            cluster.clearDropRules();
            cluster.addDropRule(packet -> packet.receiver() == R4 && isPack(packet));
            runLoad(loss == 0 ? 8 * SECOND : 3 * SECOND, _ -> false);
            partitionReplicas(R2, R3);
            Attempt open = submitRequest(R0, createRequest("open" + loss, KEY));
            runFor(2 * SECOND);
            for (int index = 0; index < 100; index++) {
                submitUnresolved(new Request("retry" + commandCount++, cluster.getTime(), COMMAND_BYTES, OTHER_KEY));
                runFor(10 * MILLISECOND);
            }
            runFor(2 * SECOND);
            outcomes.add(open.outcome);
        }

        assertThat(outcomes).startsWith(Outcome.EXECUTED, Outcome.EXECUTED);
        assertThat(outcomes.getLast()).isEqualTo(Outcome.EXECUTED);
    }

    /** The open commands of each quorum loss take 38% of both parts of the reserve. */
    @Test
    void fullLaggardVotesAfterOpenCommandsHaveFilledTheReserve() {
        startLaggard(createSettings());
        List<Attempt> attempts = new ArrayList<>();
        for (int loss = 0; loss < 5; loss++) {
            cluster.clearDropRules();
            cluster.addDropRule(packet -> packet.receiver() == R4 && isPack(packet));
            runLoad(loss == 0 ? 8 * SECOND : 3 * SECOND, _ -> false);

            partitionReplicas(R2, R3);
            for (int index = 0; index < 160; index++) {
                attempts.add(submitRequest(
                        index % 2, new Request("open" + commandCount++, cluster.getTime(), COMMAND_BYTES, KEY)));
            }
            runFor(5 * SECOND);
        }

        assertThat(attempts.stream()
                        .filter(attempt -> attempt.outcome == Outcome.OUTCOME_UNKNOWN)
                        .count())
                .isEqualTo(0);
    }

    @Test
    void laggardRestartsWithoutItsDiscardedInstancesAndStillCompletesTheOnlyQuorum() {
        discardBacklog();
        assertThat(getReplica(R4).listRecords(Payload.class)).hasSizeLessThan((int) (MAX_STORE_BYTES / COMMAND_BYTES));
        long watermark = getReplica(R4).getMetric(Metric.EXECUTED_WATERMARK_MICROS);

        crashReplicas(R1, R2);
        restartReplicas(R0, R4);
        runUntilServing(R0);
        Attempt attempt = submitRequest(R0, createRequest("after", KEY));
        runFor(SECOND);

        assertThat(attempt.outcome).isEqualTo(Outcome.EXECUTED);
        assertThat(getReplica(R4).getMetric(Metric.EXECUTED_WATERMARK_MICROS)).isEqualTo(watermark);
        cluster.clearDropRules();
        runUntilServing(R4);
        requireProgress(R0, R3, R4);
    }

    /** Without the checkpoint that records the gap, the log would conceal the votes that it has dropped. */
    @Test
    void logWithoutDiscardedInstancesIsIncompleteBesideAnEarlierCheckpoint() {
        discardBacklog();
        crashReplicas(R4);
        getReplica(R4)
                .saveWithoutCore(
                        getReplica(R4).readSavedCheckpoint().checkpoint().withDiscardedThrough(0));

        assertThatThrownBy(getReplica(R4)::startProcess).hasMessageContaining("the log continues the checkpoint");
    }

    /** Two lost disks could otherwise lose the commands. */
    @Test
    void laggardDiscardsNothingThatOnlyTwoPeersHaveExecuted() {
        startLaggard(createSettings());
        fillReserve();
        runFor(30 * SECOND);

        assertThat(getReplica(R4).getMetric(Metric.RETAINED_BYTES)).isGreaterThan(OPEN_COMMAND_COUNT * COMMAND_BYTES);
        settleCluster();
    }

    private void discardBacklog() {
        startLaggard(createSettings());
        fillReserve();
        cluster.clearDropRules();
        cluster.addDropRule(packet -> packet.receiver() == R4 && isPack(packet));
        runFor(6 * SECOND);
        assertThat(getReplica(R4).getMetric(Metric.RETAINED_BYTES)).isLessThan(MAX_STORE_BYTES);
    }

    private void fillReserve() {
        cluster.addDropRule(packet -> packet.receiver() == R4 && isPack(packet));
        runLoad(8 * SECOND, _ -> false);
        partitionReplicas(R2, R3);
        for (int index = 0; index < OPEN_COMMAND_COUNT; index++) {
            submitRequest(index % 2, new Request("open" + index, cluster.getTime(), COMMAND_BYTES, KEY));
        }
        runFor(5 * SECOND);
    }

    private Attempt submitUnresolved(Request request) {
        return cluster.submitRequests(R0, List.of(request), /* isRetry= */ true).getFirst();
    }
}
