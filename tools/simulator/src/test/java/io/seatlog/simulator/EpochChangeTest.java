package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.ChangeResult;
import io.seatlog.command.Epoch;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Member;
import io.seatlog.command.Metric;
import io.seatlog.command.Outcome;
import io.seatlog.command.Promotion;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.EnvelopeDecoder;
import io.seatlog.core.message.EnvelopeEncoder;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.HeapBudget;
import io.seatlog.core.model.HeapPlanner;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.Lookahead;
import io.seatlog.core.model.Thresholds;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.simulator.Network.Effect;
import io.seatlog.simulator.Network.Impairment;
import io.seatlog.simulator.Violation.Property;
import io.seatlog.storage.SimulatedDisk;
import io.seatlog.storage.WriteAheadLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Changes of members and version under load, over round trips of 200 ms. The checkers of the sweep apply too. */
@SuppressWarnings("NullAway.Init") // runScript sets the fields
@Tag("slow")
class EpochChangeTest {
    private EpochSimulation simulation;
    private EpochCluster cluster;

    @ParameterizedTest
    @ValueSource(longs = {0, 40 * MILLISECOND, 150 * MILLISECOND})
    void onlyOneOfTwoConcurrentChangesTakesEffect(long gapMicros) {
        runScript(5, () -> {
            List<ChangeResult> results = new ArrayList<>();
            simulation.operator.requestChange(getHost(0), planMembers(0, 1, 2, 3), results::add);
            advanceTime(gapMicros);
            simulation.operator.requestChange(getHost(1), planMembers(0, 1, 2, 4), results::add);
            waitUntil(() -> results.size() == 2 && getEpoch().number() == 2);

            assertThat(results)
                    .containsExactlyInAnyOrder(
                            new ChangeResult.Committed(getEpoch()),
                            new ChangeResult.Refused("another change was decided first"));
        });
    }

    @Test
    void isolatedReplicaCannotRemoveItsPeers() {
        runScript(3, () -> {
            isolateHosts(0b001, 15 * SECOND);

            assertThat(requestChange(0, planMembers(0))).isEqualTo(new ChangeResult.Unknown());

            assertThat(getProcess(0).pipeline.getEpoch().number()).isEqualTo(1);
            assertThat(getProcess(0).getStatus().state()).isEqualTo(LogStatus.State.NO_QUORUM);
        });
    }

    @Test
    void refusesChangeThatWouldLeaveNoQuorum() {
        runScript(3, () -> {
            getHost(2).stopProcess();
            assertThat(requestChange(0, planMembers(0, 2)).toString())
                    .contains(
                            "no quorum would be left: the next epoch needs 2 votes, but these members do not serve: member-2");

            getHost(2).startProcess();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newcomerWhoseHeapWouldStopTheClusterStaysALearner(boolean isCancelled) {
        runScript(3, () -> {
            requestChange(0, planMembers(0, 1, 2, 3));
            getHost(3).adjustConfig = EpochChangeTest::fillHeapWithState;
            getHost(3).startProcess();
            advanceTime(15 * SECOND);

            assertThat(getEpoch().members()).hasSize(3);
            assertThat(getProcess(0).getStatus().notices())
                    .singleElement()
                    .asString()
                    .contains("The newcomers cannot vote yet: member-3 objects: its heap would leave 768 MiB");
            if (isCancelled) {
                changeEpoch(getEpoch().createSuccessor().withPromotion(Promotion.NONE));
            } else {
                getHost(3).stopProcess();
                getHost(3).adjustConfig = UnaryOperator.identity();
                getHost(3).startProcess();
                waitUntil(() -> getEpoch().members().size() == 4);
            }
        });
    }

    private static CoreConfig fillHeapWithState(CoreConfig config) {
        long limitBytes = 1 << 30;
        HeapBudget heap = config.heap();
        var planner = new HeapPlanner() {
            @Override
            public HeapBudget planHeap(HeapBudget current, Map<String, Long> capacity) {
                return current;
            }

            @Override
            public long computeMaxExcessBytes(Map<String, Long> capacity) {
                return limitBytes;
            }
        };
        return new CoreConfig(
                config.thresholds(),
                config.self(),
                config.identity(),
                config.retryWindowMicros(),
                config.maxBatchCommands(),
                config.lookahead(),
                config.snapshotIntervalMicros(),
                new HeapBudget(heap.retentionBytes(), heap.maxStoreBytes(), heap.maxQueuedBytes(), limitBytes, 0),
                config.admissionHeadroom(),
                config.admissionStep(),
                config.earlyExecutionFilterBits(),
                config.membership().withHeapPlanner(planner));
    }

    @Test
    void newcomerVotesOnlyAfterItHasCopiedTheState() {
        runScript(3, () -> {
            Epoch direct = getEpoch()
                    .createSuccessor()
                    .withMembers(IntStream.range(0, 4).mapToObj(Member::new).toList(), 1, 1);
            assertThat(requestChange(0, direct))
                    .isEqualTo(new ChangeResult.Refused("member-3 must be a learner before it votes"));
            requestChange(0, planMembers(0, 1, 2, 3, 4));
            getHost(3).startProcess();
            advanceTime(8 * SECOND);
            assertThat(requestChange(0, getEpoch().createSuccessor().promoteLearners()))
                    .isEqualTo(new ChangeResult.Refused("these learners have not caught up: member-4"));

            // As voters, the absent newcomer and these two would leave no quorum.
            getHost(2).stopProcess();
            getHost(3).stopProcess();
            advanceTime(2 * SECOND);
            assertThat(submitRequest(0)).isEqualTo(Outcome.EXECUTED);

            cluster.hosts.forEach(EpochHost::startProcess);
            waitUntil(simulation::areAllMembersServing);
            assertThat(getEpoch().members()).hasSize(5);
            assertThat(cluster.observer.coverage.getCounts()).containsEntry(EpochObserver.Event.LEARNER_FOUNDED, 2L);
        });
    }

    @Test
    void singleReplicaGrowsAndIsReplaced() {
        runScript(1, () -> {
            changeEpoch(planMembers(0, 1, 2));
            getHost(0).stopProcess();
            advanceTime(2 * SECOND);

            assertThat(requestChange(1, planMembers(1, 2))).isInstanceOf(ChangeResult.Committed.class);
        });
    }

    @ParameterizedTest
    @CsvSource({"false, 2", "true, 0"})
    void promotionSurvivesTheRestartOfAllLearnersAfterItsSeal(boolean isReboot, long expectedFounderCount) {
        runScript(1, () -> {
            requestChange(0, planMembers(0, 1, 2));
            for (EpochHost learner : List.of(getHost(1), getHost(2))) {
                learner.disk = new SimulatedDisk(learner.index);
                learner.cutPower();
                learner.startProcess();
            }
            waitUntil(() -> getEpoch().number() == 2 && cluster.epochs.isSealed());
            cluster.hosts.forEach(EpochHost::stopProcess);
            if (isReboot) {
                List.of(getHost(1), getHost(2)).forEach(EpochHost::cutPower);
            }
            cluster.hosts.forEach(EpochHost::startProcess);
            waitUntil(simulation::areAllMembersServing);

            assertThat(cluster.observer.coverage.getCounts().getOrDefault(EpochObserver.Event.LEARNER_FOUNDED, 0L))
                    .isEqualTo(expectedFounderCount);
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 8 * SECOND, 20 * SECOND})
    void finalStateSurvivesTheLossOfTheOnlyMemberThatHasStartedTheNextEpoch(long restoreMicros) {
        runScript(5, () -> {
            advanceTime(3 * SECOND);
            dropMessages(0b11111, 0b11110, Message.SealReached.class, 4 * SECOND);
            requestChange(0, getEpoch().createSuccessor());
            waitUntil(() -> getEpoch().number() == 2);
            for (EpochHost host : cluster.hosts.subList(1, 5)) {
                host.stopProcess();
                host.restoreMicros = restoreMicros;
                host.startProcess();
            }
            advanceTime(SECOND);
            assertThat(simulation.faults.replaceDisk(getHost(0), new SimulatedDisk(1)))
                    .isTrue();
            getHost(0).startProcess();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoOldDisksAndAnOutdatedMemberDoNotReviveTheEpochOfTheLearners(boolean isFirstDiskEmpty) {
        runScript(3, () -> {
            requestChange(0, planMembers(0, 1, 2, 3, 4));
            advanceTime(3 * SECOND);
            getHost(2).stopProcess();
            List<SimulatedDisk> oldDisks = List.of(
                    isFirstDiskEmpty ? new SimulatedDisk(1) : getHost(0).disk.copy(),
                    getHost(1).disk.copy());
            getHost(3).startProcess();
            getHost(4).startProcess();
            waitUntil(() -> getEpoch().number() == 3);
            advanceTime(2 * SECOND);

            isolateHosts(0b00111, 20 * SECOND);
            List.of(getHost(0), getHost(1)).forEach(EpochHost::stopProcess);
            advanceTime(SECOND);
            restoreDisk(0, oldDisks.get(0));
            restoreDisk(1, oldDisks.get(1));
            getHost(2).startProcess();
            advanceTime(15 * SECOND);

            for (int memberId = 0; memberId < 3; memberId++) {
                assertThat(submitRequest(memberId)).isEqualTo(Outcome.NO_QUORUM);
            }
            assertThat(getProcess(1).getStatus().notices())
                    .anyMatch(
                            notice -> notice.contains("may have become voters; no answer from replica #3, replica #4"));
        });
    }

    @Test
    void votersServeAfterAPowerLossOnceTheLearnersAnswer() {
        runScript(3, () -> {
            requestChange(0, planMembers(0, 1, 2, 3, 4));
            advanceTime(3 * SECOND);
            cluster.hosts.forEach(EpochHost::cutPower);
            cluster.hosts.forEach(EpochHost::startProcess);
        });
    }

    @Test
    void votersServeAfterAPowerLossWithoutALearnerThatLeavesFUnchanged() {
        runScript(3, () -> {
            requestChange(0, planMembers(0, 1, 3));
            advanceTime(3 * SECOND);
            cluster.listMembers().forEach(EpochHost::cutPower);
            cluster.listMembers().forEach(EpochHost::startProcess);
            waitUntil(() -> getProcess(0).getStatus().state() == LogStatus.State.SERVING);
            getHost(3).startProcess();
        });
    }

    /** Two old disks and that voter would be all members of the first epoch. */
    @Test
    void promotionThatRaisesFWaitsForAVoterThatHasNotHeardOfTheLearners() {
        runScript(3, () -> {
            getHost(2).stopProcess();
            advanceTime(SECOND);
            requestChange(0, planMembers(0, 1, 2, 3, 4));
            getHost(3).startProcess();
            getHost(4).startProcess();
            advanceTime(15 * SECOND);

            assertThat(getEpoch().number()).isEqualTo(2);
            assertThat(getProcess(0).getStatus().notices())
                    .containsExactly(
                            "The newcomers cannot vote yet: f rises to 2 only once every member has run in epoch 2;"
                                    + " start or remove these: member-2.");
            getHost(2).startProcess();
        });
    }

    @Test
    void promotionCannotRaiseFBeyondThatOfTheAddition() {
        runScript(3, () -> {
            requestChange(0, planMembers(0, 3, 4));
            waitUntil(() -> getProcess(0).pipeline.getEpoch().number() == 2);
            Epoch successor = getEpoch()
                    .createSuccessor()
                    .withPromotion(Promotion.NONE)
                    .withMembers(getEpoch().listReplicas(), 2, 2);

            assertThat(requestChange(0, successor))
                    .isEqualTo(
                            new ChangeResult.Refused("f is 2, expected at most 1, for which the learners were added"));
            cluster.hosts.forEach(EpochHost::startProcess);
        });
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "3, false", "3, true"})
    void votersThatHaveMissedChangesCompleteAQuorum(int changeCount, boolean hasRebootedBefore) {
        runScript(5, () -> {
            List<EpochHost> absentHosts = List.of(getHost(3), getHost(4));
            if (hasRebootedBefore) {
                absentHosts.forEach(EpochHost::cutPower);
                absentHosts.forEach(EpochHost::startProcess);
                waitUntil(simulation::areAllMembersServing);
                advanceTime(500 * MILLISECOND);
            }
            absentHosts.forEach(EpochHost::stopProcess);
            advanceTime(2 * SECOND);
            for (int count = 0; count < changeCount; count++) {
                assertThat(requestChange(0, getEpoch().createSuccessor())).isInstanceOf(ChangeResult.Committed.class);
                advanceTime(4 * SECOND);
            }
            getHost(1).stopProcess();
            getHost(2).stopProcess();
            for (EpochHost host : absentHosts) {
                host.restoreMicros = 2 * SECOND;
                host.startProcess();
            }

            waitUntil(() -> getProcess(3).getStatus().state() == LogStatus.State.SERVING);
            assertThat(submitRequest(3)).isEqualTo(Outcome.EXECUTED);
            cluster.hosts.forEach(EpochHost::startProcess);
        });
    }

    @Test
    void wipedFounderThatHasRejoinedTheRetiredEpochDoesNotFoundAgain() {
        runScript(5, () -> {
            getHost(2).stopProcess();
            advanceTime(SECOND);
            dropMessages(0b00001, 0b00010, Message.SealReached.class, 25 * SECOND);
            dropMessages(0b00001, 0b11110, Message.EpochNotice.class, 25 * SECOND);
            requestChange(0, planMembers(0, 1, 2));
            waitUntil(() -> getEpoch().number() == 2 && cluster.epochs.hasVoted(0, getEpoch()));
            dropMessages(0b00010, 0b00001, Message.SealReached.class, 15 * SECOND);
            getHost(0).stopProcess();
            advanceTime(500 * MILLISECOND);
            assertThat(simulation.faults.replaceDisk(getHost(0), new SimulatedDisk(1)))
                    .isTrue();
            getHost(0).startProcess();
            waitUntil(() -> getProcess(0).getStatus().state() == LogStatus.State.REJOINING);
            waitUntil(() -> getProcess(0).getMetric(Metric.DISK_LOST) == 0);
            assertThat(getProcess(0).pipeline.getEpoch().number()).isEqualTo(1);

            waitUntil(() -> getProcess(0).pipeline.getEpoch().number() == 2);
            advanceTime(500 * MILLISECOND);
            assertThat(getProcess(0).getStatus().state()).isEqualTo(LogStatus.State.REJOINING);
            getHost(2).startProcess();
        });
    }

    @Test
    void learnersMustSupportANewVersionOrCapacity() {
        runScript(3, () -> {
            cluster.hosts.forEach(host -> installBinary(host.index, 2));
            requestChange(0, planMembers(0, 1, 2, 3, 4));
            getHost(3).maxClusterVersion = 1;
            getHost(3).startProcess();
            advanceTime(5 * SECOND);

            assertThat(requestChange(0, getEpoch().createSuccessor().withClusterVersion(2))
                            .toString())
                    .contains("member-3 objects: its binary supports cluster versions up to 1, not 2");
            assertThat(requestChange(0, getEpoch().createSuccessor().withCapacity("limit", 1))
                            .toString())
                    .endsWith("these do not answer: member-4]");
            getHost(4).startProcess();
        });
    }

    @Test
    void removedMemberThatHasOnlyHeardOfItsRemovalKeepsRolledBackOnesFromServing() {
        runScript(3, () -> {
            List<SimulatedDisk> oldDisks =
                    List.of(getHost(0).disk.copy(), getHost(1).disk.copy());
            getHost(2).stopProcess();
            advanceTime(SECOND);
            changeEpoch(planMembers(0, 1));
            changeEpoch(planMembers(0, 1, 3, 4));
            assertThat(requestChange(3, planMembers(3, 4))).isInstanceOf(ChangeResult.Committed.class);
            advanceTime(3 * SECOND);
            getHost(2).startProcess();
            waitUntil(() -> getProcess(2).getStatus().state() == LogStatus.State.STOPPING);
            advanceTime(SECOND);

            isolateHosts(0b00111, 20 * SECOND);
            getHost(2).stopProcess();
            getHost(2).startProcess();
            for (int memberId = 0; memberId < 2; memberId++) {
                restoreDisk(memberId, oldDisks.get(memberId));
            }
            advanceTime(15 * SECOND);

            for (int memberId = 0; memberId < 3; memberId++) {
                assertThat(submitRequest(memberId)).isEqualTo(Outcome.NO_QUORUM);
            }
        });
    }

    /** Without a delay, a notice of epoch 2 that is still in transit reaches the restarted replica. */
    @ParameterizedTest
    @CsvSource({"0, 'Not voting: no position marker'", "1, 'the disk is in epoch 1, but epoch 2 has started'"})
    void rolledBackFirstReplicaDoesNotServeAloneOnceItsConfigurationHasALaterEpoch(
            int delaySeconds, String expectedNotice) {
        runScript(1, () -> {
            SimulatedDisk oldDisk = getHost(0).disk.copy();
            changeEpoch(planMembers(0, 1, 2));

            isolateHosts(0b001, 15 * SECOND);
            advanceTime(delaySeconds * SECOND);
            getHost(0).configuredEpochNumber = 2;
            restoreDisk(0, oldDisk);
            advanceTime(10 * SECOND);

            assertThat(submitRequest(0)).isEqualTo(Outcome.NO_QUORUM);
            assertThat(getProcess(0).getStatus().notices())
                    .singleElement()
                    .asString()
                    .contains(expectedNotice);
        });
    }

    /** Its inputs are those after a power loss of a cluster that never grew, which must serve. */
    @Test
    @ExpectedToFail(value = "journal/retired-epochs.md", withExceptions = AssertionError.class)
    void rolledBackFirstReplicaDoesNotServeAloneWithItsOldConfiguration() {
        Simulation.Result result = runWithBug(1, EpochBug.NONE, () -> {
            SimulatedDisk oldDisk = getHost(0).disk.copy();
            changeEpoch(planMembers(0, 1, 2));

            isolateHosts(0b001, 15 * SECOND);
            advanceTime(SECOND);
            restoreDisk(0, oldDisk);
            advanceTime(10 * SECOND);

            assertThat(submitRequest(0)).isEqualTo(Outcome.NO_QUORUM);
        });

        assertThat(result.violation()).as(result.describeOutcome()).isNull();
    }

    @Test
    void idOfRemovedMemberStaysUsedAfterCompaction() {
        runScript(4, () -> {
            changeEpoch(planMembers(0, 1, 2));
            advanceTime(5 * SECOND);
            cluster.listMembers().forEach(EpochHost::stopProcess);
            cluster.listMembers().forEach(EpochHost::startProcess);
            waitUntil(simulation::areAllMembersServing);

            assertThat(requestChange(0, planMembers(0, 1, 2, 3)))
                    .isEqualTo(
                            new ChangeResult.Refused("member-3 has the ID 3 of a removed member, expected at least 4"));
        });
    }

    @Test
    void removedMemberWithOldDiskStaysRemovedAndWipedMemberLearnsTheEpoch() {
        runScript(3, () -> {
            SimulatedDisk oldDisk = getHost(2).disk.copy();
            changeEpoch(planMembers(0, 1, 3));
            changeEpoch(getEpoch().createSuccessor());

            assertThat(simulation.faults.replaceDisk(getHost(2), oldDisk)).isTrue();
            assertThat(simulation.faults.replaceDisk(getHost(1), new SimulatedDisk(1)))
                    .isTrue();
            getHost(2).cutPower();
            getHost(2).startProcess();
            getHost(1).startProcess();
            waitUntil(simulation::areAllMembersServing);

            assertThat(getProcess(1).pipeline.getEpoch()).isEqualTo(getEpoch());
            assertThat(getProcess(2).getStatus().notices())
                    .containsExactly("Is no member of epoch 4. Stop it, and delete its data directory.");
        });
    }

    @Test
    void promotedMemberOnItsDiskFromBeforeThePromotionVotesAgain() {
        runScript(3, () -> {
            requestChange(0, planMembers(0, 1, 2, 3));
            getHost(3).startProcess();
            waitUntil(() -> getProcess(3).getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL) > 0);
            assertThat(getProcess(3).pipeline.getEpoch().hasMember(3)).isFalse();
            SimulatedDisk learnerDisk = getHost(3).disk.copy();
            waitUntil(simulation::areAllMembersServing);

            assertThat(simulation.faults.replaceDisk(getHost(3), learnerDisk)).isTrue();
            getHost(3).cutPower();
            getHost(3).startProcess();
            waitUntil(simulation::areAllMembersServing);
            getHost(0).stopProcess();
            advanceTime(2 * SECOND);

            assertThat(submitRequest(1)).as("three of four are a quorum").isEqualTo(Outcome.EXECUTED);
            getHost(0).startProcess();
        });
    }

    @Test
    void memberThatSleepsThroughTwoChangesRejoins() {
        runScript(5, () -> {
            getHost(4).stopProcess();
            advanceTime(SECOND);
            for (int number = 2; number <= 3; number++) {
                assertThat(requestChange(0, getEpoch().createSuccessor())).isInstanceOf(ChangeResult.Committed.class);
                advanceTime(3 * SECOND);
            }
            getHost(4).startProcess();
            waitUntil(simulation::areAllMembersServing);

            assertThat(getProcess(4).getMetric(Metric.EPOCH)).isEqualTo(3);
        });
    }

    @Test
    void memberLearnsTheEpochFromNewcomersAfterAllItsPeersWereRemoved() {
        runScript(3, () -> {
            changeEpoch(getEpoch().createSuccessor());
            getHost(2).stopProcess();
            requestChange(0, planMembers(2, 3, 4));
            getHost(3).startProcess();
            getHost(4).startProcess();
            waitUntil(() -> getEpoch().number() == 4);
            advanceTime(3 * SECOND);
            getHost(0).stopProcess();
            getHost(1).stopProcess();

            getHost(2).startProcess();
            waitUntil(simulation::areAllMembersServing);
        });
    }

    @Test
    void learnerInstallsASnapshotFromTheFirstSecondOfAnEpoch() {
        runScript(3, () -> {
            getHost(2).stopProcess();
            advanceTime(SECOND);
            requestChange(0, planMembers(0, 1, 2, 3));
            waitUntil(() -> getProcess(0).pipeline.getEpoch().number() == 2
                    && getProcess(1).pipeline.getEpoch().number() == 2);
            advanceTime(20 * MILLISECOND);
            getHost(1).stopProcess();
            getHost(3).startProcess();

            waitUntil(() -> getProcess(3).getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL) > 0);

            cluster.hosts.forEach(EpochHost::startProcess);
            waitUntil(simulation::areAllMembersServing);
        });
    }

    @Test
    void memberLeavesOnlyWhenMoreThanFOfTheOthersHaveTheHistory() {
        runScript(3, () -> {
            getHost(1).historyMicros = 0;
            assertThat(requestChange(0, planMembers(0, 1, 3))).isInstanceOf(ChangeResult.Committed.class);
            getHost(3).historyMicros = 0;
            getHost(3).startProcess();
            advanceTime(10 * SECOND);

            assertThat(getEpoch().hasMember(2)).isTrue();
            assertThat(getProcess(0).getStatus().notices())
                    .singleElement()
                    .asString()
                    .contains(
                            "2 members that stay must have the whole history, but these are down or still copy it: member-1, member-3");

            getHost(3).historyMicros = Long.MAX_VALUE;
            waitUntil(() -> !getEpoch().hasMember(2));
        });
    }

    @Test
    void maxFailuresRisesOnlyWhenEnoughMembersHaveTheHistory() {
        runScript(1, () -> {
            assertThat(requestChange(0, planMembers(0, 1, 2))).isInstanceOf(ChangeResult.Committed.class);
            for (int memberId : List.of(1, 2)) {
                getHost(memberId).historyMicros = 0;
                getHost(memberId).startProcess();
            }
            advanceTime(10 * SECOND);

            assertThat(getEpoch().maxFailures()).isZero();
            assertThat(getProcess(0).getStatus().notices())
                    .singleElement()
                    .asString()
                    .contains("must have the whole history, but these are down or still copy it: member-1, member-2");

            getHost(1).historyMicros = Long.MAX_VALUE;
            waitUntil(() -> getEpoch().maxFailures() == 1);
        });
    }

    @Test
    void allMembersRestartBeforeTheFirstSnapshotOfAnEpoch() {
        runScript(3, () -> {
            requestChange(0, getEpoch().createSuccessor());
            waitUntil(() -> cluster.allMembersMatch(
                    process -> process.pipeline.getEpoch().number() == 2));
            advanceTime(10 * MILLISECOND);
            cluster.hosts.forEach(EpochHost::stopProcess);
            cluster.hosts.forEach(EpochHost::startProcess);
            waitUntil(simulation::areAllMembersServing);

            assertThat(cluster.listMembers())
                    .allMatch(host -> getProcess(host.index).getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL) == 0);
        });
    }

    @Test
    void versionRisesOnlyIfEveryMemberSupportsItAndNeverFalls() {
        runScript(3, () -> {
            installBinary(0, 2);
            installBinary(1, 2);
            Epoch upgraded = getEpoch().createSuccessor().withClusterVersion(2);
            assertThat(requestChange(0, upgraded).toString())
                    .contains("member-2 objects: its binary supports cluster versions up to 1, not 2");
            getHost(2).stopProcess();
            assertThat(requestChange(0, upgraded).toString()).contains("these do not answer: member-2");

            installBinary(2, 2);
            changeEpoch(upgraded);

            assertThat(requestChange(0, getEpoch().createSuccessor().withClusterVersion(1)))
                    .isEqualTo(new ChangeResult.Refused("the cluster version is 2, and cannot go back to 1"));
        });
    }

    @Test
    void oldBinaryThatStartsDuringTheFinalizationStopsBeforeItVotes() {
        runScript(3, () -> {
            cluster.hosts.forEach(host -> installBinary(host.index, 2));
            requestChange(0, getEpoch().createSuccessor().withClusterVersion(2));
            getHost(2).stopProcess();
            getHost(2).maxClusterVersion = 1;
            getHost(2).startProcess();

            waitUntil(() -> getHost(2).isTooOld && getEpoch().number() == 2);
            assertThat(cluster.epochs.hasVoted(2, getEpoch())).isFalse();

            installBinary(2, 2);
            getHost(2).stopProcess();
            getHost(2).maxClusterVersion = 1;
            getHost(2).startProcess();
            assertThat(getHost(2).isTooOld).as("stops at once on its own files").isTrue();
            installBinary(2, 2);
        });
    }

    @Test
    void newcomerTakesTheVersionOfTheClusterAndNotOfItsBinary() {
        runScript(3, () -> {
            cluster.addHost().maxClusterVersion = 7;
            changeEpoch(planMembers(0, 1, 2, 3));
            installBinary(3, 7);

            assertThat(getProcess(3).pipeline.getEpoch().clusterVersion()).isEqualTo(1);
        });
    }

    @Test
    void everyCommandOfAContinuingMemberExecutesWithinThreeAndAHalfRoundTrips() {
        runScript(3, () -> {
            var latencies = new LongSummaryStatistics();
            List<Outcome> outcomes = new ArrayList<>();
            boolean[] isStopped = {false};
            repeatProbes(latencies, outcomes, () -> isStopped[0]);

            changeEpoch(planMembers(0, 1, 2, 3, 4));
            changeEpoch(planMembers(0, 1, 3, 4, 5));
            changeEpoch(planMembers(0, 1, 5));
            advanceTime(3 * SECOND);
            isStopped[0] = true;
            advanceTime(2 * SECOND);

            assertThat(outcomes).hasSizeGreaterThan(1000).containsOnly(Outcome.EXECUTED);
            assertThat(latencies.getMax()).isLessThan(700 * MILLISECOND);
        });
    }

    @ParameterizedTest
    @CsvSource({
        "FOUNDING_TWICE, 'FOUNDING: R1 founds epoch 3, in which it has voted'",
        "RETURNING_MEMBER, 'starts, but the lowest committed seal is'",
        "IGNORED_SEAL, 'SEAL: R0 applies'",
        "EARLY_RETIREMENT, 'retires epoch 2, whose final state only 1 members'"
    })
    void checksFindThePlantedBug(EpochBug bug, String expectedOutcome) {
        Simulation.Result result = runWithBug(3, bug, () -> {
            getHost(2).stopProcess();
            advanceTime(SECOND);
            simulation.operator.requestChange(getHost(1), planMembers(0, 1, 3), _ -> {});
            advanceTime(4 * SECOND);
            getHost(3).startProcess();
            waitUntil(() -> getEpoch().number() == 3);
            getHost(2).startProcess();
            waitUntil(simulation::areAllMembersServing);
            simulation.faults.replaceDisk(getHost(1), new SimulatedDisk(1));
            cluster.observer.bugs.onDiskWiped(getHost(1), getHost(1).createConfig(Lookahead.AUTO));
            getHost(1).startProcess();
        });

        assertThat(result.describeOutcome()).contains(expectedOutcome);
    }

    @Test
    void seedDeterminesTheRun() {
        Runnable script = () -> changeEpoch(planMembers(0, 1));

        assertThat(runWithBug(3, EpochBug.NONE, script).traceHash())
                .isEqualTo(runWithBug(3, EpochBug.NONE, script).traceHash());
    }

    private void repeatProbes(LongSummaryStatistics latencies, List<Outcome> outcomes, BooleanSupplier isStopped) {
        if (!isStopped.getAsBoolean()) {
            for (int memberId = 0; memberId < 2; memberId++) {
                simulation.submitRequests(getHost(memberId), List.of(simulation.createRequest()), (request, reply) -> {
                    outcomes.add(reply.outcome());
                    latencies.accept(cluster.context.getTime() - request.submittedAt);
                });
            }
            cluster.context.scheduler().schedule(30 * MILLISECOND, () -> repeatProbes(latencies, outcomes, isStopped));
        }
    }

    private void runScript(int replicaCount, Runnable script) {
        Simulation.Result result = runWithBug(replicaCount, EpochBug.NONE, script);
        assertThat(result.violation()).as(result.describeOutcome()).isNull();
    }

    private Simulation.Result runWithBug(int replicaCount, EpochBug bug, Runnable script) {
        var scenario = new Scenario(
                Thresholds.createDefault(replicaCount),
                200,
                8192,
                List.of(Lookahead.AUTO),
                60 * SECOND,
                2 * SECOND,
                256L << 20,
                8192,
                10,
                50 * MILLISECOND,
                2,
                100 * MILLISECOND,
                2 * MILLISECOND,
                MILLISECOND,
                Set.of(),
                SECOND,
                0,
                Scenario.ClockFaults.SKEW,
                false,
                false,
                false);
        return EpochSimulation.runScript(1, scenario, new SeededRandom(1), bug, null, started -> {
            simulation = started;
            cluster = started.cluster;
            cluster.network.setLatencies((_, _) -> 100 * MILLISECOND);
            cluster.hosts.forEach(EpochHost::startProcess);
            simulation.startLoad();
            waitUntil(simulation::areAllMembersServing);
            advanceTime(SECOND);
            script.run();
        });
    }

    private Epoch planMembers(int... memberIds) {
        return EpochOperator.planMembers(
                getEpoch(), Arrays.stream(memberIds).mapToObj(Member::new).toList());
    }

    private ChangeResult requestChange(int memberId, Epoch successor) {
        List<ChangeResult> results = new ArrayList<>();
        simulation.operator.requestChange(getHost(memberId), successor, results::add);
        waitUntil(() -> !results.isEmpty());
        return results.getFirst();
    }

    /** Returns once all members of {@code successor} serve. */
    private void changeEpoch(Epoch successor) {
        assertThat(requestChange(0, successor)).isInstanceOf(ChangeResult.Committed.class);
        waitUntil(() -> getEpoch().number() == successor.number());
        advanceTime(SECOND);
        successor.listReplicas().forEach(replica -> getHost(replica.id()).startProcess());
        waitUntil(simulation::areAllMembersServing);
    }

    @Test
    void restoringMemberCompletesAQuorum() {
        assertThat(submitBesideRestoringMember(/* changesEpoch= */ false)).isEqualTo(Outcome.EXECUTED);
    }

    @Test
    void restoringMemberCompletesAQuorumAfterAChange() {
        assertThat(submitBesideRestoringMember(/* changesEpoch= */ true)).isEqualTo(Outcome.EXECUTED);
    }

    @Test
    void restoringMemberKeepsItsStateThroughTwoChanges() {
        runScript(3, () -> {
            advanceTime(3 * SECOND);
            getHost(2).stopProcess();
            getHost(2).restoreMicros = 20 * SECOND;
            getHost(2).startProcess();
            for (long number = 2; number <= 3; number++) {
                advanceTime(3 * SECOND);
                requestChange(0, getEpoch().createSuccessor());
                advanceTime(3 * SECOND);
                assertThat(getProcess(2).pipeline.getEpoch().number()).isEqualTo(number);
            }
            getHost(2).stopProcess();
            getHost(2).restoreMicros = 0;
            getHost(2).startProcess();
            waitUntil(simulation::areAllMembersServing);

            assertThat(getProcess(2).getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL))
                    .isZero();
        });
    }

    /** Release 0.3.0 could announce the timestamps of a replica with a fast clock as unused. */
    @Test
    void changeOfEpochFreesTimestampsThatAreDecidedHoursAhead() {
        runScript(3, () -> {
            advanceTime(3 * SECOND);
            getHost(2).stopProcess();
            appendUnusedTimestamps(getHost(2), 36_000 * SECOND);
            getHost(2).startProcess();
            advanceTime(10 * SECOND);
            assertThat(getProcess(2).getStatus().state()).isEqualTo(LogStatus.State.CATCHING_UP);

            requestChange(0, getEpoch().createSuccessor());

            waitUntil(() -> getEpoch().number() == 2 && simulation.areAllMembersServing());
            assertThat(submitRequest(2)).isEqualTo(Outcome.EXECUTED);
        });
    }

    private static void appendUnusedTimestamps(EpochHost host, long leadMicros) {
        List<Envelope> records = new ArrayList<>();
        try (var log = WriteAheadLog.read(
                host.disk,
                host.createConfig(Lookahead.AUTO).identity(),
                bytes -> records.add(new EnvelopeDecoder(3).decode(bytes)))) {
            Envelope last = records.getLast();
            var unused = new Interval(host.getWallMicros() + SECOND, host.getWallMicros() + leadMicros);
            List<Message> messages = List.of(
                    new Message.ProposerState(0, TimestampVector.createZero(3), unused.through()),
                    new Message.CommitNop(host.index, List.of(unused)));
            log.startWriting(host.context.scenario().segmentBytes());
            log.append(
                    new EnvelopeEncoder()
                            .encode(new Envelope(last.epoch(), last.incarnation(), last.position() + 1, messages)),
                    unused.through());
            log.sync();
        }
    }

    private Outcome submitBesideRestoringMember(boolean changesEpoch) {
        List<Outcome> outcomes = new ArrayList<>();
        runScript(3, () -> {
            advanceTime(3 * SECOND);
            getHost(2).stopProcess();
            getHost(2).restoreMicros = 20 * SECOND;
            getHost(2).startProcess();
            advanceTime(3 * SECOND);
            if (changesEpoch) {
                requestChange(0, getEpoch().createSuccessor());
            }
            advanceTime(3 * SECOND);
            getHost(1).stopProcess();
            advanceTime(3 * SECOND);

            outcomes.add(submitRequest(0));

            getHost(1).startProcess();
            waitUntil(simulation::areAllMembersServing);
        });
        return outcomes.getFirst();
    }

    private void installBinary(int memberId, int maxClusterVersion) {
        getHost(memberId).stopProcess();
        getHost(memberId).maxClusterVersion = maxClusterVersion;
        getHost(memberId).startProcess();
        waitUntil(simulation::areAllMembersServing);
    }

    private Outcome submitRequest(int memberId) {
        List<Outcome> outcomes = new ArrayList<>();
        simulation.submitRequests(
                getHost(memberId), List.of(simulation.createRequest()), (_, reply) -> outcomes.add(reply.outcome()));
        waitUntil(() -> !outcomes.isEmpty());
        return outcomes.getFirst();
    }

    /** Reboots the host, so that no marker shows the rollback. */
    private void restoreDisk(int memberId, SimulatedDisk disk) {
        EpochHost host = getHost(memberId);
        host.stopProcess();
        host.disk = disk;
        host.cutPower();
        host.startProcess();
    }

    private void isolateHosts(int mask, long durationMicros) {
        dropMessages(mask, ~mask, Message.class, durationMicros);
        dropMessages(~mask, mask, Message.class, durationMicros);
    }

    private void dropMessages(int senderMask, int receiverMask, Class<?> type, long durationMicros) {
        cluster.network.addImpairment(
                new Impairment(Effect.DROP, senderMask, receiverMask, type, 1, 0), durationMicros);
    }

    private Epoch getEpoch() {
        return cluster.epochs.getLatestEpoch();
    }

    private EpochHost getHost(int memberId) {
        return cluster.hosts.get(memberId);
    }

    private EpochProcess getProcess(int memberId) {
        return Objects.requireNonNull(getHost(memberId).getProcess());
    }

    private void advanceTime(long micros) {
        cluster.context.scheduler().advanceTime(micros);
    }

    private void waitUntil(BooleanSupplier condition) {
        simulation.waitUntil(condition, 30 * SECOND, Property.PROGRESS, "the script still waits");
    }
}
