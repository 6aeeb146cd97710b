package io.seatlog.replica.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.LogStatus.State;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatusPublisherTest {
    @ParameterizedTest
    @CsvSource({
        "NO_QUORUM, OVERLOADED, true",
        "OVERLOADED, NO_QUORUM, true",
        "SERVING, OVERLOADED, false",
        "OVERLOADED, SERVING, false",
        "NO_QUORUM, NO_QUORUM, false"
    })
    void logsEveryTransitionButThoseOfAnOverload(State previous, State current, boolean isLogged) {
        assertThat(StatusPublisher.isLoggedTransition(previous, current)).isEqualTo(isLogged);
    }
}
