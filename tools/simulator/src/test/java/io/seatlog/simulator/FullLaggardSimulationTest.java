package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Metric;
import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.Abstain;
import io.seatlog.core.message.Message.AcceptNop;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.message.Message.Payload;
import io.seatlog.core.message.Message.Recover;
import io.seatlog.core.message.Message.SnapshotPart;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** R2 lacks old instances, and receives no snapshot. {@link StateBoundsChecker} checks each growth of its store. */
@Tag("slow")
class FullLaggardSimulationTest {
    private final ScriptedCluster script = new ScriptedCluster(3);

    @BeforeEach
    void dropSnapshots() {
        script.dropMessages(0b011, 0b100, SnapshotPart.class, ScriptedCluster.FOREVER);
    }

    @Test
    void storeGrowsOnlyWhileTheReserveIsRequested() {
        script.dropMessages(0b011, 0b100, Message.class, 4 * SECOND);
        script.scheduler.advanceTime(12 * SECOND);
        long fullBytes = getLaggardBytes();
        script.getHost(1).stopProcess();

        // Retries that await the verification of the clock share a proposal, so each adds few bytes.
        submitRetries(12 * SECOND, 5 * MILLISECOND);

        assertThat(getLaggardBytes())
                .isGreaterThan(Math.max(
                        fullBytes, 2 * script.cluster.context.scenario().getMaxStoreBytes()));
    }

    /** Seeds 9006742 and 9019995: the store exceeds its limit in a stall, and then the peers' truncation reports are late. */
    @Test
    void fullLaggardVotesUntilTruncationReportsArrive() {
        script.dropMessages(0b011, 0b100, Message.class, 200 * MILLISECOND);
        script.dropMessages(0b011, 0b100, Payload.class, ScriptedCluster.FOREVER);
        // No replica can decide the timestamps of R2.
        script.dropMessages(0b100, 0b011, Message.class, ScriptedCluster.FOREVER);
        for (Class<?> type : List.of(Abstain.class, AcceptNop.class, Recover.class)) {
            script.dropMessages(0b111, 0b111, type, 2 * SECOND);
        }
        long stallStartMicros = script.cluster.getClusterMicros();
        submitRetries(SECOND, 4 * MILLISECOND);
        while (Math.max(getDecidedWatermark(0), getDecidedWatermark(1)) < stallStartMicros + SECOND) {
            assertThat(script.cluster.getClusterMicros()).isLessThan(stallStartMicros + 10 * SECOND);
            script.scheduler.advanceTime(MILLISECOND / 10);
        }
        long stalledBytes = getLaggardBytes();
        assertThat(stalledBytes).isGreaterThan(script.cluster.context.scenario().getMaxStoreBytes());

        script.dropMessages(0b011, 0b100, Heartbeat.class, SECOND);
        submitRetries(2 * SECOND, 20 * MILLISECOND);

        assertThat(getLaggardBytes()).isGreaterThan(stalledBytes);
    }

    private void submitRetries(long durationMicros, long intervalMicros) {
        for (long elapsed = 0; elapsed < durationMicros; elapsed += intervalMicros) {
            script.submitRetry(0);
            script.scheduler.advanceTime(intervalMicros);
        }
    }

    private long getDecidedWatermark(int replica) {
        return script.getHost(replica).getProcess().getMetric(Metric.DECIDED_WATERMARK_MICROS);
    }

    private long getLaggardBytes() {
        return script.getHost(2).getProcess().getMetric(Metric.RETAINED_BYTES);
    }
}
