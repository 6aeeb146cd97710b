package io.seatlog.replica;

import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import java.util.BitSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the commands that a stopped core has not reported, without reading its state, which may be broken. Thread-safe. */
final class PendingSubmissions {
    private static final Logger LOGGER = LoggerFactory.getLogger(PendingSubmissions.class);

    private final Set<Submission> submissions = ConcurrentHashMap.newKeySet();
    private final Set<Runnable> retryTriggers = ConcurrentHashMap.newKeySet();
    private volatile boolean isAborted;

    boolean isAborted() {
        return isAborted;
    }

    /** Runs {@code retry} on the common pool after {@code delayMillis}, or at the abort if that is earlier. */
    void scheduleRetry(long delayMillis, Runnable retry) {
        var timer = new CompletableFuture<Boolean>().completeOnTimeout(true, delayMillis, TimeUnit.MILLISECONDS);
        Runnable trigger = () -> timer.complete(true);
        retryTriggers.add(trigger);
        var _ = timer.thenRunAsync(() -> {
            retryTriggers.remove(trigger);
            retry.run();
        });
        if (isAborted) {
            trigger.run();
        }
    }

    /** Returns the listener to give to the core. */
    Consumer<Results> addSubmission(int commandCount, Consumer<Results> listener) {
        var submission = new Submission(commandCount, listener);
        if (commandCount > 0) {
            submissions.add(submission);
        }
        if (isAborted) {
            submission.reportUnknownOutcomes();
        }
        return submission::reportResults;
    }

    /** Reports OUTCOME_UNKNOWN for every unreported command, also of submissions that are added later. */
    void abortSubmissions() {
        isAborted = true;
        retryTriggers.forEach(Runnable::run);
        for (Submission submission : submissions) {
            try {
                submission.reportUnknownOutcomes();
            } catch (Throwable exception) {
                LOGGER.error("A listener threw while the replica was stopping", exception);
            }
        }
    }

    private final class Submission {
        private final int commandCount;
        private final Consumer<Results> listener;
        private final BitSet reportedIndexes = new BitSet(0);
        private int remainingCount;

        Submission(int commandCount, Consumer<Results> listener) {
            this.commandCount = commandCount;
            this.listener = listener;
            remainingCount = commandCount;
        }

        synchronized void reportResults(Results results) {
            if (remainingCount == 0) {
                return;
            }
            remainingCount -= results.getCount();
            if (remainingCount == 0) {
                submissions.remove(this);
            } else {
                for (int entry = 0; entry < results.getCount(); entry++) {
                    reportedIndexes.set(results.getCommandIndex(entry));
                }
            }
            listener.accept(results);
        }

        synchronized void reportUnknownOutcomes() {
            reportResults(Results.createUniform(
                    IntStream.range(0, commandCount).filter(index -> !reportedIndexes.get(index)),
                    Outcome.OUTCOME_UNKNOWN));
        }
    }
}
