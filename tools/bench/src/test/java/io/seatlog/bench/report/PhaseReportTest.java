package io.seatlog.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.api.timing.LatencyGroup;
import io.seatlog.api.timing.PhaseTimesResponse;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PhaseReportTest {
    private static LatencyGroup createGroup(int index, long commandCount, long quorumMillis, long executionMillis) {
        return LatencyGroup.newBuilder()
                .setIndex(index)
                .setCommandCount(commandCount)
                .addPhaseMicros(commandCount * quorumMillis * 1_000)
                .addPhaseMicros(commandCount * executionMillis * 1_000)
                .build();
    }

    private static PhaseTimesResponse createResponse(LatencyGroup... groups) {
        return PhaseTimesResponse.newBuilder()
                .addAllPhases(List.of("quorum", "execution"))
                .addAllGroups(List.of(groups))
                .build();
    }

    @Test
    void averagesTheMiddleAndTheSlowestCommandsOfAllReplicas() {
        PhaseReport report = PhaseReport.summarizeTimes(List.of(
                PhaseTimesResponse.getDefaultInstance(),
                createResponse(createGroup(9, 5, 200, 302)),
                createResponse(createGroup(1, 100, 100, 0), createGroup(2, 895, 200, 2))));
        assertThat(report)
                .isEqualTo(new PhaseReport(
                        Map.of("quorum", 200.0, "execution", 2.0), Map.of("quorum", 200.0, "execution", 152.0)));
    }

    @Test
    void omitsTheCommandsBeforeTheStart() {
        PhaseTimesResponse start = createResponse(createGroup(1, 10, 100, 1));
        assertThat(PhaseReport.subtractTimes(createResponse(createGroup(1, 30, 100, 1)), start))
                .isEqualTo(createResponse(createGroup(1, 20, 100, 1)));
        assertThat(PhaseReport.summarizeTimes(List.of(PhaseReport.subtractTimes(start, start))))
                .isNull();
    }

    @Test
    void subtractsNothingAfterARestart() {
        PhaseTimesResponse end = createResponse(createGroup(1, 3, 100, 1));
        assertThat(PhaseReport.subtractTimes(end, createResponse(createGroup(1, 10, 100, 1))))
                .isEqualTo(end);
    }
}
