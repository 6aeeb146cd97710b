package io.seatlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.api.Status;
import io.seatlog.simulator.LatencyReport.Percentiles;
import io.seatlog.simulator.LatencyReport.Sample;
import org.junit.jupiter.api.Test;

class LatencyReportTest {
    @Test
    void countsEachStatusAndIncludesAllInTheLatencies() {
        var report = new LatencyReport();
        report.addSample(new Sample(7, 0, 0, true, 0, 200_000, Status.NOT_HELD, 1));
        report.addSample(new Sample(7, 1, 1, true, 0, 100_000, Status.OVERLOADED, 1));
        report.addSample(new Sample(7, 2, 3, false, 0, 900_000, Status.OUTCOME_UNKNOWN, 4));

        assertThat(report.getOverallPercentiles()).isEqualTo(new Percentiles(200, 900, 900));
        assertThat(report.getOtherRegionPercentiles()).isEqualTo(new Percentiles(100, 200, 200));
        assertThat(report.formatText())
                .contains(
                        "3 requests: 1 executed, 1 refused, 1 unknown; 1 retried",
                        "request 2 of seed 7, submitted in virginia");
    }
}
