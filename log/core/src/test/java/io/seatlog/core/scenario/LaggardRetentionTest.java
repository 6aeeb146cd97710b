package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Metric;
import io.seatlog.core.testing.Settings;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The usual retention holds 4 s of the load. R4 crashes once that is full. */
class LaggardRetentionTest extends LaggardScenario {
    private static final long RETENTION_BYTES = 40L * COMMAND_BYTES;

    @BeforeEach
    void crashAfterFullRetention() {
        startCluster(new Settings().setRetentionBytes(RETENTION_BYTES).setMaxStoreBytes(10 * RETENTION_BYTES));
        runLoad(6 * SECOND, _ -> false);
        assertThat(peakBytes[R0]).isLessThan(RETENTION_BYTES + 3 * COMMAND_BYTES);
        crashReplicas(R4);
    }

    @Test
    void replicaThatWasDownForThreeTimesTheRetentionNeedsNoSnapshot() {
        runLoad(12 * SECOND, _ -> false);

        getReplica(R4).startProcess();
        runUntilServing(R4);

        assertThat(getReplica(R4).getMetric(Metric.SNAPSHOT_RECEIVED_BYTES_TOTAL))
                .isZero();
        assertThat(getReplica(R0).getMetric(Metric.RETAINED_BYTES)).isLessThanOrEqualTo(RETENTION_BYTES);
    }

    @Test
    void retentionShrinksOnceTheAbsentReplicaNeedsASnapshot() {
        runLoad(19 * SECOND, _ -> false);
        runFor(100 * MILLISECOND);

        assertThat(peakBytes[R0]).isBetween(3 * RETENTION_BYTES, 4 * RETENTION_BYTES + 3 * COMMAND_BYTES);
        assertThat(getReplica(R0).getMetric(Metric.RETAINED_BYTES)).isLessThanOrEqualTo(RETENTION_BYTES);
    }
}
