package io.seatlog.client.internal;

import com.google.protobuf.ByteString;
import io.seatlog.api.CommandBatch;
import io.seatlog.api.Status;
import java.util.ArrayList;
import java.util.List;

/** The commands of one flush, and what is known about the attempts of each, until all have a final status. */
public final class PendingBatch {
    /** The retry delay that goes with a refusal by the client itself. */
    public static final int LOCAL_RETRY_DELAY_MILLIS = 100;

    final long flushNanos;
    final long deadlineNanos;
    final List<Long> attemptIds = new ArrayList<>(1);
    /** Orders equal deadlines in the {@link DeadlineQueue}. */
    long queueSequence;

    private final EncodedCommands commands;
    private final long[] tags;
    private final boolean[] completed;
    private final byte[] attemptCounts;
    private final byte[] refusalCounts;
    /** Whether the last refusal was OVERLOADED, as opposed to NO_QUORUM. */
    private final boolean[] overloaded;

    private long retryDelayMillis = LOCAL_RETRY_DELAY_MILLIS;
    private int remainingCount;

    PendingBatch(EncodedCommands commands, long[] tags, long flushNanos, long timeoutNanos) {
        this.commands = commands;
        this.tags = tags;
        this.flushNanos = flushNanos;
        deadlineNanos = flushNanos + timeoutNanos;
        completed = new boolean[tags.length];
        attemptCounts = new byte[tags.length];
        refusalCounts = new byte[tags.length];
        overloaded = new boolean[tags.length];
        remainingCount = tags.length;
    }

    boolean hasNoCompletedCommand() {
        return remainingCount == tags.length;
    }

    int getCommandCount() {
        return tags.length;
    }

    long getTag(int index) {
        return tags[index];
    }

    int getAttemptCount(int index) {
        return attemptCounts[index];
    }

    boolean isCompleted(int index) {
        return completed[index];
    }

    boolean isCompleted() {
        return remainingCount == 0;
    }

    boolean isExpired(long nowNanos) {
        return nowNanos - deadlineNanos >= 0;
    }

    /** Returns true if an attempt was sent and not refused, so that the command may execute. */
    boolean isUnresolved(int index) {
        return attemptCounts[index] > refusalCounts[index];
    }

    /** Returns true if an attempt other than the one that is being answered may execute. */
    boolean hasOtherUnresolvedAttempt(int index) {
        return attemptCounts[index] > refusalCounts[index] + 1;
    }

    /** Returns the final status of a command that has no executed answer. */
    Status getFailureStatus(int index) {
        if (isUnresolved(index)) {
            return Status.OUTCOME_UNKNOWN;
        }
        return overloaded[index] ? Status.OVERLOADED : Status.NO_QUORUM;
    }

    long getFailureDetail(int index) {
        return isUnresolved(index) ? 0 : retryDelayMillis;
    }

    void recordAttempt(long attemptId, int[] indexes) {
        attemptIds.add(attemptId);
        for (int index : indexes) {
            attemptCounts[index]++;
        }
    }

    void recordRefusal(int index, Status status, long delayMillis) {
        refusalCounts[index]++;
        overloaded[index] = status == Status.OVERLOADED;
        retryDelayMillis = delayMillis;
    }

    /** Makes {@code refusal} the final status of a command that has no unresolved attempt. */
    void recordLocalRefusal(int index, Status refusal) {
        overloaded[index] = refusal == Status.OVERLOADED;
    }

    void markCompleted(int index) {
        completed[index] = true;
        remainingCount--;
    }

    /** Returns an encoded batch of the commands at {@code indexes}, which must ascend. */
    ByteString encodeCommands(int[] indexes, long firstSequence, boolean mayHaveExecuted) {
        // Concatenated protobuf messages decode as one message, and all types of batch share these fields.
        ByteString header = CommandBatch.newBuilder()
                .setFirstSequence(firstSequence)
                .setMayHaveExecuted(mayHaveExecuted)
                .build()
                .toByteString();
        return header.concat(indexes.length == tags.length ? commands.getMessage() : commands.selectCommands(indexes));
    }
}
