package io.seatlog.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ComparisonTest {
    @ParameterizedTest
    @CsvSource({"100, 0", "300, 300", "1999, 1875", "2000, 2000", "5300, 5250", "99999, 7000"})
    void searchEndsWithinItsPrecisionAndLimits(long capacity, long maxExpectedRate) {
        var search = new RateSearch(2000, 7000, 0.1);
        while (!search.isFinished()) {
            search.recordOutcome(search.getNextRate() <= capacity);
        }
        assertThat(search.getPassedRate()).isBetween((long) (maxExpectedRate / 1.1), maxExpectedRate);
    }

    @Test
    void ratioIsSeatlogOverThePeerAndNeedsBoth() {
        assertThat(CompareCommand.formatRow(
                        "rate", "%.0f", Map.of(BenchmarkedSystem.SEATLOG, 30.0, BenchmarkedSystem.JRAFT, 10.0)))
                .containsPattern("seatlog/jraft 3.00$");
        assertThat(CompareCommand.formatRow("rate", "%.0f", Map.of(BenchmarkedSystem.JRAFT, 10.0)))
                .doesNotContain("seatlog");
    }

    @Test
    void invalidOptionIsNamedWithItsValue() {
        var errors = new StringWriter();
        int exitCode = CompareCommand.createCommandLine()
                .setErr(new PrintWriter(errors))
                .execute("--runs", "0");
        assertThat(exitCode).isEqualTo(2);
        assertThat(errors.toString()).contains("--runs is 0; expected at least 1");
    }
}
