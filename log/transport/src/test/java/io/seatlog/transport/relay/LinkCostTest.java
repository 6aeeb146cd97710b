package io.seatlog.transport.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.transport.relay.RelayFrame.Probe;
import org.junit.jupiter.api.Test;

class LinkCostTest {
    private static final long DELAY_MICROS = 100_000;

    @Test
    void overtakenReportCountsNoProbeAsLost() {
        var cost = new LinkCost();
        cost.recordProbe(new Probe(1, 0), DELAY_MICROS, false);
        cost.recordProbe(new Probe(2, 25_000), 25_000 + DELAY_MICROS, false);
        cost.recordProbe(new Probe(1, 24_000), 26_000 + DELAY_MICROS, true);
        cost.recordProbe(new Probe(3, 50_000), 50_000 + DELAY_MICROS, false);
        cost.countTick();
        assertThat(cost.isDegraded()).isFalse();

        cost.recordProbe(new Probe(5, 100_000), 100_000 + DELAY_MICROS, false);
        cost.countTick();
        assertThat(cost.isDegraded()).isTrue();
    }
}
