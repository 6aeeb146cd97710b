package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.applier.CommandApplier;
import io.seatlog.command.Epoch;
import io.seatlog.command.Member;
import io.seatlog.core.execution.OfflineEpochExecutor;
import io.seatlog.core.execution.StoredEpochs;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.Lookahead;
import io.seatlog.replica.SavedState;
import io.seatlog.seats.SeatInventory;
import io.seatlog.simulator.Violation.Property;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Merges the directories of all members of a healthy cluster with sparse commands, at random times around changes of epoch. */
@Tag("slow")
class OfflineMergeTest {
    private static final int CHANGE_COUNT = 4;
    private static final int MERGES_PER_CHANGE = 25;

    static LongStream listSeeds() {
        return LongStream.range(0, 24);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void mergeIsAcceptedAndHasEveryExecutedCommand(long seed) {
        var random = new SeededRandom(seed);
        Scenario scenario = EpochSimulation.drawScenario(random, random.chooseValue(3, 5));
        double commandProbability = random.chooseValue(0.0, 0.05, 0.3);

        Simulation.Result result =
                EpochSimulation.runScript(seed, scenario, random, EpochBug.NONE, null, simulation -> {
                    EpochCluster cluster = simulation.cluster;
                    cluster.hosts.forEach(EpochHost::startProcess);
                    for (int change = 0; change < CHANGE_COUNT; change++) {
                        simulation.waitUntil(
                                simulation::areAllMembersServing, 30 * SECOND, Property.PROGRESS, "no service");
                        submitCommand(simulation);
                        cluster.context.scheduler().advanceTime(random.drawUniform(0, 3 * SECOND));
                        requestChange(simulation);
                        for (int merge = 0; merge < MERGES_PER_CHANGE; merge++) {
                            if (random.drawBoolean(commandProbability)) {
                                submitCommand(simulation);
                            }
                            cluster.context.scheduler().advanceTime(random.drawLogUniform(10 * MILLISECOND, SECOND));
                            mergeDirectories(cluster);
                        }
                    }
                    assertThat(cluster.epochs.getLatestEpoch().number()).isGreaterThan(2);
                });

        if (result.violation() != null) {
            throw result.violation();
        }
    }

    private static void submitCommand(EpochSimulation simulation) {
        EpochHost host = simulation.cluster.context.random().chooseElement(simulation.cluster.listMembers());
        simulation.submitRequests(host, List.of(simulation.createRequest()), (_, _) -> {});
    }

    private static void requestChange(EpochSimulation simulation) {
        Epoch epoch = simulation.cluster.epochs.getLatestEpoch();
        List<Member> members = new ArrayList<>(epoch.members());
        SeededRandom random = simulation.cluster.context.random();
        Epoch successor = epoch.createSuccessor().withCapacity("limit", epoch.number());
        if (members.size() > 2 && random.drawBoolean(0.3)) {
            members.remove(random.drawIndex(members.size()));
            successor = EpochOperator.planMembers(epoch, members);
        }
        simulation.operator.requestChange(random.chooseElement(simulation.cluster.listMembers()), successor, _ -> {});
    }

    private static void mergeDirectories(EpochCluster cluster) {
        List<StoredEpochs> directories = new ArrayList<>();
        for (EpochHost host : cluster.listMembers()) {
            StoredEpochs files = SavedState.readFiles(host.disk.copy(), host.createConfig(Lookahead.AUTO));
            directories.add(new StoredEpochs("R" + host.index, files.snapshot(), files.recordsByEpoch()));
        }
        CoreConfig config = cluster.hosts.getFirst().createConfig(Lookahead.AUTO);
        SeatInventory merged = new SeatInventory(cluster.context.scenario().seatCount());
        var applier = new CommandApplier(merged, config.retryWindowMicros());
        var executor = new OfflineEpochExecutor(config.getEpoch(), merged, applier, false);

        executor.executeEpochs(directories);

        if (cluster.observer.history.isEveryCommandReported()) {
            cluster.observer.executions.checkFinalState(0, merged);
        }
    }
}
