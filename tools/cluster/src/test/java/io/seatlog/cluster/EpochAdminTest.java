package io.seatlog.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.api.members.Epoch;
import io.seatlog.api.members.EpochStatus;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EpochAdminTest {
    /** An absent {@code hasState} is the answer of release 0.5.0. */
    @ParameterizedTest
    @CsvSource({
        "2, NO_QUORUM, true, true",
        "3, SERVING, true, true",
        "1, SERVING, true, false",
        "2, CATCHING_UP, false, false",
        "2, SERVING, false, false",
        "2, SERVING, , true",
        "2, CATCHING_UP, , false"
    })
    void memberHasStartedAnEpochOnlyWithItsState(
            long epochNumber, String state, @Nullable Boolean hasState, boolean expected) {
        var status = EpochStatus.newBuilder()
                .setEpoch(Epoch.newBuilder().setNumber(epochNumber))
                .setState(state);
        if (hasState != null) {
            status.setHasState(hasState);
        }

        assertThat(EpochView.hasStarted(
                        status.build(), Epoch.newBuilder().setNumber(2).build()))
                .isEqualTo(expected);
    }
}
