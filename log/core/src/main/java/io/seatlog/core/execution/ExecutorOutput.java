package io.seatlog.core.execution;

import io.seatlog.command.Results;
import io.seatlog.core.model.InstanceSums;
import io.seatlog.core.model.ResultSums;
import io.seatlog.core.model.Seal;

/** What the executor tells the protocol, in order. */
public sealed interface ExecutorOutput {
    /** Some or all commands of the own instance at {@code timestamp} have executed. */
    record Executed(long timestamp, Results results) implements ExecutorOutput {}

    /**
     * Other attempts of some commands of the own instance at {@code timestamp} have executed. None of these commands has
     * been reported for this instance before, and {@link Executed} or {@link NotExecuted} will still include them.
     */
    record Joined(long timestamp, Results results) implements ExecutorOutput {}

    /** Other attempts of some commands of an {@link ExecutorInput.RetryQueued} have executed. */
    record RetryJoined(long sequence, Results results) implements ExecutorOutput {}

    /** The own instance at {@code timestamp} will never execute. */
    record NotExecuted(long timestamp) implements ExecutorOutput {}

    /**
     * @param watermark every instance up to this timestamp has executed
     * @param excessBytes the part of {@code deduplicationBytes} that the state takes
     */
    record Progress(
            long watermark,
            long executedCommandCount,
            int graphInstanceCount,
            int largestComponentSize,
            long deduplicationBytes,
            long excessBytes,
            ResultSums resultSums)
            implements ExecutorOutput {}

    /** The epoch ends with {@code seal}. The watermark stops there, and later instances apply nothing. */
    record Sealed(Seal seal) implements ExecutorOutput {}

    /** All earlier outputs belong to earlier epochs. */
    record EpochStarted(long number) implements ExecutorOutput {}

    /** The preceding {@link Progress} reflects every input before an {@link ExecutorInput.Flush}: nothing more can execute. */
    record Flushed(InstanceSums instanceSums) implements ExecutorOutput {}

    record PartCaptured(CapturedPart part) implements ExecutorOutput {}
}
