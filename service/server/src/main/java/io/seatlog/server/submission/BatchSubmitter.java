package io.seatlog.server.submission;

import io.seatlog.command.Batch;
import io.seatlog.command.CommandLog;
import io.seatlog.command.Results;
import java.util.function.Consumer;

/** A {@link CommandLog} as one event loop sees it. That interface documents the methods. */
public interface BatchSubmitter {
    /** Calls {@code onResults} on the event loop, after this method has returned. */
    void submitBatch(Batch batch, boolean isRetry, Consumer<Results> onResults);

    /** Whether another {@code onResults} follows the running one at once. After the last, it calls {@link StreamCodec#flushResults}. */
    default boolean hasMoreResults() {
        return false;
    }

    boolean refuseIfOverloaded(int commandCount, long requestMillis);

    /** See {@link io.seatlog.command.LogStatus#hasLatestEpoch}. */
    default boolean hasLatestEpoch() {
        return true;
    }

    void recordRefusals(long commandCount);

    long getCredits();

    boolean isHedgingAdvised();
}
