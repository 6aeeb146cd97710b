package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.ByteReader;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import io.seatlog.core.testing.Request;
import org.jspecify.annotations.Nullable;

/** One submission of a request, and the answer to it. */
final class Attempt {
    final Request request;
    final long submittedAt;

    @Nullable
    Outcome outcome;

    long answeredAt;

    /** See {@link HistoryStateMachine}; -1 without a result. */
    long result = -1;

    Attempt(Request request, long submittedAt) {
        this.request = request;
        this.submittedAt = submittedAt;
    }

    void recordAnswer(Results results, int entry, long now) {
        assertThat(outcome).as("earlier answer to %s", request.name()).isNull();
        outcome = results.getOutcome(entry);
        answeredAt = now;
        if (isAcknowledged()) {
            result = results.readResult(entry, new ByteReader()).readVarint();
        }
    }

    boolean isAcknowledged() {
        return outcome == Outcome.EXECUTED || outcome == Outcome.DUPLICATE;
    }

    /** Whether the answer promises that this attempt has no effect. */
    boolean isRefused() {
        return outcome == Outcome.NO_QUORUM || outcome == Outcome.OVERLOADED || outcome == Outcome.REQUEST_EXPIRED;
    }

    long getLatencyMicros() {
        return answeredAt - submittedAt;
    }
}
