package io.seatlog.core.protocol.admission;

import io.seatlog.command.Batch;
import io.seatlog.core.protocol.results.JoinableListener;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Submissions that wait for a token bucket. Until they leave, they have cost the cluster nothing and can be refused. */
final class PacedQueue {
    /** @param isCurrent see {@link SubmissionSplitter.Group} */
    record Entry(Batch commands, JoinableListener listener, long arrivalMicros, boolean isCurrent) {
        int countUnanswered() {
            return commands.commandCount() - listener.getJoinedCount();
        }
    }

    private static final double SECOND = 1e6;

    /** The time constant of the average rate. It exceeds the delay with which peers report the effect of a change. */
    private static final double AVERAGING_MICROS = 1_000_000;

    private final Queue<Entry> currentEntries = new ArrayDeque<>();

    /** These may have to wait for the verification of the clock, and {@link #currentEntries} then pass them. */
    private final Queue<Entry> otherEntries = new ArrayDeque<>();

    private long commandCount;
    private double tokens;
    private double averageRate;

    void continueFrom(PacedQueue previous) {
        averageRate = previous.averageRate;
    }

    long getCommandCount() {
        return commandCount;
    }

    /** Returns the commands per second that have recently left through {@link #releaseEntries}. */
    double getAverageRate() {
        return averageRate;
    }

    void setAverageRate(double rate) {
        averageRate = rate;
    }

    void addEntry(Entry entry) {
        (entry.isCurrent ? currentEntries : otherEntries).add(entry);
        commandCount += entry.commands.commandCount();
    }

    /**
     * @param rate commands per second
     * @param burstMicros the bucket holds the tokens of this time, or of {@code elapsedMicros}
     */
    void addTokens(double rate, long elapsedMicros, long burstMicros) {
        tokens = Math.min(tokens + rate * elapsedMicros / SECOND, rate * Math.max(burstMicros, elapsedMicros) / SECOND);
        averageRate *= 1 - elapsedMicros / AVERAGING_MICROS;
    }

    int getTokenCount() {
        return (int) Math.ceil(tokens);
    }

    void takeTokens(int count) {
        tokens -= count;
        averageRate += count * SECOND / AVERAGING_MICROS;
    }

    /** The last entry may overdraw the bucket, so that no submission is too large for it. */
    void releaseEntries(Predicate<Entry> hasRoom, Consumer<Entry> target) {
        Predicate<Entry> canRelease = entry -> tokens > 0 && hasRoom.test(entry);
        for (Entry entry = pollEntry(canRelease); entry != null; entry = pollEntry(canRelease)) {
            takeTokens(entry.countUnanswered());
            target.accept(entry);
        }
    }

    /** Removes the entries that arrived up to {@code arrivalMicros}, and returns whether there were any. */
    boolean expireEntries(long arrivalMicros, Consumer<Entry> target) {
        Predicate<Entry> isExpired = entry -> entry.arrivalMicros <= arrivalMicros;
        boolean hasExpired = false;
        for (Entry entry = pollEntry(isExpired); entry != null; entry = pollEntry(isExpired)) {
            hasExpired = true;
            target.accept(entry);
        }
        return hasExpired;
    }

    /** Removes the first entry of a queue if it satisfies {@code condition}, and the earlier one if both do. */
    private @Nullable Entry pollEntry(Predicate<Entry> condition) {
        Entry current = skipAnsweredEntries(currentEntries);
        Entry other = skipAnsweredEntries(otherEntries);
        boolean canTakeCurrent = current != null && condition.test(current);
        if (other != null
                && !(current != null && canTakeCurrent && current.arrivalMicros <= other.arrivalMicros)
                && condition.test(other)) {
            return removeEntry(otherEntries);
        }
        return canTakeCurrent ? removeEntry(currentEntries) : null;
    }

    /** Returns the first entry that remains. */
    private @Nullable Entry skipAnsweredEntries(Queue<Entry> entries) {
        while (!entries.isEmpty() && entries.element().countUnanswered() == 0) {
            removeEntry(entries);
        }
        return entries.peek();
    }

    private Entry removeEntry(Queue<Entry> entries) {
        Entry entry = entries.remove();
        commandCount -= entry.commands.commandCount();
        return entry;
    }
}
