package io.seatlog.replica.pipeline;

import io.seatlog.command.Results;
import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.execution.ExecutorOutput;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.protocol.runtime.Output;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Derives {@link PhaseTimes} from what passes between the stages. Its work is per batch, and it changes nothing. Thread-safe. */
final class PhaseTracker {
    /** Several seconds of batches. A longer stall gives no results anyway. */
    private static final int MAX_INSTANCE_COUNT = 8_192;

    private static final long NOT_REACHED = Long.MAX_VALUE;
    private static final int PHASE_COUNT = Phase.values().length;

    final PhaseTimes times = new PhaseTimes();

    private final LongSupplier clockMicros;

    /** By the timestamp of an own instance, when each of its phases ended. */
    private final NavigableMap<Long, long[]> endsByTimestamp = new TreeMap<>();

    private final NavigableSet<InstanceId> undecidedIds = new TreeSet<>();
    private int self;
    private long knownThrough;
    private long decidedThrough;

    /** Of the instance whose results the protocol stage is reporting. */
    private volatile long @Nullable [] reportedEnds;

    PhaseTracker(LongSupplier clockMicros) {
        this.clockMicros = clockMicros;
    }

    /** Returns a listener that also records the commands that {@link #reportResults} answers. */
    Consumer<Results> trackSubmission(Consumer<Results> listener) {
        long arrivalMicros = clockMicros.getAsLong();
        return results -> {
            long[] ends = reportedEnds;
            if (ends != null) {
                recordCommands(results.getCount(), arrivalMicros, ends);
            }
            listener.accept(results);
        };
    }

    private void recordCommands(int commandCount, long arrivalMicros, long[] ends) {
        long[] bounds = new long[PHASE_COUNT + 1];
        bounds[0] = arrivalMicros;
        // A phase that was already over takes no time. One that was not over at the execution, as in an early one, ends
        // there.
        long executionMicros = ends[Phase.EXECUTOR_QUEUE.ordinal()];
        for (int phase = 0; phase < PHASE_COUNT - 1; phase++) {
            long endMicros = phase < Phase.EXECUTION.ordinal() ? Math.min(ends[phase], executionMicros) : ends[phase];
            bounds[phase + 1] = Math.max(bounds[phase], endMicros);
        }
        bounds[PHASE_COUNT] = Math.max(bounds[PHASE_COUNT - 1], clockMicros.getAsLong());
        times.recordCommands(commandCount, bounds);
    }

    synchronized void observeOutput(Output output, int selfIndex) {
        self = selfIndex;
        endPhases(output, Phase.ADMISSION, Phase.QUORUM);
    }

    synchronized void observeDurableOutput(Output output) {
        endPhases(output, Phase.PROPOSAL_SYNC, Phase.COMMIT_SYNC);
        long previousKnown = knownThrough;
        for (ExecutorInput input : output.executorInputs()) {
            switch (input) {
                case ExecutorInput.Proposed(Proposal proposal)
                when undecidedIds.size() < MAX_INSTANCE_COUNT -> undecidedIds.add(proposal.id());
                case ExecutorInput.Committed committed -> undecidedIds.remove(committed.id());
                case ExecutorInput.Discarded(InstanceId id) -> undecidedIds.remove(id);
                case ExecutorInput.Known known ->
                    knownThrough = Math.max(knownThrough, known.through().getMinimum());
                case ExecutorInput.StartEpoch _, ExecutorInput.RestoreSnapshot _ -> undecidedIds.clear();
                default -> {}
            }
        }
        endPhase(previousKnown, knownThrough, Phase.ANNOUNCEMENTS);
        long newDecided = undecidedIds.isEmpty()
                ? knownThrough
                : Math.min(knownThrough, undecidedIds.first().timestamp() - 1);
        endPhase(decidedThrough, newDecided, Phase.DEPENDENCIES);
        decidedThrough = newDecided;
    }

    private void endPhases(Output output, Phase proposalPhase, Phase commitPhase) {
        for (Output.LogRecord record : output.records()) {
            for (Message message : record.envelope().messages()) {
                if (message instanceof Message.Payload(Proposal proposal)
                        && proposal.id().coordinator() == self) {
                    if (proposalPhase == Phase.ADMISSION) {
                        addInstance(proposal.id().timestamp());
                    }
                    endPhase(proposal.id().timestamp(), proposalPhase);
                }
            }
        }
        for (ExecutorInput input : output.executorInputs()) {
            if (input instanceof ExecutorInput.Committed committed
                    && committed.id().coordinator() == self) {
                endPhase(committed.id().timestamp(), commitPhase);
            }
        }
    }

    private void addInstance(long timestamp) {
        long[] ends = new long[PHASE_COUNT];
        Arrays.fill(ends, NOT_REACHED);
        endsByTimestamp.putIfAbsent(timestamp, ends);
        if (endsByTimestamp.size() > MAX_INSTANCE_COUNT) {
            endsByTimestamp.pollFirstEntry();
        }
    }

    private void endPhase(long timestamp, Phase phase) {
        endPhase(timestamp - 1, timestamp, phase);
    }

    private void endPhase(long afterTimestamp, long lastTimestamp, Phase phase) {
        if (afterTimestamp < lastTimestamp) {
            for (long[] ends : endsByTimestamp
                    .subMap(afterTimestamp, false, lastTimestamp, true)
                    .values()) {
                ends[phase.ordinal()] = Math.min(ends[phase.ordinal()], clockMicros.getAsLong());
            }
        }
    }

    /** Returns the argument of {@link #reportResults} for {@code output}. */
    synchronized long @Nullable [] observeExecutorOutput(ExecutorOutput output, long stepStartMicros) {
        if (output instanceof ExecutorOutput.Progress progress) {
            endsByTimestamp.headMap(progress.watermark(), true).clear();
            undecidedIds.headSet(new InstanceId(0, progress.watermark() + 1)).clear();
        } else if (output instanceof ExecutorOutput.Executed executed
                && endsByTimestamp.containsKey(executed.timestamp())) {
            long[] ends = endsByTimestamp.get(executed.timestamp()).clone();
            ends[Phase.EXECUTION.ordinal()] = clockMicros.getAsLong();
            ends[Phase.EXECUTOR_QUEUE.ordinal()] = Math.min(stepStartMicros, ends[Phase.EXECUTION.ordinal()]);
            return ends;
        }
        return null;
    }

    /** Runs {@code report}, which gives the results of one instance to their submitters. Only the protocol stage calls this. */
    void reportResults(long @Nullable [] ends, Runnable report) {
        reportedEnds = ends;
        report.run();
        reportedEnds = null;
    }
}
