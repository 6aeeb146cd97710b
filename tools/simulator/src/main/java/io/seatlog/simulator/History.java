package io.seatlog.simulator;

import io.seatlog.command.Batch;
import io.seatlog.command.BatchReader;
import io.seatlog.command.CommandLog;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import io.seatlog.simulator.Violation.Property;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Checks what clients submitted and were told against what the log executed. */
final class History {
    /** The process that receives a submission. */
    interface Target {
        CommandLog getLog();

        void submitCommands(Batch commands, Consumer<Results> listener);

        boolean isStopped();
    }

    private record Submission(int replica, Target process, List<Request> requests, BitSet reported) {}

    private final Context context;
    private final Map<Batch, Request> requestsByCommand = new HashMap<>();
    private final Map<UUID, Request> executedRequestsById = new HashMap<>();
    private final List<Submission> submissions = new ArrayList<>();
    private final BatchReader reader = new BatchReader();

    History(Context context) {
        this.context = context;
    }

    /** Returns the earlier request if it has the same ID and content, and otherwise {@code request}. */
    Request addRequest(Request request) {
        return requestsByCommand.computeIfAbsent(request.command, _ -> request);
    }

    Request findRequest(Batch batch, int commandIndex) {
        Request request = requestsByCommand.get(reader.load(batch).copyCommands(commandIndex, commandIndex + 1));
        if (request == null) {
            throw new Violation(
                    Property.SEQUENTIAL_REPLAY, "no client submitted command %d of %s", commandIndex, batch);
        }
        return request;
    }

    /** Submits one attempt of each request, and passes each checked reply to {@code listener}. */
    void submitRequests(int replica, Target process, List<Request> requests, BiConsumer<Request, Reply> listener) {
        submitBatch(
                replica,
                process,
                requests,
                /* isRetry= */ false,
                results -> {
                    for (int entry = 0; entry < results.getCount(); entry++) {
                        listener.accept(requests.get(results.getCommandIndex(entry)), Reply.readEntry(results, entry));
                    }
                });
    }

    /** Like {@link #submitRequests}, but passes on the checked replies in the groups in which the replica reports them. */
    void submitBatch(int replica, Target process, List<Request> requests, boolean isRetry, Consumer<Results> listener) {
        var submission = new Submission(replica, process, requests, new BitSet());
        submissions.add(submission);
        context.trace().printEvent(() -> "R" + replica + " gets " + requests);
        requests.forEach(request -> request.getAttempts(replica).unrefusedCount++);
        Batch commands = Batch.concatenate(
                requests.stream().map(request -> request.command).toList());
        BiConsumer<Batch, Consumer<Results>> target =
                isRetry ? process.getLog()::submitRetries : process::submitCommands;
        target.accept(commands, results -> {
            for (int entry = 0; entry < results.getCount(); entry++) {
                checkReply(submission, results.getCommandIndex(entry), Reply.readEntry(results, entry));
            }
            listener.accept(results);
        });
    }

    /** Records the first execution, on any replica, of a command that {@code coordinator} proposed. */
    void onExecuted(int coordinator, Request request, Reply reply) {
        Request.Attempts attempts = request.getAttempts(coordinator);
        attempts.executionCount++;
        attempts.unreportedReplies.add(reply);
        if (reply.outcome() == Outcome.EXECUTED) {
            request.joinedReply = new Reply(Outcome.DUPLICATE, reply.result());
            executedRequestsById.put(request.id, request);
        }
        checkExecutionCount(coordinator, request);
    }

    void markAcknowledged(Request request) {
        request.acknowledgedAt = Math.min(request.acknowledgedAt, context.getTime());
    }

    /** Whether every command that a running process received has been reported. */
    boolean isEveryCommandReported() {
        submissions.removeIf(submission ->
                submission.process.isStopped() || submission.reported.cardinality() == submission.requests.size());
        return submissions.isEmpty();
    }

    private void checkReply(Submission submission, int index, Reply reply) {
        Request request = submission.requests.get(index);
        int replica = submission.replica;
        context.trace().printEvent(() -> "R" + replica + " answers " + request + ": " + reply);
        if (submission.reported.get(index)) {
            throw new Violation(Property.SINGLE_REPORT, "R%d reports %s twice, now as %s", replica, request, reply);
        }
        submission.reported.set(index);
        if (reply.isRefusal()) {
            request.getAttempts(replica).unrefusedCount--;
            checkExecutionCount(replica, request);
        } else if (reply.isFinal()) {
            if (!request.getAttempts(replica).unreportedReplies.remove(reply) && !recordJoin(request, reply)) {
                throw new Violation(
                        Property.ACKNOWLEDGMENT,
                        "R%d answers %s with %s, which no execution gave",
                        replica,
                        request,
                        reply);
            }
            markAcknowledged(request);
        }
    }

    /** Returns whether an execution under the same request ID justifies {@code reply}. */
    private boolean recordJoin(Request request, Reply reply) {
        boolean isConflict = reply.equals(new Reply(Outcome.REQUEST_ID_CONFLICT, ""))
                && !executedRequestsById.getOrDefault(request.id, request).equals(request);
        request.hasJoinedAsConflict |= isConflict;
        return isConflict || reply.equals(request.joinedReply);
    }

    /** The attempts of a request are identical in the log, so they are counted per coordinator. */
    private static void checkExecutionCount(int replica, Request request) {
        Request.Attempts attempts = request.getAttempts(replica);
        if (attempts.executionCount > attempts.unrefusedCount) {
            throw new Violation(
                    Property.REFUSAL,
                    "the log has %s from R%d %d times, but only %d attempts were not refused",
                    request,
                    replica,
                    attempts.executionCount,
                    attempts.unrefusedCount);
        }
    }
}
