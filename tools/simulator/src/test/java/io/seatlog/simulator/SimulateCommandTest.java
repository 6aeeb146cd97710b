package io.seatlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class SimulateCommandTest {
    private final StringWriter output = new StringWriter();

    @Test
    void replayPrintsMessagesAndTheOutcome() {
        assertThat(runCommand("--replay", "1")).isZero();
        assertThat(output.toString()).contains("R0->R1 Heartbeat[", "trace hash", "s: passed");
    }

    @Test
    void sweepExitsWithOneAndNamesTheFailingSeed() {
        assertThat(runCommand("--planted-bug", "acknowledgment_at_commit", "--max-failures", "1", "--threads", "1"))
                .isOne();
        assertThat(output.toString()).containsPattern("seed [0-9]+, .*REAL_TIME_ORDER");
    }

    @Test
    void seedCountMustBePositive() {
        assertThat(runCommand("--seeds", "0")).isEqualTo(2);
        assertThat(output.toString()).contains("--seeds must be positive, but is 0");
    }

    @Test
    void latencyPrintsCountsAndPercentiles() {
        assertThat(runCommand("--latency", "pause", "--rate", "20", "--seeds", "1"))
                .isZero();
        assertThat(output.toString())
                .contains("0 refused, 0 unknown", "0 of 1 seeds failed")
                .containsPattern("all regions( +[0-9]+){3}\\Rother regions( +[0-9]+){3}");
    }

    @Test
    void rateMustBeInRangeAndRequiresLatency() {
        assertThat(runCommand("--latency", "none", "--rate", "0")).isEqualTo(2);
        assertThat(runCommand("--latency", "none", "--rate", "50001")).isEqualTo(2);
        assertThat(runCommand("--rate", "5")).isEqualTo(2);
        assertThat(output.toString())
                .contains(
                        "--rate must be positive, but is 0",
                        "--rate must be at most 50000, but is 50001",
                        "--rate 5 requires --latency");
    }

    private int runCommand(String... arguments) {
        var writer = new PrintWriter(output, true);
        return new SimulateCommand()
                .getCommandLine()
                .setOut(writer)
                .setErr(writer)
                .execute(arguments);
    }
}
