package io.seatlog.transport.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.transport.relay.RelayFrame.Probe;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LinkCostTest {
    private static final long DELAY_MICROS = 100_000;

    @ParameterizedTest(name = "late by {0} µs")
    @CsvSource({"5000, false", "200000, true"})
    void overtakenProbeCountsAsLostOnlyIfRetransmitted(long extraDelayMicros, boolean expectsDegraded) {
        var cost = new LinkCost();
        cost.recordProbe(new Probe(1, 0), DELAY_MICROS, false);
        cost.recordProbe(new Probe(3, extraDelayMicros), extraDelayMicros + DELAY_MICROS, false);
        cost.countTick();
        assertThat(cost.isDegraded()).isFalse();

        cost.recordProbe(new Probe(2, 1), 1 + extraDelayMicros + DELAY_MICROS, false);
        cost.countTick();

        assertThat(cost.isDegraded()).isEqualTo(expectsDegraded);
    }
}
