package io.seatlog.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Batch;
import io.seatlog.command.CommandLog;
import io.seatlog.command.LogStatus;
import io.seatlog.command.LogStatus.State;
import io.seatlog.command.Metric;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadinessGateTest {
    private State state = State.SERVING;
    private long warmPeerCount = 1;

    private final CommandLog log = new CommandLog() {
        @Override
        public void submit(Batch commands, Consumer<Results> listener) {
            listener.accept(Results.createUniform(IntStream.of(0), Outcome.EXECUTED));
        }

        @Override
        public LogStatus getStatus() {
            return new LogStatus(state, List.of(), Map.of(Metric.WARM_PEERS, warmPeerCount));
        }
    };
    private ReadinessGate gate = new ReadinessGate(log, true);

    @Test
    void refusesUntilTheWarmupEndsWhileAWarmPeerServes() {
        assertOpen(false);
        assertThat(gate.getStatus().metrics())
                .containsEntry(Metric.WARMING_UP, 1L)
                .containsEntry(Metric.REFUSED_COMMANDS_TOTAL, 2L);

        gate.finishWarmup();
        assertOpen(true);
        assertThat(gate.getStatus().metrics()).containsEntry(Metric.WARMING_UP, 0L);
    }

    @Test
    void opensPermanentlyOnceNoWarmPeerServes() {
        assertOpen(false);
        warmPeerCount = 0;
        assertOpen(true);
        warmPeerCount = 4;
        assertOpen(true);
        assertThat(gate.getStatus().metrics()).containsEntry(Metric.WARMING_UP, 1L);
    }

    @Test
    void staysClosedUntilThePeersHaveBeenHeard() {
        state = State.NO_QUORUM;
        warmPeerCount = 0;
        assertThat(gate.getStatus().state()).isEqualTo(State.NO_QUORUM);

        state = State.SERVING;
        warmPeerCount = 2;
        assertOpen(false);
    }

    @Test
    void isOpenWithoutWarmup() {
        gate = new ReadinessGate(log, false);
        assertOpen(true);
    }

    private void assertOpen(boolean isOpen) {
        List<Outcome> outcomes = new ArrayList<>();
        var batch = new Batch(new byte[18], 1);
        gate.submit(batch, results -> outcomes.add(results.getOutcome(0)));
        gate.submitRetries(batch, results -> outcomes.add(results.getOutcome(0)));

        assertThat(outcomes).hasSize(2).containsOnly(isOpen ? Outcome.EXECUTED : Outcome.NO_QUORUM);
        assertThat(gate.getStatus().state()).isEqualTo(isOpen ? State.SERVING : State.STARTING);
        assertThat(gate.isHedgingAdvised()).isEqualTo(!isOpen);
        assertThat(gate.getCredits()).isEqualTo(isOpen ? log.getCredits() : 0);
    }
}
