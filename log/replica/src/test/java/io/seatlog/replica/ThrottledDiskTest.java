package io.seatlog.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.seatlog.storage.SimulatedDisk;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ThrottledDiskTest {
    private static final int WRITE_BYTES = 1 << 16;

    private final ReplicaFaults faults = new ReplicaFaults();
    private Duration time = Duration.ZERO;
    private final ThrottledDisk disk = new ThrottledDisk(
            new SimulatedDisk(1),
            faults,
            new Ticker() {
                @Override
                public long read() {
                    return time.toNanos();
                }
            },
            delay -> time = time.plus(delay));

    @Test
    void filesShareTheLimitUntilItIsRemoved() {
        faults.setDiskBytesPerSecond(2 * WRITE_BYTES);
        assertThat(measureWriteMillis("log") + measureWriteMillis("snapshot")).isEqualTo(1000);

        faults.setDiskBytesPerSecond(0);
        assertThat(measureWriteMillis("log")).isZero();
        assertThat(disk.getSize("snapshot")).isEqualTo(WRITE_BYTES);
    }

    @Test
    void idleDiskSavesOnlyAShortBurst() {
        faults.setDiskBytesPerSecond(WRITE_BYTES);
        time = time.plusMinutes(1);

        assertThat(measureWriteMillis("log")).isEqualTo(900);
        assertThat(measureWriteMillis("log")).isEqualTo(1000);
    }

    private long measureWriteMillis(String name) {
        Duration start = time;
        disk.create(name);
        disk.write(name, 0, new byte[WRITE_BYTES], WRITE_BYTES);
        return time.minus(start).toMillis();
    }
}
