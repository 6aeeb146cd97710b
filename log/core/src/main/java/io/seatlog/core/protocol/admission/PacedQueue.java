package io.seatlog.core.protocol.admission;

import io.seatlog.command.Batch;
import io.seatlog.command.Results;
import io.seatlog.core.protocol.runtime.Timeouts;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Submissions that wait for a token bucket. Until they leave, they have cost the cluster nothing and can be refused. */
final class PacedQueue {
    record Entry(Batch commands, Consumer<Results> listener, long arrivalMicros) {}

    private static final double SECOND = 1e6;

    /** The time constant of the average rate. It exceeds the delay with which peers report the effect of a change. */
    private static final double AVERAGING_MICROS = 1_000_000;

    private final Queue<Entry> entries = new ArrayDeque<>();
    private long commandCount;
    private double tokens;
    private double averageRate;

    long getCommandCount() {
        return commandCount;
    }

    /** Returns the commands per second that have recently left through {@link #releaseEntries}. */
    double getAverageRate() {
        return averageRate;
    }

    void addEntry(Entry entry) {
        entries.add(entry);
        commandCount += entry.commands.commandCount();
    }

    /** @param rate commands per second; a burst at this rate fills a stage's queue to its target at most */
    void addTokens(double rate, long elapsedMicros) {
        tokens = Math.min(tokens + rate * elapsedMicros / SECOND, rate * Timeouts.TARGET_QUEUE_DELAY / SECOND);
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
    void releaseEntries(BooleanSupplier hasRoom, Consumer<Entry> target) {
        while (tokens > 0 && !entries.isEmpty() && hasRoom.getAsBoolean()) {
            Entry entry = removeEntry();
            takeTokens(entry.commands.commandCount());
            target.accept(entry);
        }
    }

    /** Removes the entries that arrived up to {@code arrivalMicros}, and returns whether there were any. */
    boolean expireEntries(long arrivalMicros, Consumer<Entry> target) {
        long previousCount = commandCount;
        while (!entries.isEmpty() && entries.element().arrivalMicros <= arrivalMicros) {
            target.accept(removeEntry());
        }
        return commandCount < previousCount;
    }

    private Entry removeEntry() {
        Entry entry = entries.remove();
        commandCount -= entry.commands.commandCount();
        return entry;
    }
}
