package io.seatlog.core.protocol.epoch;

import io.seatlog.command.Batch;
import io.seatlog.command.Results;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The commands that arrive between the end of one epoch and the first proposal of the next. It outlives the epoch. */
public final class HeldSubmissions {
    /** With the request deadline, this leaves a second of the five within which a client gets an answer. */
    private static final long MAX_HOLD_MICROS = 1_500_000;

    private static final long ESTIMATED_COMMAND_BYTES = 256;

    public record Submission(Batch commands, boolean isRetry, Consumer<Results> listener, long arrivalMicros) {}

    private final long maxBytes;
    private final Queue<Submission> submissions = new ArrayDeque<>();
    private long byteCount;
    private long commandCount;
    private long deadline;

    public HeldSubmissions(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    public void startHolding(long monotonicMicros) {
        deadline = monotonicMicros + MAX_HOLD_MICROS;
    }

    public boolean isHolding() {
        return deadline != 0;
    }

    public boolean hasRoom() {
        return byteCount < maxBytes;
    }

    /** See {@link io.seatlog.command.CommandLog#getCredits}. */
    public long getCredits() {
        return hasRoom() ? Math.max(1, (maxBytes - byteCount) / ESTIMATED_COMMAND_BYTES) : 0;
    }

    public long getCommandCount() {
        return commandCount;
    }

    public void addSubmission(Submission submission) {
        submissions.add(submission);
        byteCount += submission.commands.getByteCount();
        commandCount += submission.commands.commandCount();
    }

    /** Passes submissions on while {@code canAdmit} holds, and all after the deadline. The holding ends with the last. */
    public void releaseSubmissions(long monotonicMicros, BooleanSupplier canAdmit, Consumer<Submission> target) {
        while (isHolding() && (monotonicMicros >= deadline || canAdmit.getAsBoolean())) {
            Submission submission = submissions.poll();
            if (submission == null) {
                deadline = 0;
            } else {
                byteCount -= submission.commands.getByteCount();
                commandCount -= submission.commands.commandCount();
                target.accept(submission);
            }
        }
    }
}
