package io.seatlog.core.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.core.message.Message.LoadReport;
import io.seatlog.core.model.StageDelay;
import java.util.List;
import org.junit.jupiter.api.Test;

class TurnPacingTest {
    @Test
    void medianFollowsTheMajorityUnderEvenLoadAndWithoutLoad() {
        for (long rate : new long[] {0, 80_000}) {
            assertThat(findMedianMillis(
                            createReport(195, rate),
                            createReport(111, rate),
                            createReport(200, rate),
                            createReport(141, rate),
                            createReport(198, rate)))
                    .isEqualTo(195);
        }
    }

    @Test
    void replicaWithMostCommandsSetsTheMedian() {
        assertThat(findMedianMillis(createReport(200, 20_000), createReport(111, 320_000), createReport(195, 60_000)))
                .isEqualTo(111);
    }

    @Test
    void degradedMinorityDoesNotRaiseTheMedian() {
        assertThat(findMedianMillis(createReport(1_200, 80_000), createReport(111, 80_000), createReport(195, 80_000)))
                .isEqualTo(195);
    }

    private static long findMedianMillis(LoadReport... reports) {
        return TurnPacing.findMedianRoundTripMicros(List.of(reports)) / 1000;
    }

    private static LoadReport createReport(long roundTripMillis, long commandRate) {
        return new LoadReport(StageDelay.NONE, commandRate, 0, 1000 * roundTripMillis);
    }
}
