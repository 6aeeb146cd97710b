package io.seatlog.peer;

import io.seatlog.command.Batch;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Combines the submissions of one replica into entries, and reports each once. Thread-safe. */
final class Submissions {
    /** Over 3 s of the load at 4,000,000 commands/s, so that the peer refuses nothing that it could answer in 1 s. */
    private static final long MAX_IN_FLIGHT_BYTES = 128 << 20;

    private static final int FULL_ENTRY_BYTES = 256 << 10;
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    record Submission(Batch batch, Consumer<Results> listener) {
        void reportOutcome(Outcome outcome) {
            listener.accept(Results.createUniform(IntStream.range(0, batch.commandCount()), outcome));
        }
    }

    private record PendingEntry(List<Submission> submissions, long deadlineNanos) {}

    private final int self;
    private final Queue<Submission> queue = new ConcurrentLinkedQueue<>();
    private final Map<Long, PendingEntry> pendingEntries = new ConcurrentHashMap<>();
    private final AtomicLong inFlightBytes = new AtomicLong();
    // Starts at the time, so that an entry of an earlier process matches no submission.
    private final AtomicLong nextSequence = new AtomicLong(System.currentTimeMillis() * 1000);

    Submissions(int self) {
        this.self = self;
    }

    void addSubmission(Submission submission) {
        if (inFlightBytes.get() > MAX_IN_FLIGHT_BYTES) {
            submission.reportOutcome(Outcome.OVERLOADED);
        } else {
            inFlightBytes.addAndGet(submission.batch.getByteCount());
            queue.add(submission);
        }
    }

    /** Passes the queued submissions to {@code output} as encoded entries. One thread calls it. */
    void flushEntries(Consumer<byte[]> output) {
        for (boolean isFull = true; isFull && !queue.isEmpty(); ) {
            List<Submission> submissions = new ArrayList<>();
            int byteCount = 0;
            while (byteCount < FULL_ENTRY_BYTES && !queue.isEmpty()) {
                submissions.add(queue.remove());
                byteCount += submissions.getLast().batch.getByteCount();
            }
            isFull = byteCount >= FULL_ENTRY_BYTES;
            long sequence = nextSequence.getAndIncrement();
            pendingEntries.put(sequence, new PendingEntry(submissions, System.nanoTime() + TIMEOUT_NANOS));
            output.accept(Entry.encodeBatches(
                    self, sequence, submissions.stream().map(Submission::batch).toList()));
        }
    }

    void reportResults(Entry entry, Results results) {
        if (entry.origin() == self) {
            int firstIndex = 0;
            for (Submission submission : removeEntry(entry.sequence())) {
                submission.listener.accept(results.selectCommands(firstIndex, submission.batch.commandCount(), 0));
                firstIndex += submission.batch.commandCount();
            }
        }
    }

    /** Reports the entries that are past their timeout, such as those that the leader has not received. */
    void expireEntries() {
        long nowNanos = System.nanoTime();
        pendingEntries.forEach((sequence, entry) -> {
            if (nowNanos - entry.deadlineNanos > 0) {
                removeEntry(sequence).forEach(submission -> submission.reportOutcome(Outcome.OUTCOME_UNKNOWN));
            }
        });
    }

    private List<Submission> removeEntry(long sequence) {
        PendingEntry entry = pendingEntries.remove(sequence);
        List<Submission> submissions = entry == null ? List.of() : entry.submissions;
        submissions.forEach(submission -> inFlightBytes.addAndGet(-submission.batch.getByteCount()));
        return submissions;
    }
}
