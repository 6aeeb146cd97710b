package io.seatlog.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PendingSubmissionsTest {
    private final PendingSubmissions submissions = new PendingSubmissions();
    private final List<String> reports = new ArrayList<>();

    @Test
    void reportsEachCommandOnceAroundAnAbort() {
        var listener = submissions.addSubmission(3, this::recordResults);
        listener.accept(Results.createUniform(IntStream.of(1), Outcome.NO_QUORUM));

        submissions.abortSubmissions();
        listener.accept(Results.createUniform(IntStream.of(0), Outcome.NO_QUORUM));
        submissions.abortSubmissions();

        assertThat(reports).containsExactly("1 NO_QUORUM", "0 OUTCOME_UNKNOWN", "2 OUTCOME_UNKNOWN");
    }

    @Test
    void answersASubmissionThatRacesWithTheAbort() {
        submissions.abortSubmissions();
        submissions.addSubmission(1, this::recordResults);

        assertThat(reports).containsExactly("0 OUTCOME_UNKNOWN");
    }

    @Test
    void abortReachesEveryListenerEvenIfTheyThrow() {
        for (int index = 0; index < 2; index++) {
            submissions.addSubmission(1, results -> {
                recordResults(results);
                throw new IllegalStateException("listener failure");
            });
        }

        submissions.abortSubmissions();

        assertThat(reports).containsExactly("0 OUTCOME_UNKNOWN", "0 OUTCOME_UNKNOWN");
    }

    @Test
    void abortReachesEveryListenerAfterAnError() {
        for (int index = 0; index < 2; index++) {
            submissions.addSubmission(1, results -> {
                recordResults(results);
                throw new AssertionError("listener failure");
            });
        }

        submissions.abortSubmissions();

        assertThat(reports).hasSize(2);
    }

    private void recordResults(Results results) {
        for (int entry = 0; entry < results.getCount(); entry++) {
            reports.add(results.getCommandIndex(entry) + " " + results.getOutcome(entry));
        }
    }
}
