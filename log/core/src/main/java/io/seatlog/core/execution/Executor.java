package io.seatlog.core.execution;

import static com.google.common.base.Preconditions.checkState;

import io.seatlog.applier.BatchObserver;
import io.seatlog.applier.CommandApplier;
import io.seatlog.applier.Helpers;
import io.seatlog.applier.OrderedBatch;
import io.seatlog.command.Batch;
import io.seatlog.command.Epoch;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.IncrementalStateMachine;
import io.seatlog.command.Results;
import io.seatlog.command.StateMachine;
import io.seatlog.core.execution.CapturePlan.TableMode;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.EpochState;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.Seal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Executes decided instances on the state machine. Deterministic, and owned by one thread. */
public final class Executor {
    /** At a higher rate this thread is the bottleneck, so it neither executes early, nor joins retries, nor has batches prepared ahead. */
    private static final long MAX_EARLY_COMMANDS_PER_SECOND = 1_200_000;

    private static final long EXPIRY_INTERVAL_MICROS = 50_000;
    private static final int MAX_INSTANCES_PER_WATERMARK = 64;

    /** The instance store keeps a backlog until a {@link ExecutorOutput.Progress} covers it. */
    private static final long MAX_UNREPORTED_COMMANDS = 50_000;

    /** Large results can fill the table between two expiries. */
    private static final long MAX_UNMEASURED_RESULT_BYTES = 1 << 20;

    private static final long MAX_CAPTURE_CREDIT_BYTES = 16 << 20;
    private static final int PREPARED_BYTES_DIVISOR = 4;
    private static final int LOGGED_BYTES_DIVISOR = 8;

    private final StateMachine stateMachine;
    private final CommandApplier applier;
    private final ExecutionListener listener;
    private final Consumer<ExecutorOutput> output;
    private final OwnResults ownResults;
    private final ResultRecorder resultRecorder;
    private final ResultAccumulator accumulator = new ResultAccumulator();

    /** Ordered, but not yet applied: the applier overlaps the steps of consecutive batches. */
    private final List<OrderedBatch> orderedBatches = new ArrayList<>();

    private final List<InstanceId> orderedIds = new ArrayList<>();
    private final BitSet earlyBatchIndexes = new BitSet();

    /** The executed commands of instances above the watermark. Snapshots share the values, so they are immutable. */
    private final NavigableMap<InstanceId, BitSet> executedCommands = new TreeMap<>();

    /** Committed own instances for which early execution has not been tried. */
    private final Queue<Node> earlyCandidates = new ArrayDeque<>();

    private CoreConfig config;
    private Fence fence;
    private DependencyGraph graph;
    private EarlyExecutionFilter filter;
    private RetryJoiner joiner;
    private RetryJoiner queueJoiner;
    private @Nullable RecordCapture capture;
    private long firstQueuedSequence;
    private long watermark;
    private long storedThrough;
    private long deduplicationBytes;
    private long excessBytes;
    private long measuredCommandCount;
    private long executedCommandCount;
    private long reportedCommandCount;
    private int instancesSinceWatermark;
    private long sampledWatermark;
    private long sampledCommandCount;
    private boolean isRateHigh;
    private boolean isBusy;

    /** False while the state belongs to an earlier epoch. The instance store then has a gap, so no instance arrives. */
    private boolean hasState;

    public Executor(
            CoreConfig config, StateMachine stateMachine, ExecutionListener listener, Consumer<ExecutorOutput> output) {
        this(config, stateMachine, listener, output, Helpers.NONE);
    }

    public Executor(
            CoreConfig config,
            StateMachine stateMachine,
            ExecutionListener listener,
            Consumer<ExecutorOutput> output,
            Helpers helpers) {
        this.config = config;
        this.stateMachine = stateMachine;
        this.listener = listener;
        hasState = config.membership().openingSeal() == null;
        this.output = output;
        ownResults = new OwnResults(config.retryWindowMicros(), output);
        applier = new CommandApplier(stateMachine, config.retryWindowMicros(), config.identity(), helpers);
        resultRecorder = new ResultRecorder(applier, () -> this.config.heap().getMaxRecordedBytes());
        resetGraph(null);
        if (hasState && config.getEpoch().clusterVersion() != Epoch.FIRST_CLUSTER_VERSION) {
            announceEpoch();
        }
    }

    /** Up to {@code timestamp}, the inputs come from the data directory, and a table that cannot fit causes an exception. */
    public void setStoredThrough(long timestamp) {
        storedThrough = timestamp;
    }

    /** While this thread is near saturation, it executes nothing early, and uses its helpers for a small backlog too. */
    public void setBusy(boolean newIsBusy) {
        isBusy = newIsBusy;
    }

    /** Records {@code input}. Call {@link #executeReadyInstances} after one or more inputs. */
    public void addInput(ExecutorInput input) {
        switch (input) {
            case ExecutorInput.Proposed(Proposal proposal) -> {
                if (proposal.id().timestamp() > watermark) {
                    Node node = graph.addProposal(proposal);
                    if (proposal.seal() == null && !isRateHigh) {
                        applier.announceBatch(
                                proposal.batch(),
                                node.timestamp,
                                isBusy,
                                config.heap().maxQueuedBytes() / PREPARED_BYTES_DIVISOR);
                    }
                    if (proposal.seal() != null) {
                        fence.addSeal(node.id, proposal.seal());
                    } else if (isOwn(node.id)) {
                        joiner.addAttempt(new RetryJoiner.Attempt(
                                node.timestamp, proposal.batch(), node.timestamp, () -> node.isRemoved));
                    }
                }
            }
            case ExecutorInput.Committed committed -> {
                Node node = graph.commitInstance(committed.id(), committed.deps());
                if (fence.decideInstance(committed.id(), true)) {
                    graph.advanceKnown(fence.getKnownThrough());
                } else if (node != null && isOwn(node.id) && !isRateHigh && !isBusy) {
                    earlyCandidates.add(node);
                }
            }
            case ExecutorInput.Discarded(InstanceId id) -> {
                graph.discardInstance(id);
                if (fence.decideInstance(id, false)) {
                    graph.advanceKnown(fence.getKnownThrough());
                }
                if (isOwn(id)) {
                    output.accept(new ExecutorOutput.NotExecuted(id.timestamp()));
                }
            }
            case ExecutorInput.Known known -> {
                fence.advanceKnown(known.through());
                graph.advanceKnown(fence.getKnownThrough());
            }
            case ExecutorInput.ReadLog log -> executeLog(log);
            case ExecutorInput.StartEpoch start -> startEpoch(start.seal(), start.hasState());
            case ExecutorInput.RetryQueued(long sequence, Batch commands, long timestamp) ->
                queueJoiner.addAttempt(
                        new RetryJoiner.Attempt(sequence, commands, timestamp, () -> sequence < firstQueuedSequence));
            case ExecutorInput.RetriesDequeued(long firstSequence) -> firstQueuedSequence = firstSequence;
            case ExecutorInput.FindResults find ->
                find.listener()
                        .accept(applier.findDuplicatesAndConflicts(
                                        new OrderedBatch(find.commands(), find.timestamp(), null))
                                .results());
            case ExecutorInput.StartCapture(CapturePlan plan) -> startCapture(plan);
            case ExecutorInput.ShareTable _ -> {
                if (capture != null) {
                    capture.shareTable();
                }
            }
            case ExecutorInput.ContinueCapture(long captureId, long byteCount) -> {
                if (capture != null) {
                    capture.addCredit(captureId, byteCount);
                }
            }
            case ExecutorInput.RestoreSnapshot(Snapshot snapshot) -> restoreSnapshot(snapshot);
            case ExecutorInput.DropInstances _ -> {
                executeReadyInstances();
                resetGraph(fence.getClosingSeal());
            }
            case ExecutorInput.RaiseSumOrigin(long origin) -> accumulator.raiseOrigin(origin);
            case ExecutorInput.RetainSums retain -> accumulator.retainSums(retain.reportedCheckpoints());
            case ExecutorInput.Flush _ -> {
                executeReadyInstances();
                output.accept(
                        new ExecutorOutput.Flushed(accumulator.getRetainedSums().instanceSums()));
            }
        }
    }

    public void executeReadyInstances() {
        graph.executeReadyNodes(this::executeInstance);
        filter.releaseExecutedNodes();
        while (!earlyCandidates.isEmpty()
                && (earlyCandidates.element().isRemoved || graph.hasAllPredecessors(earlyCandidates.element()))) {
            Node node = earlyCandidates.remove();
            if (!node.isRemoved) {
                orderCommands(node, filter.selectIndependentCommands(node));
            }
        }
        advanceWatermark();
        joiner.releaseRemovedAttempts();
        queueJoiner.releaseRemovedAttempts();
        if (!isRateHigh) {
            joiner.watchNewAttempts(
                    timestamp -> executedCommands.containsKey(new InstanceId(config.self(), timestamp)));
            queueJoiner.watchNewAttempts(_ -> false);
        }
        reportProgress();
    }

    private void executeLog(ExecutorInput.ReadLog log) {
        long maxBytes = config.heap().maxStoreBytes() / LOGGED_BYTES_DIVISOR;
        new LoggedInstances(config.getReplicaCount(), maxBytes, inputs -> {
                    inputs.forEach(this::addInput);
                    executeReadyInstances();
                })
                .feedInstances(log);
    }

    private void reportProgress() {
        reportedCommandCount = executedCommandCount;
        output.accept(new ExecutorOutput.Progress(
                watermark,
                executedCommandCount,
                graph.getNodeCount(),
                graph.getLargestComponentSize(),
                deduplicationBytes,
                excessBytes,
                accumulator.getSums()));
    }

    public boolean isCapturing() {
        return capture != null;
    }

    /** Whether {@link #continueCapture} can do anything without further input. */
    public boolean canContinueCapture() {
        return capture != null && capture.hasCredit();
    }

    /** Limits the capture in progress to {@link CapturePlan#minImageBytes}. */
    public void postponeImages() {
        if (capture != null) {
            capture.postponeImages();
        }
    }

    /** Writes one slice of the capture in progress. Returns whether the next slice continues the same {@link CapturedPart}. */
    public boolean continueCapture() {
        if (capture == null || !capture.hasCredit()) {
            return false;
        }
        if (!capture.writeSlice(watermark, getHorizon())) {
            return capture.hasOpenPart();
        }
        ResultDelta results = takeResultDelta(capture.getTableMode());
        reportPart(capture.createCut(createSnapshot(applier.captureParts(List.of(), results == null)), results));
        capture = null;
        return false;
    }

    private void startCapture(CapturePlan plan) {
        if (!hasState) {
            // The protocol starts the capture again after it has restored a snapshot.
            return;
        }
        if (stateMachine instanceof IncrementalStateMachine incremental) {
            long creditBytes = Math.clamp(config.heap().maxQueuedBytes() / 2, 1, MAX_CAPTURE_CREDIT_BYTES);
            capture =
                    new RecordCapture(plan, incremental.getRecordTables(), getHorizon(), creditBytes, this::reportPart);
        } else {
            ResultDelta results = takeResultDelta(plan.tableMode());
            Snapshot snapshot = createSnapshot(applier.captureParts(stateMachine.captureSnapshot(), results == null));
            reportPart(new CapturedPart.Cut(plan.captureId(), snapshot, 0, true, getHorizon(), results));
        }
    }

    /** Returns null if the whole table is to be captured. A small one is not worth a longer log. */
    private @Nullable ResultDelta takeResultDelta(TableMode mode) {
        if (mode == TableMode.WHOLE
                || resultRecorder.hasOverflowed()
                || applier.getTableBytes() <= config.heap().maxSavedTableBytes()) {
            resultRecorder.clearResults();
            return null;
        }
        return resultRecorder.takeDelta(watermark, mode == TableMode.SHARED);
    }

    private void reportPart(CapturedPart part) {
        output.accept(new ExecutorOutput.PartCaptured(part));
    }

    private long getHorizon() {
        return Snapshot.findHorizon(watermark, executedCommands);
    }

    private Snapshot createSnapshot(List<byte[]> parts) {
        return new Snapshot(
                watermark,
                new TreeMap<>(executedCommands),
                accumulator.getSums(),
                accumulator.copyPartialSums(),
                accumulator.getRetainedSums(),
                getEpochState(),
                listener.captureState(),
                parts);
    }

    /** A backlog can take seconds, during which the listener would otherwise see no watermark. */
    private void executeInstance(Node node) {
        orderCommands(node, null);
        if (++instancesSinceWatermark >= MAX_INSTANCES_PER_WATERMARK) {
            advanceWatermark();
            if (executedCommandCount - reportedCommandCount >= MAX_UNREPORTED_COMMANDS) {
                reportProgress();
            }
        }
    }

    private void advanceWatermark() {
        long newWatermark = Math.min(graph.getWatermark(), fence.getEndMicros());
        applyOrderedBatches(newWatermark);
        ownResults.reportDelayedResults(newWatermark);
        instancesSinceWatermark = 0;
        if ((executedCommandCount - measuredCommandCount) * config.heap().maxResultBytes()
                > MAX_UNMEASURED_RESULT_BYTES) {
            measureTable();
        }
        if (newWatermark > watermark) {
            applier.reportWatermark(newWatermark);
            if (newWatermark / EXPIRY_INTERVAL_MICROS != watermark / EXPIRY_INTERVAL_MICROS) {
                applier.expireResults(newWatermark);
                measureTable();
                sampleRate(newWatermark);
            }
            watermark = newWatermark;
            executedCommands.headMap(new InstanceId(0, watermark + 1)).clear();
            accumulator.advanceWatermark(watermark);
            listener.onWatermarkAdvanced(watermark);
            if (fence.getClosingSeal() == null) {
                fence.advanceWatermark(watermark);
                reportClosingSeal();
            }
        }
    }

    private void measureTable() {
        deduplicationBytes = applier.getTableBytes();
        excessBytes = stateMachine.getExcessBytes();
        measuredCommandCount = executedCommandCount;
        if (watermark < storedThrough) {
            config.heap().storedLimits().checkTable(deduplicationBytes);
        }
    }

    private void sampleRate(long newWatermark) {
        long elapsedMicros = newWatermark - sampledWatermark;
        if (elapsedMicros >= EXPIRY_INTERVAL_MICROS) {
            isRateHigh = (executedCommandCount - sampledCommandCount) * 1_000_000 / elapsedMicros
                    > MAX_EARLY_COMMANDS_PER_SECOND;
            sampledWatermark = newWatermark;
            sampledCommandCount = executedCommandCount;
        }
    }

    /** Orders the commands in {@code selection}, or all if it is null, except those that have executed. */
    private void orderCommands(Node node, @Nullable BitSet selection) {
        if (node.proposal.seal() != null || node.timestamp > fence.getEndMicros()) {
            return;
        }
        checkState(hasState, "instance %s executes without the state of its epoch", node.id);
        earlyBatchIndexes.set(orderedBatches.size(), selection != null);
        Batch batch = node.proposal.batch();
        var executed = new BitSet();
        if (selection == null) {
            executed.set(0, batch.commandCount());
        } else {
            executed.or(selection);
        }
        BitSet previous = executedCommands.get(node.id);
        if (previous != null) {
            selection = (BitSet) executed.clone();
            selection.andNot(previous);
            executed.or(previous);
        }
        if (selection != null && selection.isEmpty()) {
            return;
        }
        executedCommands.put(node.id, executed);
        orderedBatches.add(new OrderedBatch(batch, node.timestamp, selection));
        orderedIds.add(node.id);
    }

    private void applyOrderedBatches(long newWatermark) {
        applier.applyBatches(orderedBatches, isBusy, new BatchObserver() {
            @Override
            public void onStored(int batchIndex, Results results, long[] requestHashes) {
                recordResults(orderedIds.get(batchIndex), results, requestHashes);
            }

            @Override
            public void onApplied(int batchIndex, Results results, long resultSum) {
                int commandCount = orderedBatches.get(batchIndex).batch().commandCount();
                accumulator.addResults(
                        config.getEpoch(), orderedIds.get(batchIndex), commandCount, results.getCount(), resultSum);
                reportResults(batchIndex, results, newWatermark);
            }
        });
        joiner.reportMatches();
        queueJoiner.reportMatches();
        orderedBatches.clear();
        orderedIds.clear();
    }

    /** May run on a helper thread. */
    private void recordResults(InstanceId id, Results results, long[] requestHashes) {
        resultRecorder.addResults(config.getEpoch().number(), id, results);
        if (isOwn(id)) {
            joiner.onOwnResults(id.timestamp(), results);
        }
        joiner.matchRequests(results, requestHashes);
        queueJoiner.matchRequests(results, requestHashes);
    }

    private void reportResults(int batchIndex, Results results, long newWatermark) {
        InstanceId id = orderedIds.get(batchIndex);
        Batch batch = orderedBatches.get(batchIndex).batch();
        executedCommandCount += results.getCount();
        if (earlyBatchIndexes.get(batchIndex)) {
            listener.onExecutedEarly(id.coordinator(), id.timestamp(), batch, results);
        } else {
            listener.onExecuted(id.coordinator(), id.timestamp(), batch, results);
        }
        if (isOwn(id)) {
            ownResults.reportResults(id.timestamp(), batch, results, newWatermark);
        }
    }

    private void startEpoch(Seal seal, boolean continuesState) {
        checkState(
                !continuesState || (seal.equals(fence.getClosingSeal()) && watermark == seal.getEndMicros()),
                "epoch %s starts from the state at %s, expected %s",
                seal.successor().number(),
                watermark,
                seal.getEndMicros());
        accumulator.startEpoch(config.getEpoch(), seal.successor());
        if (!continuesState || !config.getEpoch().hasSameStateLayout(seal.successor())) {
            capture = null;
        }
        config = config.enterEpoch(seal);
        hasState = false;
        output.accept(new ExecutorOutput.EpochStarted(seal.successor().number()));
        if (continuesState) {
            announceEpoch();
        } else {
            watermark = 0;
            executedCommands.clear();
        }
        firstQueuedSequence = 0;
        resetGraph(null);
    }

    private void announceEpoch() {
        hasState = true;
        stateMachine.startEpoch(config.getEpoch());
        listener.onEpochStarted(config.getEpoch());
    }

    private EpochState getEpochState() {
        checkState(
                hasState, "epoch %s has no state to capture", config.getEpoch().number());
        return new EpochState(
                config.membership().openingSeal(),
                fence.getClosingSeal(),
                config.getEpoch().clusterVersion());
    }

    private void reportClosingSeal() {
        Seal seal = fence.getClosingSeal();
        if (seal != null) {
            output.accept(new ExecutorOutput.Sealed(seal));
        }
    }

    private void resetGraph(@Nullable Seal closingSeal) {
        earlyCandidates.clear();
        applier.discardAnnouncedBatches();
        fence = new Fence(config.getReplicaCount(), watermark, closingSeal);
        graph = new DependencyGraph(config.getReplicaCount(), watermark);
        filter = new EarlyExecutionFilter(graph, config.earlyExecutionFilterBits());
        joiner = new RetryJoiner(applier, ExecutorOutput.Joined::new, output);
        queueJoiner = new RetryJoiner(applier, ExecutorOutput.RetryJoined::new, output);
    }

    private void restoreSnapshot(Snapshot snapshot) {
        capture = null;
        checkState(
                Objects.equals(
                        snapshot.epochState().openingSeal(), config.membership().openingSeal()),
                "the snapshot has the epoch %s, expected %s",
                snapshot.epochState(),
                config.getEpoch());
        if (!hasState) {
            announceEpoch();
        }
        applier.restoreSnapshot(snapshot.applierParts());
        resultRecorder.clearResults();
        measureTable();
        accumulator.restoreSnapshot(snapshot);
        watermark = snapshot.watermark();
        executedCommands.clear();
        executedCommands.putAll(snapshot.executedCommands());
        resetGraph(snapshot.epochState().closingSeal());
        if (snapshot.listenerState().length > 0) {
            listener.restoreState(watermark, snapshot.listenerState());
        }
        listener.onSnapshotRestored(watermark, snapshot.getHorizon());
        reportClosingSeal();
    }

    private boolean isOwn(InstanceId id) {
        return id.coordinator() == config.self();
    }
}
