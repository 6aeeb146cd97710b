package io.seatlog.server.feed;

import io.seatlog.command.Batch;
import io.seatlog.command.CommandLog;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import io.seatlog.feed.ChangeFeed;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Refuses new commands while the feed {@linkplain ChangeFeed#isRefusing cannot store them} or is full. Retries pass for
 * longer, so that the outcomes of earlier attempts become known.
 */
public record FeedGate(CommandLog log, ChangeFeed feed) implements CommandLog {
    @Override
    public void submit(Batch commands, Consumer<Results> listener) {
        if (feed.isRefusing() || feed.isSequencerFull()) {
            refuseCommands(commands, listener);
        } else {
            log.submit(commands, listener);
        }
    }

    @Override
    public void submitRetries(Batch commands, Consumer<Results> listener) {
        if (feed.isRefusingRetries()) {
            refuseCommands(commands, listener);
        } else {
            log.submitRetries(commands, listener);
        }
    }

    private void refuseCommands(Batch commands, Consumer<Results> listener) {
        log.recordRefusals(commands.commandCount());
        listener.accept(Results.createUniform(IntStream.range(0, commands.commandCount()), Outcome.OVERLOADED));
    }

    @Override
    public long getCredits() {
        return log.getCredits();
    }

    @Override
    public void recordRefusals(long commandCount) {
        log.recordRefusals(commandCount);
    }

    @Override
    public long getSubmissionSlackMicros() {
        return log.getSubmissionSlackMicros();
    }

    @Override
    public boolean isHedgingAdvised() {
        return log.isHedgingAdvised();
    }

    @Override
    public boolean refuseIfOverloaded(int commandCount, long requestMillis) {
        return log.refuseIfOverloaded(commandCount, requestMillis);
    }

    @Override
    public LogStatus getStatus() {
        LogStatus status = log.getStatus();
        String writeFailure = feed.getWriteFailure();
        boolean isRefusing = feed.isRefusing();
        boolean isOverloaded = isRefusing || feed.isSequencerFull();
        boolean isDelayingSnapshot = feed.isDelayingSnapshot();
        if (writeFailure == null && !isOverloaded && !isDelayingSnapshot) {
            return status;
        }
        List<String> notices = new ArrayList<>(status.notices());
        if (writeFailure != null) {
            notices.add("Cannot write the change feed: " + writeFailure + "; see docs/feed.md#disks.");
        }
        if (isRefusing) {
            notices.add("Refuses commands: too few replicas can write the change feed; see docs/feed.md#disks.");
        }
        if (isDelayingSnapshot) {
            notices.add(
                    "Needs the change feed from its peers' gRPC ports to install a snapshot; see docs/feed.md#disks.");
        }
        return new LogStatus(
                isOverloaded && status.state().isServing() ? LogStatus.State.OVERLOADED : status.state(),
                status.suspectedReplicas(),
                status.metrics(),
                notices);
    }
}
