package io.seatlog.core.protocol.admission;

import io.seatlog.command.Batch;
import io.seatlog.core.protocol.results.JoinableListener;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Submissions that wait for a token bucket. Until they leave, they have cost the cluster nothing and can be refused. */
final class PacedQueue {
    record Entry(Batch commands, JoinableListener listener, long arrivalMicros) {
        int countUnanswered() {
            return commands.commandCount() - listener.getJoinedCount();
        }
    }

    private static final double SECOND = 1e6;

    /** The time constant of the average rate. It exceeds the delay with which peers report the effect of a change. */
    private static final double AVERAGING_MICROS = 1_000_000;

    private final Queue<Entry> entries = new ArrayDeque<>();
    private long firstSequence;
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

    /** Every entry with a lower sequence number has left the queue. */
    long getFirstSequence() {
        return firstSequence;
    }

    /** Returns the sequence number of {@code entry}. */
    long addEntry(Entry entry) {
        entries.add(entry);
        commandCount += entry.commands.commandCount();
        return firstSequence + entries.size() - 1;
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
        while (skipAnsweredEntries() && tokens > 0 && hasRoom.test(entries.element())) {
            Entry entry = removeEntry();
            takeTokens(entry.countUnanswered());
            target.accept(entry);
        }
    }

    /** Removes the entries that arrived up to {@code arrivalMicros}, and returns whether there were any. */
    boolean expireEntries(long arrivalMicros, Consumer<Entry> target) {
        long previousCount = commandCount;
        while (skipAnsweredEntries() && entries.element().arrivalMicros <= arrivalMicros) {
            target.accept(removeEntry());
        }
        return commandCount < previousCount;
    }

    /** Returns whether an entry remains. */
    private boolean skipAnsweredEntries() {
        while (!entries.isEmpty() && entries.element().countUnanswered() == 0) {
            removeEntry();
        }
        return !entries.isEmpty();
    }

    private Entry removeEntry() {
        Entry entry = entries.remove();
        firstSequence++;
        commandCount -= entry.commands.commandCount();
        return entry;
    }
}
