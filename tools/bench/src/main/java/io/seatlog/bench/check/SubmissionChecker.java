package io.seatlog.bench.check;

import io.seatlog.bench.workload.PlatformWorkload;
import io.seatlog.bench.workload.RequestIds;
import io.seatlog.bench.workload.SeatRequest;
import io.seatlog.bench.workload.Workload;
import java.util.Objects;
import java.util.function.LongConsumer;

/** Compares newly replayed commands with their submissions and replies, outside the model's lock. Not thread-safe. */
final class SubmissionChecker {
    private final CheckedRun run;
    private final RequestLedger ledger;
    private final Findings findings;
    private final LongConsumer recordConflict;
    private final SeatRequest executedRequest = new SeatRequest();
    private final SeatRequest submittedRequest = new SeatRequest();

    SubmissionChecker(CheckedRun run, RequestLedger ledger, Findings findings, LongConsumer recordConflict) {
        this.recordConflict = recordConflict;
        this.run = run;
        this.ledger = ledger;
        this.findings = findings;
    }

    void checkSubmissions(DecodedInstance instance) {
        for (int entry = 0; entry < instance.getEntryCount(); entry++) {
            if (instance.getPredecessorMillis(entry) != DecodedInstance.NOT_REPLAYED) {
                checkEntry(instance, entry);
            }
        }
    }

    private void checkEntry(DecodedInstance instance, int entry) {
        instance.loadRequest(entry, run.seatCount(), executedRequest);
        long predecessorMillis = instance.getPredecessorMillis(entry);
        boolean isIdUsed = false;
        boolean isContentUsed = false;
        for (long index = instance.getLedgerIndex(entry);
                index != Workload.NO_INDEX;
                index = run.workload().getNextRepeat(index)) {
            long reply = ledger.getReply(index);
            if (RequestLedger.isSubmitted(reply) || run.isSentElsewhere().test(index)) {
                isIdUsed = true;
                if (hasSubmittedContent(instance, entry, index)) {
                    isContentUsed = true;
                } else {
                    recordConflict.accept(index);
                }
            }
            // A reply that has not arrived yet is later than the submission of everything that has executed.
            long replyMicros = RequestLedger.getReplyOffsetMicros(reply);
            if (RequestLedger.isAcknowledged(reply) && replyMicros < predecessorMillis * 1000) {
                findings.addViolation(
                        ViolationKind.REAL_TIME_ORDER,
                        () -> "%s was acknowledged at %d us, but executed after a command submitted at %d ms"
                                .formatted(instance.describeEntry(entry), replyMicros, predecessorMillis));
            }
        }
        if (!isContentUsed) {
            String reason =
                    isIdUsed ? " has content that no client sent with this ID: " : " has an ID that no client used: ";
            findings.addViolation(
                    ViolationKind.UNSUBMITTED_COMMAND_EXECUTED,
                    () -> instance.describeEntry(entry)
                            + reason
                            + Objects.requireNonNullElse(instance.getCatalogCommand(entry), executedRequest));
        }
    }

    private boolean hasSubmittedContent(DecodedInstance instance, int entry, long index) {
        if (run.workload() instanceof PlatformWorkload platform) {
            long unixMillis =
                    RequestIds.getUnixMillis(instance.getCommand(entry).getRequestIdHigh());
            return platform.createCommand(index, unixMillis).equals(instance.getCatalogCommand(entry));
        }
        run.workload().loadRequest(index, submittedRequest);
        return submittedRequest.hasSameContent(executedRequest);
    }
}
