package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Outcome;
import io.seatlog.core.testing.Request;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Both clocks of one replica jump forward. To each peer, that first looks like a standstill of its own clocks. */
@Tag("slow")
class PeerClockJumpTest extends ClockScenario {
    private static final long STEP = 50 * MILLISECOND;

    private record Submission(int replica, Request request, long submittedAt, Attempt attempt) {}

    private final List<Submission> submissions = new ArrayList<>();

    @ParameterizedTest(name = "replica {0} jumps")
    @ValueSource(ints = {R0, R1, R2, R3, R4})
    void singleJumpLengthensNoHold(int jumpingReplica) {
        startWideAreaCluster();
        advanceClocks(jumpingReplica, 10 * SECOND);
        for (int step = 0; step < 20; step++) {
            submitToOtherReplicas(jumpingReplica);
            runFor(STEP);
        }

        assertExecutionsNearSubmission();
    }

    @ParameterizedTest(name = "replica {0} jumps every {1} steps")
    @CsvSource({"0, 2", "1, 2", "2, 2", "3, 2", "4, 2", "0, 4", "3, 4"})
    void repeatedJumpsRefuseNoCommand(int jumpingReplica, int stepsPerJump) {
        startWideAreaCluster();
        for (int step = 0; step < 240; step++) {
            if (step % stepsPerJump == 0) {
                advanceClocks(jumpingReplica, 400 * MILLISECOND);
            }
            submitToOtherReplicas(jumpingReplica);
            runFor(STEP);
        }

        assertExecutionsNearSubmission();
    }

    @ParameterizedTest(name = "replica {0} jumps")
    @ValueSource(ints = {R0, R1, R3, R4})
    void freezeAfterRepeatedJumpsOfPeerStartsNoHoldEarly(int jumpingReplica) {
        startWideAreaCluster();
        repeatJumps(jumpingReplica);
        freezeReplica(3 * SECOND);
        for (int step = 0; step < 60; step++) {
            submitRequestWithAge(R2, 20 * SECOND);
            runFor(STEP);
        }
        runFor(3 * SECOND);

        // R2 may refuse commands until it has the time of its peers.
        assertThat(submissions.getLast().attempt.outcome).isEqualTo(Outcome.EXECUTED);
        submissions.stream()
                .filter(submission -> hasExecuted(R2, submission.request))
                .forEach(submission -> assertNoStartBeforeSubmission(R2, submission.request, submission.submittedAt));
    }

    @Test
    void jumpedPeerIsSampledAgainWhenMajorityNeedsIt() {
        startWideAreaCluster();
        repeatJumps(R1);
        crashReplicas(R3, R4);
        runFor(2 * SECOND);

        assertExecutionFromSubmission(R0, new Request("retry", cluster.getTime() - 20 * SECOND, 0, KEY));
    }

    private void repeatJumps(int replica) {
        for (int jump = 0; jump < 3; jump++) {
            advanceClocks(replica, 400 * MILLISECOND);
            runFor(600 * MILLISECOND);
        }
    }

    private void advanceClocks(int replica, long jumpMicros) {
        getReplica(replica).monotonicOffsetMicros += jumpMicros;
        getReplica(replica).clockOffsetMicros += jumpMicros;
    }

    private void submitToOtherReplicas(int jumpingReplica) {
        for (int replica : ALL) {
            if (replica != jumpingReplica) {
                submitRequestWithAge(replica, 0);
            }
        }
    }

    private void submitRequestWithAge(int replica, long ageMicros) {
        long now = cluster.getTime();
        var request = new Request(replica + "@" + now, now - ageMicros, 0, now + replica);
        submissions.add(new Submission(replica, request, now, submitRequest(replica, request)));
    }

    private void assertExecutionsNearSubmission() {
        runFor(3 * SECOND);
        assertThat(submissions.stream()
                        .map(submission -> submission.attempt.outcome)
                        .distinct())
                .containsExactly(Outcome.EXECUTED);
        for (Submission submission : submissions) {
            String name = submission.request.name();
            assertThat(getReplica(submission.replica).stateMachine.getStartMicros(name) - submission.submittedAt)
                    .as("start of %s after its submission", name)
                    .isBetween(-MAX_ERROR, 1500 * MILLISECOND);
        }
    }
}
