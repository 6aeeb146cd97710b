package io.seatlog.core.protocol.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.core.message.Message.ClockSample;
import io.seatlog.core.model.StoredTime;
import io.seatlog.core.testing.Settings;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The clock of replica 0, with samples from peers whose errors the test sets. */
class ClusterClockTest {
    private static final long EPOCH = 1_800_000_000_000_000L;
    private static final long MILLISECOND = 1_000;
    private static final long SECOND = 1_000_000;
    private static final long HOUR = 3600 * SECOND;
    private static final long STEP = 25 * MILLISECOND;
    private static final long ROUND_TRIP = 200 * MILLISECOND;

    private ClusterClock clock = new ClusterClock(new Settings().createConfig(0));
    private long monotonicMicros = 5 * SECOND;
    private long inboundDelayMicros = ROUND_TRIP / 2;
    private boolean arePeersEstablished;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 7})
    void startsAtTrueTimeWithAnyWrongMinorityAmongAnyMajority(int replicaCount) {
        for (int liveCount = replicaCount / 2 + 1; liveCount <= replicaCount; liveCount++) {
            for (int combination = 0; combination < Math.pow(3, liveCount); combination++) {
                long[] errors = new long[liveCount];
                for (int index = 0, digits = combination; index < liveCount; index++, digits /= 3) {
                    errors[index] = (digits % 3 - 1) * HOUR;
                }
                if (2
                                * IntStream.range(0, liveCount)
                                        .filter(index -> errors[index] != 0)
                                        .count()
                        < replicaCount) {
                    clock = new ClusterClock(
                            new Settings().setReplicaCount(replicaCount).createConfig(0));
                    long stoppedAt = EPOCH + monotonicMicros - 60 * SECOND;
                    clock.restoreStoredTime(new StoredTime(stoppedAt, stoppedAt));
                    runFor(SECOND, errors);
                    assertThat(clock.isSynchronized()).isTrue();
                    assertThat(getError())
                            .as("combination %d of %d clocks", combination, liveCount)
                            .isBetween(-ROUND_TRIP / 2, 0L);
                }
            }
        }
    }

    @Test
    void isNotSynchronizedWithoutMajority() {
        arePeersEstablished = true;
        runFor(SECOND, 0, 0);
        assertThat(clock.isSynchronized()).isFalse();
        runFor(SECOND / 2, 0, 0, 0);
        assertThat(clock.isSynchronized()).isTrue();
        runFor(2 * SECOND, 0, 0);
        assertThat(clock.isSynchronized()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"0, false", "200, false", "0, true", "200, true"})
    void startsExactlyAtCorrectOwnClockDespiteUnequalDelays(long inboundMillis, boolean isJoining) {
        arePeersEstablished = isJoining;
        inboundDelayMicros = inboundMillis * MILLISECOND;
        runFor(STEP, 0, 0, 0, 0, 0);
        assertThat(clock.isSynchronized()).isTrue();
        assertThat(getError()).isBetween(-MILLISECOND, MILLISECOND);
    }

    @ParameterizedTest(name = "errors of {0} ms move it by {1} ms in 10 s")
    @CsvSource({
        "3600000 3600000 0 0 0, 0",
        "3600000 3600000 0, 0",
        "0 -3600000 -3600000, 0",
        "50 0 0 0 0, 0",
        "5 0 0 0 0, 5",
        "0 0 3600000 3600000 3600000, 10",
        "-3600000 -3600000 -3600000, -10"
    })
    void slewsOnlyTowardsMajorityOfAllClocks(String errorsMillis, long expectedMillis) {
        arePeersEstablished = true;
        runFor(SECOND, 0, 0, 0, 0, 0);
        runFor(
                10 * SECOND,
                Stream.of(errorsMillis.split(" "))
                        .mapToLong(text -> Long.parseLong(text) * MILLISECOND)
                        .toArray());
        assertThat(getError()).isEqualTo(expectedMillis * MILLISECOND);
    }

    @Test
    void startsAtEarliestPossibleClockUntilMajorityAgrees() {
        clock.restoreStoredTime(new StoredTime(EPOCH - 2 * HOUR, EPOCH - 2 * HOUR));
        runFor(SECOND, 0, 0, -HOUR);
        assertThat(clock.isProvisional()).isTrue();
        assertThat(getError()).isBetween(-HOUR - ROUND_TRIP, -HOUR);

        runFor(STEP, 0, 0, -HOUR, 0);
        assertThat(clock.isProvisional()).isFalse();
        assertThat(getError()).isZero();
    }

    @Test
    void ignoresEstablishedTimeBeforeStoredTime() {
        arePeersEstablished = true;
        clock.setLastKnownMicros(EPOCH + HOUR);
        runFor(STEP, 0, 0, 0, 0, 0);
        assertThat(clock.getClusterMicros()).isBetween(EPOCH + HOUR - MILLISECOND, EPOCH + HOUR);
    }

    @Test
    void takesNoRunningTimeFromOwnWallClockAtStart() {
        long storedMicros = EPOCH + monotonicMicros;
        clock.setLastKnownMicros(storedMicros);
        runFor(STEP, HOUR, -HOUR, -HOUR, -HOUR, -HOUR);
        assertThat(clock.getClusterMicros()).isBetween(storedMicros - MILLISECOND, storedMicros);
    }

    /** This replica and peer 1 were frozen for 8 s. The last sample of peer 2 is from before that. */
    @Test
    void echoVerifiesNothingWhileOlderSampleOutvotesItsClock() {
        runFor(SECOND, 0, 0, 0, 0);
        long arrivalMicros = monotonicMicros;
        monotonicMicros += 2 * STEP;
        clock.setTime(monotonicMicros, EPOCH + monotonicMicros);
        addEchoingSample(1, 0, arrivalMicros + STEP);
        addEchoingSample(3, 8 * SECOND, arrivalMicros + STEP);
        assertThat(clock.getMaxLagMicros()).isZero();
        assertThat(clock.isVerifiedAfter(arrivalMicros)).isFalse();

        addEchoingSample(2, 8 * SECOND, arrivalMicros + STEP);
        assertThat(clock.getMaxLagMicros()).isGreaterThanOrEqualTo(8 * SECOND);
        assertThat(clock.isVerifiedAfter(arrivalMicros)).isTrue();
    }

    private void addEchoingSample(int peer, long leadMicros, long echoedMicros) {
        long sentAt = EPOCH + monotonicMicros + leadMicros;
        clock.addSample(
                peer, new ClockSample(sentAt, 0, sentAt, false, StoredTime.UNKNOWN, 0, 0, echoedMicros, 0), STEP);
        clock.adjustOffset();
    }

    private long getError() {
        return clock.getClusterMicros() - EPOCH - monotonicMicros;
    }

    /** {@code wallErrors} has one element for each replica that is up. The peers' cluster time is correct. */
    private void runFor(long durationMicros, long... wallErrors) {
        for (long elapsedMicros = 0; elapsedMicros < durationMicros; elapsedMicros += STEP) {
            monotonicMicros += STEP;
            clock.setTime(monotonicMicros, EPOCH + monotonicMicros + wallErrors[0]);
            long sentAt = EPOCH + monotonicMicros - inboundDelayMicros;
            for (int peer = 1; peer < wallErrors.length; peer++) {
                clock.recordReport(peer, sentAt);
                clock.addSample(
                        peer,
                        new ClockSample(
                                sentAt + wallErrors[peer],
                                0,
                                sentAt,
                                arePeersEstablished,
                                StoredTime.UNKNOWN,
                                0,
                                0,
                                0,
                                0),
                        ROUND_TRIP);
            }
            clock.adjustOffset();
        }
    }
}
