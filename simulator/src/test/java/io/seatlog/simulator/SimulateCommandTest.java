package io.seatlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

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

    private int runCommand(String... arguments) {
        var writer = new PrintWriter(output, true);
        return new SimulateCommand()
                .getCommandLine()
                .setOut(writer)
                .setErr(writer)
                .execute(arguments);
    }
}
