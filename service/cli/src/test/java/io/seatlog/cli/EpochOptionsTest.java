package io.seatlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EpochOptionsTest {
    private final AtomicInteger attemptCount = new AtomicInteger();

    private Runnable failFirstAttempt(Status status) {
        return () -> {
            if (attemptCount.incrementAndGet() == 1) {
                throw status.asRuntimeException();
            }
        };
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "no quorum would be left: the next epoch needs 2 votes, but these members do not serve: tokyo",
                "every member must confirm that it supports the change, but these do not answer: tokyo",
                "2 members that stay must have the whole history, but these are down or still copy it: tokyo",
                "this replica is NO_QUORUM"
            })
    void refusalForAMemberThatIsBrieflySilentIsRepeated(String reason) throws Exception {
        EpochOptions.repeatTransientRefusals(failFirstAttempt(Status.FAILED_PRECONDITION.withDescription(reason)));

        assertThat(attemptCount).hasValue(2);
    }

    @ParameterizedTest
    @CsvSource({"FAILED_PRECONDITION, another change is in progress", "UNAVAILABLE, these do not answer: tokyo"})
    void otherFailuresAreNotRepeated(Status.Code code, String reason) {
        Runnable request = failFirstAttempt(code.toStatus().withDescription(reason));

        assertThatThrownBy(() -> EpochOptions.repeatTransientRefusals(request)).hasMessageContaining(reason);
    }
}
