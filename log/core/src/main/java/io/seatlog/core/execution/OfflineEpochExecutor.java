package io.seatlog.core.execution;

import static com.google.common.base.Preconditions.checkArgument;

import io.seatlog.applier.CommandApplier;
import io.seatlog.command.Epoch;
import io.seatlog.command.StateMachine;
import io.seatlog.command.UndeterminedCommand;
import io.seatlog.core.model.EpochState;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.ResultSums;
import io.seatlog.core.model.RetainedSums;
import io.seatlog.core.model.Seal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Runs an {@link OfflineExecutor} for each epoch of the directories of stopped replicas, as far as they determine its first state. */
public final class OfflineEpochExecutor {
    private final StateMachine stateMachine;
    private final CommandApplier applier;
    private final boolean assumesIdlePeers;
    private final List<UndeterminedCommand> undeterminedCommands = new ArrayList<>();

    /** Those of the executed epochs, by the epoch's end. */
    private final Map<Long, List<StoredHistory>> historiesByEnd = new TreeMap<>();

    private List<StoredHistory> histories = List.of();
    private Epoch epoch;
    private long watermark;
    private ResultSums executedSums = ResultSums.createEmpty(0);
    /** The directories from which the state comes. */
    private List<String> sourceNames = List.of();

    /**
     * @param applier new, and that of {@code stateMachine}
     * @param assumesIdlePeers see {@link OfflineExecutor#executeInstances}
     */
    public OfflineEpochExecutor(
            Epoch firstEpoch, StateMachine stateMachine, CommandApplier applier, boolean assumesIdlePeers) {
        epoch = firstEpoch;
        this.stateMachine = stateMachine;
        this.applier = applier;
        this.assumesIdlePeers = assumesIdlePeers;
    }

    /** @throws IllegalArgumentException if {@code directories} have forked, or one is too old to tell */
    public void executeEpochs(List<StoredEpochs> directories) {
        directories.stream()
                .flatMap(directory -> directory.listEpochNumbers().stream())
                .distinct()
                .sorted()
                .forEach(number -> executeEpoch(
                        number,
                        directories.stream()
                                .filter(directory ->
                                        directory.listEpochNumbers().contains(number))
                                .toList()));
    }

    /** Returns the epoch of the state. */
    public Epoch getEpoch() {
        return epoch;
    }

    /** Returns the timestamp through which the state has every command. */
    public long getWatermark() {
        return watermark;
    }

    public List<UndeterminedCommand> listUndeterminedCommands() {
        return List.copyOf(undeterminedCommands);
    }

    private void executeEpoch(long number, List<StoredEpochs> directories) {
        Seal seal = findOpeningSeal(number, directories);
        boolean continuesState = seal != null && number == epoch.number() + 1 && watermark == seal.getEndMicros();
        for (StoredEpochs directory : directories) {
            checkArgument(
                    continuesState || !directory.needsEarlierEpoch(number),
                    "%s has served in epoch %s, but its files do not determine the state at its start; leave it out, or add other directories",
                    directory.name(),
                    number);
        }
        // Without the state at the start of the epoch, a replica has acknowledged nothing in it.
        List<StoredEpochs> sources = directories.stream()
                .filter(directory -> continuesState || directory.getSnapshotEpochNumber() == number)
                .toList();
        if (sources.isEmpty()) {
            return;
        }
        checkArgument(
                continuesState || watermark <= Proposal.STALENESS_BOUND_MICROS,
                "the state of %s is in epoch %s, but that of %s in epoch %s; leave out the earlier one",
                String.join(" and ", sourceNames),
                epoch.number(),
                sources.getFirst().name(),
                number);
        epoch = seal == null ? epoch : seal.successor();
        if (seal != null || epoch.clusterVersion() != Epoch.FIRST_CLUSTER_VERSION) {
            stateMachine.startEpoch(epoch);
        }
        Snapshot firstState = continuesState ? captureState(seal) : null;
        if (continuesState) {
            historiesByEnd.put(watermark, histories);
        }
        histories = sources.stream()
                .map(directory -> new StoredHistory(
                        directory.name(),
                        epoch.members().size(),
                        directory.getSnapshotEpochNumber() == number ? directory.snapshot() : firstState,
                        directory.getSnapshotEpochNumber() == number && directory.snapshot() != null,
                        directory.listRecords(number)))
                .toList();
        // A snapshot of this epoch replaces the state of the earlier ones.
        historiesByEnd.forEach((endMicros, earlierHistories) ->
                earlierHistories.forEach(earlier -> histories.forEach(later -> earlier.checkSumsOf(later, endMicros))));
        if (continuesState) {
            histories.forEach(later -> later.checkExecutedSums(executedSums, String.join(" and ", sourceNames)));
        }
        var executor = new OfflineExecutor(histories);
        watermark = executor.executeInstances(applier, assumesIdlePeers);
        executedSums = executor.getResultSums();
        undeterminedCommands.addAll(executor.listUndeterminedCommands());
        sourceNames = sources.stream().map(StoredEpochs::name).toList();
    }

    private static @Nullable Seal findOpeningSeal(long number, List<StoredEpochs> directories) {
        StoredEpochs first = directories.getFirst();
        Seal seal = first.findOpeningSeal(number);
        for (StoredEpochs other : directories) {
            checkArgument(
                    Objects.equals(seal, other.findOpeningSeal(number)),
                    "%s and %s have different histories; back up each alone, and compare the exports",
                    first.name(),
                    other.name());
        }
        return seal;
    }

    private Snapshot captureState(@Nullable Seal openingSeal) {
        return new Snapshot(
                watermark,
                new TreeMap<>(),
                ResultSums.createEmpty(watermark),
                new TreeMap<>(),
                RetainedSums.EMPTY,
                new EpochState(openingSeal, null),
                new byte[0],
                applier.captureSnapshot());
    }
}
