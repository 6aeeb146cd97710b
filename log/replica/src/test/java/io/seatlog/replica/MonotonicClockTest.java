package io.seatlog.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MonotonicClockTest {
    private static final long SECOND = 1_000_000;
    private static final long EPOCH = 1_800_000_000 * SECOND;

    @TempDir
    Path directory;

    private long awakeMicros = -5 * SECOND;
    private long wallMicros = EPOCH;

    @ParameterizedTest(name = "awake {0} s, wall {1} s, uptime {2}")
    @CsvSource({
        "0, 30, 130.00, 29990000", // A suspend.
        "1, 1, 131.00, 30990000", // A suspend during which the wall clock stood still.
        "1, 31, 101.00, 1000000", // A step of the wall clock.
        "1, 1, 101.01, 1000000", // The resolution of the uptime.
        "1, 1, 50.00, 1000000",
        "1, 31, malformed, 1000000"
    })
    void advancesByAwakeAndSuspendedTime(long awakeSeconds, long wallSeconds, String uptime, long expectedMicros)
            throws IOException {
        Path file = Files.writeString(directory.resolve("uptime"), "100.00 7.00\n");
        var clock = new MonotonicClock(() -> awakeMicros, () -> wallMicros, file);
        assertThat(clock.readMicros()).isEqualTo(EPOCH);

        awakeMicros += awakeSeconds * SECOND;
        wallMicros += wallSeconds * SECOND;
        Files.writeString(file, uptime + " 7.00\n");
        assertThat(clock.readMicros()).isEqualTo(EPOCH + expectedMicros);
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void readerDoesNotWaitForRoutineCheckOfAnotherThread() {
        var isChecking = new CompletableFuture<Boolean>();
        var mayContinue = new CompletableFuture<Boolean>();
        var checkerReadCount = new AtomicInteger();
        Thread reader = Thread.currentThread();
        LongSupplier awakeClock = () -> {
            // The second reading is part of the check.
            if (!Thread.currentThread().equals(reader) && checkerReadCount.incrementAndGet() == 2) {
                isChecking.complete(true);
                mayContinue.join();
            }
            return awakeMicros;
        };
        var clock = new MonotonicClock(awakeClock, () -> wallMicros, directory.resolve("missing"));
        awakeMicros += SECOND / 8;
        wallMicros += SECOND / 8;
        Thread.ofPlatform().daemon().start(clock::readMicros);
        isChecking.join();

        assertThat(clock.readMicros()).isEqualTo(EPOCH + SECOND / 8);
        mayContinue.complete(true);
    }

    @Test
    void reportsLargeBackwardStepOnceToEachExistingReader() {
        var clock = new MonotonicClock(() -> awakeMicros, () -> wallMicros, directory.resolve("missing"));
        List<Long> steps = new ArrayList<>();
        LongSupplier first = clock.createReader(steps::add);
        LongSupplier second = clock.createReader(steps::add);
        assertThat(first.getAsLong()).isEqualTo(EPOCH);
        awakeMicros -= SECOND;
        assertThat(first.getAsLong()).isEqualTo(EPOCH);
        assertThat(steps).isEmpty();

        awakeMicros -= 29 * SECOND;
        assertThat(first.getAsLong()).isEqualTo(EPOCH);
        assertThat(first.getAsLong()).isEqualTo(EPOCH);
        assertThat(clock.createReader(steps::add).getAsLong()).isEqualTo(EPOCH);
        assertThat(steps).containsExactly(30 * SECOND);

        assertThat(second.getAsLong()).isEqualTo(EPOCH);
        assertThat(steps).containsExactly(30 * SECOND, 30 * SECOND);
    }

    @Test
    void largeBackwardStepBeforeTheFirstReaderFailsOneCheck() {
        var clock = new MonotonicClock(() -> awakeMicros, () -> wallMicros, directory.resolve("missing"));
        clock.readMicros();
        awakeMicros -= 30 * SECOND;

        assertThatIllegalStateException().isThrownBy(clock::checkNoLargeStep).withMessageContaining("by 30000 ms");
        clock.checkNoLargeStep();
    }

    @Test
    void reportsSmallBackwardStepsOnlyIfTheClockDoesNotRegainThem() {
        var clock = new MonotonicClock(() -> awakeMicros, () -> wallMicros, directory.resolve("missing"));
        List<Long> steps = new ArrayList<>();
        LongSupplier reader = clock.createReader(steps::add);
        for (long changeMicros : new long[] {0, -600_000, SECOND, -600_000}) {
            awakeMicros += changeMicros;
            assertThat(reader.getAsLong()).isGreaterThanOrEqualTo(EPOCH);
        }
        assertThat(steps).isEmpty();

        awakeMicros -= 450_000;
        assertThat(reader.getAsLong()).isEqualTo(EPOCH + SECOND);
        assertThat(steps).containsExactly(1_050_000L);
    }

    @ParameterizedTest(name = "awake -{0} ms, wall -{1} ms, uptime {2}")
    @CsvSource({
        "300, 0, 100.00, 0",
        "300, 300, 100.00, 0",
        "30000, 0, 70.00, 0",
        "30000, 30000, 70.00, 0",
        "5, 0, 100.00, 5" // Skew between processors, which must not accumulate.
    })
    void continuesAfterBackwardStepOfAwakeClock(long awakeMillis, long wallMillis, String uptime, long lostMillis)
            throws IOException {
        Path file = Files.writeString(directory.resolve("uptime"), "100.00 7.00\n");
        var clock = new MonotonicClock(() -> awakeMicros, () -> wallMicros, file);
        assertThat(clock.readMicros()).isEqualTo(EPOCH);

        awakeMicros -= awakeMillis * 1000;
        wallMicros -= wallMillis * 1000;
        Files.writeString(file, uptime + " 7.00\n");
        assertThat(clock.readMicros()).isEqualTo(EPOCH);

        awakeMicros += SECOND;
        wallMicros += SECOND;
        Files.writeString(file, (Double.parseDouble(uptime) + 1) + " 7.00\n");
        assertThat(clock.readMicros()).isEqualTo(EPOCH + SECOND - lostMillis * 1000);
    }

    @Test
    void countsAwakeTimeWithoutUptimeFile() {
        var clock = new MonotonicClock(() -> awakeMicros, () -> wallMicros, directory.resolve("missing"));
        awakeMicros += SECOND;
        wallMicros += 30 * SECOND;
        assertThat(clock.readMicros()).isEqualTo(EPOCH + SECOND);
    }
}
