package io.seatlog.bench.check;

import io.seatlog.api.Status;
import io.seatlog.bench.workload.PlatformWorkload;
import io.seatlog.bench.workload.SeatRequest;
import io.seatlog.bench.workload.Workload;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** Checks the replies of a run and the histories of its replicas against one sequential replay. It does no I/O. */
final class HistoryChecker {
    final RequestLedger ledger = new RequestLedger();
    final Findings findings = new Findings();
    final SequentialReplay replay;
    final List<ReplicaHistory> histories;

    private final CheckedRun run;

    HistoryChecker(CheckedRun run) {
        this.run = run;
        replay = new SequentialReplay(run, ledger, findings);
        histories = run.replicaNames().stream()
                .map(name -> new ReplicaHistory(
                        name, run.seatCount(), replay, ledger, findings, this::isAnyContiguousHistoryActive))
                .toList();
    }

    private boolean isAnyContiguousHistoryActive() {
        return histories.stream().anyMatch(ReplicaHistory::isContiguousAndActive);
    }

    /** Call once, after the last reply and the last event. */
    CheckReport createReport() {
        List<String> verifiedReplicas = histories.stream()
                .filter(ReplicaHistory::isStateCompared)
                .map(ReplicaHistory::getName)
                .toList();
        // A final state follows every acknowledged command in its replica's history.
        boolean isReplayComplete = !verifiedReplicas.isEmpty();
        if (!isReplayComplete) {
            findings.addUnchecked("the end of the run: no replica delivered a usable history up to its final state");
        }
        var uncheckedCount = new LongAdder();
        ledger.streamSubmissions().forEach(index -> checkReply(index, isReplayComplete, uncheckedCount));
        if (uncheckedCount.sum() > 0) {
            findings.addUnchecked(uncheckedCount.sum() + " replies, whose commands are in no usable history");
        }
        Map<Long, Long> countsByInterval = replay.copyCountsByInterval();
        histories.forEach(history -> history.checkCompleteness(countsByInterval));
        if (!run.isExclusive() && replay.getForeignCount() > 0) {
            findings.addNote(replay.getForeignCount()
                    + " commands of other clients were replayed; their submissions and replies are unknown");
        }
        return findings.createReport(replay.getCommandCount(), verifiedReplicas);
    }

    private void checkReply(long index, boolean isReplayComplete, LongAdder uncheckedCount) {
        long reply = ledger.getReply(index);
        long execution = ledger.getExecution(index);
        boolean isExecuted = RequestLedger.getPosition(execution) != 0;
        if (isExecuted && RequestLedger.getResultCode(reply) == RequestLedger.getResultCode(execution)) {
            return;
        }
        Status status = RequestLedger.getStatus(reply);
        switch (status) {
            case STATUS_UNSPECIFIED, OUTCOME_UNKNOWN -> {}
            case OVERLOADED, NO_QUORUM, INVALID -> {
                if (isExecuted && !mayBeEffectOfRepeat(index)) {
                    reportReply(ViolationKind.REFUSED_COMMAND_EXECUTED, index, "executed");
                }
            }
            default -> {
                if (status == Status.REQUEST_EXPIRED && RequestLedger.isExpired(execution)) {
                    return;
                }
                if (isExecuted) {
                    reportReply(
                            ViolationKind.WRONG_RESULT, index, "replays as " + RequestLedger.describeResult(execution));
                } else if (isReplayComplete) {
                    reportReply(ViolationKind.MISSING_COMMAND, index, "is in no replica's history");
                } else {
                    uncheckedCount.increment();
                }
            }
        }
    }

    /** Returns true if another submission with the same request ID was not refused, and has the executed content. */
    private boolean mayBeEffectOfRepeat(long index) {
        Workload workload = run.workload();
        for (long repeat = workload.getOriginal(index);
                repeat != Workload.NO_INDEX;
                repeat = workload.getNextRepeat(repeat)) {
            Status status = RequestLedger.getStatus(ledger.getReply(repeat));
            if (status != Status.OVERLOADED
                    && status != Status.NO_QUORUM
                    && status != Status.INVALID
                    && RequestLedger.getStatus(ledger.getExecution(repeat)) != Status.REQUEST_ID_CONFLICT) {
                return true;
            }
        }
        return false;
    }

    private String describeSubmission(long index) {
        if (run.workload() instanceof PlatformWorkload platform) {
            return platform.createCommand(index, 0).toString();
        }
        var request = new SeatRequest();
        run.workload().loadRequest(index, request);
        return request.toString();
    }

    private void reportReply(ViolationKind kind, long index, String finding) {
        long reply = ledger.getReply(index);
        findings.addViolation(
                kind,
                () -> "submission %d (%s) got %s at %d us, but %s"
                        .formatted(
                                index,
                                describeSubmission(index),
                                RequestLedger.describeResult(reply),
                                RequestLedger.getReplyOffsetMicros(reply),
                                finding));
    }
}
