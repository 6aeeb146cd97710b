package io.seatlog.core.protocol.admission;

import io.seatlog.command.Batch;
import io.seatlog.command.BatchReader;
import io.seatlog.command.Command;
import io.seatlog.command.Metric;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import io.seatlog.core.message.MessageSizes;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.results.JoinableListener;
import io.seatlog.core.protocol.runtime.Counters;
import io.seatlog.core.protocol.runtime.Timeouts;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Packs admitted commands into batches, and reports each command to its submitter exactly once. */
public final class Submissions {
    /** Consecutive commands of one submission, starting at its {@code firstIndex}. */
    private record Part(Batch commands, int firstIndex, JoinableListener listener, long arrivalMicros, long deadline) {}

    /** The parts in one proposed batch, and the indexes in that batch that have been reported. */
    private record Flight(List<Part> parts, int commandCount, long deadline, BitSet reported) {
        long findEarliestArrival() {
            return parts.stream().mapToLong(Part::arrivalMicros).min().orElseThrow();
        }
    }

    /** A batch expires at its earliest deadline, so the commands of a Nop must not share one with much newer commands. */
    private static final long MAX_DEADLINE_SPREAD_MICROS = 100_000;

    private final int maxBatchCommands;
    private final ClusterClock clock;
    private final Counters counters;
    private final BatchReader reader = new BatchReader();
    private final Deque<Part> queue = new ArrayDeque<>();

    /** They enter {@link #queue} once echoes have ruled out a freeze before their arrival. */
    private final Queue<Part> unverifiedParts = new PriorityQueue<>(Comparator.comparingLong(Part::arrivalMicros));

    private final Queue<Part> failedParts = new PriorityQueue<>(Comparator.comparingLong(Part::deadline));
    private final Map<Long, Flight> flightsByTimestamp = new LinkedHashMap<>();

    private int maxBatchBytes = MessageSizes.MAX_BATCH_BYTES;
    private long deadlineMicros = Timeouts.REQUEST_DEADLINE;
    private long queuedCommandCount;
    private long queuedByteCount;
    private long inFlightCommandCount;
    private long proposedCommandCount;
    private long maxProposedCommands = Long.MAX_VALUE;

    public Submissions(int maxBatchCommands, ClusterClock clock, Counters counters) {
        this.maxBatchCommands = maxBatchCommands;
        this.clock = clock;
        this.counters = counters;
    }

    /** Returns the number of admitted commands that have not been reported. */
    public long getInFlightCommandCount() {
        return inFlightCommandCount;
    }

    long getQueuedCommandCount() {
        return queuedCommandCount;
    }

    long getQueuedByteCount() {
        return queuedByteCount;
    }

    /** Sets the time within which the commands that are admitted from now on are reported. */
    void setDeadlineMicros(long newDeadlineMicros) {
        deadlineMicros = newDeadlineMicros;
    }

    /** A single command may exceed {@code byteCount}. */
    public void setMaxBatchBytes(int byteCount) {
        maxBatchBytes = byteCount;
    }

    /** Commands stay queued while this many are proposed and unreported. */
    void setMaxProposedCommands(long commandCount) {
        maxProposedCommands = commandCount;
    }

    /** Whether one more command could be proposed without waiting for results. */
    boolean hasRoom() {
        return queuedCommandCount + proposedCommandCount < maxProposedCommands;
    }

    /** Whether {@link #takeBatch} has a batch. */
    public boolean hasQueuedCommands() {
        return !queue.isEmpty()
                && clock.isLagKnown()
                && (proposedCommandCount < maxProposedCommands
                        || (queue.size() == 1 && isBarrier(queue.element().commands)));
    }

    /** Whether {@code commands} is the barrier of a backup. Its request ID has expired, so the table stores no result. */
    boolean isBarrier(Batch commands) {
        return commands.commandCount() == 1
                && reader.load(commands).getTotalKeyCount() == 0
                && Command.decodeRequestMillis(reader.getRequestIdHigh(0)) == 0;
    }

    public boolean hasFullBatch() {
        return queuedCommandCount >= maxBatchCommands && hasQueuedCommands();
    }

    public void admit(Batch commands, Consumer<Results> submitter, long arrivalMicros) {
        var listener = submitter instanceof JoinableListener joinable ? joinable : new JoinableListener(submitter);
        long deadline = clock.getMonotonicMicros() + deadlineMicros;
        var part = new Part(commands, 0, listener, arrivalMicros, deadline);
        inFlightCommandCount += commands.commandCount();
        if (needsClockVerification(commands, arrivalMicros)) {
            unverifiedParts.add(part);
        } else {
            queueSubmission(part);
        }
    }

    private void queueSubmission(Part submission) {
        for (Part part : endWaiting(submission)) {
            queuedCommandCount += part.commands.commandCount();
            queuedByteCount += part.commands.getByteCount();
            queue.addAll(splitPart(part));
        }
    }

    /**
     * This replica may have been frozen with its clocks, and a hold would then start before its submission. An ID that is not
     * current is the only sign of that. See journal/slow-clock-shortens-holds.md.
     */
    boolean needsClockVerification(Batch commands, long arrivalMicros) {
        if (clock.isVerifiedAfter(arrivalMicros) || isBarrier(commands)) {
            return false;
        }
        reader.load(commands);
        for (int index = 0; index < commands.commandCount(); index++) {
            if (!clock.wasCurrent(Command.decodeRequestMillis(reader.getRequestIdHigh(index)), arrivalMicros)) {
                return true;
            }
        }
        return false;
    }

    void queueVerifiedCommands(BooleanSupplier hasRoom) {
        while (!unverifiedParts.isEmpty()
                && clock.isVerifiedAfter(unverifiedParts.element().arrivalMicros)
                && hasRoom.getAsBoolean()) {
            queueSubmission(unverifiedParts.remove());
        }
    }

    public void refuse(Batch commands, Consumer<Results> listener, Outcome outcome) {
        counters.add(Metric.REFUSED_COMMANDS_TOTAL, commands.commandCount());
        listener.accept(Results.createUniform(IntStream.range(0, commands.commandCount()), outcome));
    }

    public void refuseQueued(Outcome outcome) {
        refuseOverdue(Long.MAX_VALUE, outcome);
    }

    /** Removes the next batch from the queue, which must not be empty, for the instance at {@code timestamp}. */
    public Batch takeBatch(long timestamp) {
        // The limit may have fallen since the part was queued.
        splitPart(queue.remove()).reversed().forEach(queue::addFirst);
        List<Part> parts = new ArrayList<>();
        int commandCount = 0;
        int byteCount = 0;
        long deadline = queue.element().deadline;
        long latestDeadline = deadline;
        for (Part part = queue.peek(); part != null; part = queue.peek()) {
            latestDeadline = Math.max(latestDeadline, part.deadline);
            if (!fitsInBatch(commandCount + part.commands.commandCount(), byteCount + part.commands.getByteCount())
                    || latestDeadline - Math.min(deadline, part.deadline) > MAX_DEADLINE_SPREAD_MICROS) {
                break;
            }
            parts.add(queue.remove());
            commandCount += part.commands.commandCount();
            byteCount += part.commands.getByteCount();
            deadline = Math.min(deadline, part.deadline);
        }
        queuedCommandCount -= commandCount;
        proposedCommandCount += commandCount;
        queuedByteCount -= byteCount;
        flightsByTimestamp.put(timestamp, new Flight(parts, commandCount, deadline, new BitSet()));
        return Batch.concatenate(parts.stream().map(Part::commands).toList());
    }

    public void onExecuted(long timestamp, Results results) {
        Flight flight = flightsByTimestamp.get(timestamp);
        if (flight == null) {
            return;
        }
        if (flight.reported.cardinality() + results.getCount() == flight.commandCount) {
            flightsByTimestamp.remove(timestamp);
        } else {
            for (int entry = 0; entry < results.getCount(); entry++) {
                flight.reported.set(results.getCommandIndex(entry));
            }
        }
        reportResults(flight, results);
    }

    /** Answers commands with the results of other attempts. They stay in flight, since their instance still has to execute. */
    public void onJoined(long timestamp, Results results) {
        Flight flight = flightsByTimestamp.get(timestamp);
        int batchIndex = 0;
        for (Part part : flight == null ? List.<Part>of() : flight.parts) {
            Results selected = results.selectCommands(batchIndex, part.commands.commandCount(), part.firstIndex);
            counters.add(Metric.JOINED_COMMANDS_TOTAL, part.listener.reportJoinedResults(selected));
            batchIndex += part.commands.commandCount();
        }
    }

    /** Keeps the commands of an instance that became Nop. They cost bandwidth again, so they wait for admission again. */
    public void onNotExecuted(long timestamp) {
        Flight flight = flightsByTimestamp.remove(timestamp);
        if (flight != null) {
            proposedCommandCount -= flight.commandCount;
            failedParts.addAll(flight.parts);
        }
    }

    /** Calls {@link #onNotExecuted} for each instance after {@code timestamp}. */
    public void failFlightsAfter(long timestamp) {
        flightsByTimestamp.keySet().stream()
                .filter(key -> key > timestamp)
                .toList()
                .forEach(this::onNotExecuted);
    }

    boolean hasFailedCommands() {
        return !failedParts.isEmpty();
    }

    /** Queues up to {@code maxCount} of the oldest commands of {@link #onNotExecuted} again, and returns their number. */
    int requeueFailed(int maxCount) {
        Part part = failedParts.remove();
        if (part.commands.commandCount() > maxCount) {
            reader.load(part.commands);
            failedParts.add(copyPart(part, maxCount, part.commands.commandCount()));
            part = copyPart(part, 0, maxCount);
        }
        queue.add(part);
        queuedCommandCount += part.commands.commandCount();
        queuedByteCount += part.commands.getByteCount();
        return part.commands.commandCount();
    }

    /** Refuses the commands of {@link #onNotExecuted} whose deadline is at most {@code monotonicMicros}. */
    void refuseFailed(long monotonicMicros, Outcome outcome) {
        while (!failedParts.isEmpty() && failedParts.element().deadline <= monotonicMicros) {
            refusePart(failedParts.remove(), outcome);
        }
    }

    /** Refuses the queued commands whose deadline is at most {@code monotonicMicros}. */
    void refuseOverdue(long monotonicMicros, Outcome outcome) {
        while (!unverifiedParts.isEmpty() && unverifiedParts.element().deadline <= monotonicMicros) {
            endWaiting(unverifiedParts.remove()).forEach(part -> refusePart(part, outcome));
        }
        while (!queue.isEmpty() && queue.element().deadline <= monotonicMicros) {
            Part part = queue.remove();
            queuedCommandCount -= part.commands.commandCount();
            queuedByteCount -= part.commands.getByteCount();
            refusePart(part, outcome);
        }
    }

    /** Reports OUTCOME_UNKNOWN for the proposed commands whose deadline is at most {@code monotonicMicros}. */
    public void expireFlights(long monotonicMicros) {
        expireFlights(monotonicMicros, Long.MAX_VALUE);
    }

    /** Like {@link #expireFlights(long)}, but keeps a batch whose commands all arrived after {@code maxArrivalMicros}. */
    public void expireFlights(long monotonicMicros, long maxArrivalMicros) {
        for (var iterator = flightsByTimestamp.values().iterator(); iterator.hasNext(); ) {
            Flight flight = iterator.next();
            if (flight.deadline <= monotonicMicros && flight.findEarliestArrival() <= maxArrivalMicros) {
                iterator.remove();
                var results = Results.createUniform(
                        IntStream.range(0, flight.commandCount).filter(index -> !flight.reported.get(index)),
                        Outcome.OUTCOME_UNKNOWN);
                counters.add(Metric.UNKNOWN_COMMANDS_TOTAL, results.getCount());
                reportResults(flight, results);
            }
        }
    }

    private void refusePart(Part part, Outcome outcome) {
        int count = part.commands.commandCount();
        inFlightCommandCount -= count;
        counters.add(Metric.REFUSED_COMMANDS_TOTAL, count);
        part.listener.accept(Results.createUniform(IntStream.range(part.firstIndex, part.firstIndex + count), outcome));
    }

    private void reportResults(Flight flight, Results results) {
        inFlightCommandCount -= results.getCount();
        proposedCommandCount -= results.getCount();
        int batchIndex = 0;
        for (Part part : flight.parts) {
            Results selected = results.selectCommands(batchIndex, part.commands.commandCount(), part.firstIndex);
            if (selected.getCount() > 0) {
                part.listener.accept(selected);
            }
            batchIndex += part.commands.commandCount();
        }
    }

    /** Returns the commands that have not joined another attempt while they waited. The others are no longer in flight. */
    private List<Part> endWaiting(Part submission) {
        submission.listener.endWaiting();
        inFlightCommandCount -= submission.listener.getJoinedCount();
        if (submission.listener.getJoinedCount() == 0) {
            return List.of(submission);
        }
        reader.load(submission.commands);
        List<Part> parts = new ArrayList<>();
        int count = submission.commands.commandCount();
        int start = 0;
        for (int end = 0; end <= count; end++) {
            if (end == count || submission.listener.hasJoined(end)) {
                if (start < end) {
                    parts.add(copyPart(submission, start, end));
                }
                start = end + 1;
            }
        }
        return parts;
    }

    private List<Part> splitPart(Part part) {
        int count = part.commands.commandCount();
        if (fitsInBatch(count, part.commands.getByteCount())) {
            return List.of(part);
        }
        reader.load(part.commands);
        List<Part> parts = new ArrayList<>();
        int start = 0;
        for (int end = 1; end <= count; end++) {
            if (end == count
                    || !fitsInBatch(
                            end + 1 - start, reader.getCommandOffset(end + 1) - reader.getCommandOffset(start))) {
                parts.add(copyPart(part, start, end));
                start = end;
            }
        }
        return parts;
    }

    /** {@link #reader} must have loaded the commands of {@code part}. */
    private Part copyPart(Part part, int start, int end) {
        return new Part(
                reader.copyCommands(start, end),
                part.firstIndex + start,
                part.listener,
                part.arrivalMicros,
                part.deadline);
    }

    private boolean fitsInBatch(int commandCount, int byteCount) {
        return commandCount == 1 || (commandCount <= maxBatchCommands && byteCount <= maxBatchBytes);
    }
}
