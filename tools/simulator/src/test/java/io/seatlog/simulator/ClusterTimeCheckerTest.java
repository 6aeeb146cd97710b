package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.Message.Announcement;
import io.seatlog.core.message.Message.BacklogReport;
import io.seatlog.core.message.Message.ClockReport;
import io.seatlog.core.message.Message.ClockSample;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.message.Message.LoadReport;
import io.seatlog.core.message.Message.TableReport;
import io.seatlog.core.model.DiskState;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.StoredTime;
import io.seatlog.core.model.TimestampVector;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterTimeCheckerTest {
    private static final long ERROR = 100 * SECOND;
    private static final long AMBIGUOUS_LAG = 1760 * MILLISECOND;
    private static final int ALL = 0b11111;

    private final Scheduler scheduler = new Scheduler();
    private final Scenario scenario = LongStream.iterate(1, seed -> seed + 1)
            .mapToObj(seed -> Scenario.drawScenario(new SeededRandom(seed), false))
            .filter(candidate -> candidate.getReplicaCount() == 5
                    && candidate.faultKinds().contains(FaultKind.LATE_DELIVERY)
                    && candidate.maxLatencyMicros() == 20 * MILLISECOND)
            .findFirst()
            .orElseThrow();
    private final ClusterTimeChecker checker =
            new ClusterTimeChecker(new Context(scenario, new SeededRandom(1), scheduler, new Trace(scheduler, null)));

    private StoredTime storedTime = StoredTime.UNKNOWN;

    private long limitLeadMicros = 3 * SECOND;

    @BeforeEach
    void startReplicas() {
        IntStream.range(0, 5).forEach(checker::onStarted);
    }

    @ParameterizedTest
    @ValueSource(longs = {ERROR, -ERROR})
    void keepsBoundsAfterStartUnderWrongMajority(long error) {
        IntStream.range(0, 5).forEach(replica -> checker.onWallOffset(replica, error));
        reportFromAll(error, false);
        reportFromAll(error, true);
        IntStream.range(0, 5).forEach(replica -> checker.onWallOffset(replica, 0));
        scheduler.advanceTime(2 * SECOND);

        reportFromAll(error, true);
        assertThatThrownBy(() -> reportFromAll(2 * error, true)).isInstanceOf(Violation.class);
    }

    @Test
    void rejectsTimeOfOneJumpedReplicaAtStart() {
        checker.onMonotonicJump(0, ERROR);
        reportFromAll(0, false);
        assertThatThrownBy(() -> reportFromAll(ERROR, true)).isInstanceOf(Violation.class);
    }

    @Test
    void excusesLagOnlyUntilSuspendedReplicaHasCaughtUp() {
        long behindMicros = Trace.EPOCH_MICROS - ERROR;
        assertThat(checker.getClientMicros(behindMicros, ALL)).isEqualTo(Trace.EPOCH_MICROS);
        checker.onSuspension(0, ERROR);
        assertThat(checker.getClientMicros(behindMicros, ALL)).isEqualTo(behindMicros);

        scheduler.advanceTime(ERROR);
        reportFromAll(0, true);
        assertThat(checker.getClientMicros(behindMicros, ALL)).isEqualTo(Trace.EPOCH_MICROS + ERROR);
        assertThatThrownBy(() -> reportFromAll(-ERROR, true)).isInstanceOf(Violation.class);
    }

    @ParameterizedTest
    @ValueSource(longs = {ERROR, -ERROR})
    void narrowsBoundsOnceErrorIsGone(long error) {
        IntStream.range(0, 5).forEach(replica -> checker.onWallOffset(replica, error));
        reportFromAll(error, false);
        IntStream.range(0, 5).forEach(replica -> checker.onWallOffset(replica, 0));
        checker.onStopped(4);
        for (int second = 0; second < 6; second++) {
            IntStream.range(0, 4).forEach(replica -> reportTime(replica, 0, true));
            scheduler.advanceTime(SECOND);
        }

        long trueMicros = Trace.EPOCH_MICROS + scheduler.getTime();
        assertThat(checker.getClientMicros(trueMicros + error, ALL)).isEqualTo(trueMicros);
        assertThatThrownBy(() -> reportTime(0, error / 2, true)).isInstanceOf(Violation.class);
    }

    @Test
    void allowsLongerHoldOnlyByErrorOfClock() {
        assertThatThrownBy(() -> checker.checkHoldExtension(0, ERROR)).isInstanceOf(Violation.class);

        checker.onWallOffset(1, ERROR);
        checker.checkHoldExtension(0, ERROR);
        assertThatThrownBy(() -> checker.checkHoldExtension(0, 2 * ERROR)).isInstanceOf(Violation.class);
    }

    @Test
    void excusesJumpOnlyOnItsReplicaAndNeverInExecution() {
        checker.onMonotonicJump(0, ERROR);
        reportTime(0, 1500 * MILLISECOND, true);

        assertThatThrownBy(() -> reportTime(1, 1500 * MILLISECOND, true)).isInstanceOf(Violation.class);
        assertThatThrownBy(() -> checker.checkExecution(0, Trace.EPOCH_MICROS + 1500 * MILLISECOND))
                .isInstanceOf(Violation.class);
    }

    @Test
    void rejectsResumedReplicaThatStepsBack() {
        checker.onSuspension(0, ERROR);
        scheduler.advanceTime(ERROR);
        reportTime(0, 0, true);

        assertThatThrownBy(() -> reportTime(0, -ERROR, true)).hasMessageContaining("has fallen behind");
    }

    @Test
    void rejectsRunningReplicaThatFollowsSuspendedOne() {
        reportFromAll(0, true);
        checker.onSuspension(0, ERROR);
        reportTime(0, -ERROR, true);

        assertThatThrownBy(() -> reportTime(1, -ERROR, true)).isInstanceOf(Violation.class);
    }

    @Test
    void clientFollowsProvisionalTimeOnlyWithoutMajorityOfCorrectClocks() {
        checker.onWallOffset(0, -ERROR);
        reportFromAll(-ERROR, false);

        long behindMicros = Trace.EPOCH_MICROS - ERROR;
        assertThat(checker.getClientMicros(behindMicros, 0b00111)).isEqualTo(behindMicros);
        assertThat(checker.getClientMicros(behindMicros, 0b01111)).isEqualTo(Trace.EPOCH_MICROS);
    }

    @Test
    void clientFollowsProvisionalTimeOnlyAsFarAsTheSlowClock() {
        checker.onWallOffset(0, -ERROR);
        reportFromAll(-ERROR, false);

        assertThat(checker.getClientMicros(Trace.EPOCH_MICROS - 2 * ERROR, 0b00111))
                .isGreaterThan(Trace.EPOCH_MICROS - ERROR - 2 * SECOND);
    }

    @Test
    void clientIgnoresSlowClockThatTheStoredTimeRefutes() {
        checker.onWallOffset(0, -ERROR);
        storedTime = new StoredTime(Trace.EPOCH_MICROS, Trace.EPOCH_MICROS);
        reportFromAll(-ERROR, false);

        assertThat(checker.getClientMicros(Trace.EPOCH_MICROS - ERROR, 0b00111)).isEqualTo(Trace.EPOCH_MICROS);
    }

    @Test
    void clientIgnoresLagWithinTheAllowedLeadOfRequestIds() {
        checker.onWallOffset(0, -5 * SECOND);
        reportFromAll(-5 * SECOND, false);

        assertThat(checker.getClientMicros(Trace.EPOCH_MICROS - 5 * SECOND, 0b00111))
                .isEqualTo(Trace.EPOCH_MICROS);
    }

    @ParameterizedTest(name = "slow by {0} ms, heard mask {1}, behind by {2} ms")
    @CsvSource({
        "3600, 6, 1760, true",
        "3600, 14, 1760, false",
        "0, 6, 1760, false",
        "300, 6, 1760, false",
        "3600, 6, 3600, false"
    })
    void excusesLagAtStartOnlyBesideSlowClockInBareMajority(
            long slowMillis, int heardMask, long lagMillis, boolean isExcused) {
        checker.onWallOffset(0, -slowMillis * MILLISECOND);
        reportTime(0, -slowMillis * MILLISECOND, false);

        if (isExcused) {
            reportLag(0, heardMask, lagMillis * MILLISECOND);
        } else {
            assertLagRejected(0, heardMask, lagMillis * MILLISECOND);
        }
    }

    @Test
    void excusesLagOfAmbiguousStartOnlyOnReplicasWithoutMajorityOfCorrectClocks() {
        startAmbiguously();

        reportLag(1, 0b00101, AMBIGUOUS_LAG);
        assertLagRejected(2, 0b11011, AMBIGUOUS_LAG);
    }

    @Test
    void excusesLagOfAmbiguousStartUntilMajorityOfCorrectClocksIsSampled() {
        startAmbiguously();
        reportLagFor(10 * SECOND, 0, 0b00110);
        reportLagFor(1500 * MILLISECOND, 0, 0b01110);

        assertThatThrownBy(() -> reportLagFor(SECOND, 0, 0b01110)).hasMessageContaining("cluster time is behind");
    }

    @Test
    void excusesNoLagOnceAmbiguousStartHasCaughtUp() {
        startAmbiguously();
        scheduler.advanceTime(2 * SECOND);
        reportLag(0, 0b00110, 0);

        assertLagRejected(1, 0b00101, AMBIGUOUS_LAG);
        assertLagRejected(0, 0b00110, AMBIGUOUS_LAG);
    }

    @ParameterizedTest(name = "after {0} ms")
    @CsvSource({"100, true", "2000, false"})
    void refutesSlowClockOnlyOnceItsEarlierSamplesHaveExpired(long delayMillis, boolean isExcused) {
        storedTime = new StoredTime(Trace.EPOCH_MICROS, Trace.EPOCH_MICROS);
        checker.onWallOffset(1, -2 * AMBIGUOUS_LAG);
        checker.onWallOffset(1, -ERROR);
        reportTime(1, -ERROR, false);
        reportTime(0, 0, false);
        scheduler.advanceTime(delayMillis * MILLISECOND);

        if (isExcused) {
            reportLag(0, 0b00110, AMBIGUOUS_LAG);
        } else {
            assertLagRejected(0, 0b00110, AMBIGUOUS_LAG);
        }
    }

    @Test
    void countsOnlyEchoOfCurrentProcessAsClockSample() {
        long startedAt = Trace.EPOCH_MICROS;
        var meter = new RoundTripMeter(5, startedAt);
        for (int peer = 1; peer <= 2; peer++) {
            var sample = new ClockSample(0, 0, 0, true, storedTime, 0, 1, startedAt + (peer == 1 ? 1 : -1), 0);
            meter.onEnvelope(peer, new Envelope(1, 1, List.of(new ClockReport(sample, false))));
        }

        assertThat(meter.findEchoingMask(startedAt + SECOND)).isEqualTo(0b00010);
        assertThat(meter.findEchoingMask(startedAt + 2 * SECOND)).isZero();
    }

    @Test
    void rejectsLeadBeforeAnySampleIsDelayed() {
        limitLeadMicros = 0;
        assertThatThrownBy(() -> reportTime(0, SECOND, true)).hasMessageContaining("cluster time is ahead");
    }

    @Test
    void excusesLeadFromDelayedSampleOnlyUntilItIsGone() {
        limitLeadMicros = 0;
        checker.onRoundTrip(SECOND);
        for (int second = 0; second < 12; second++) {
            reportFromAll(second < 6 ? SECOND : 0, true);
            scheduler.advanceTime(SECOND);
        }

        assertThatThrownBy(() -> reportTime(0, SECOND, true)).hasMessageContaining("cluster time is ahead");
        assertThatThrownBy(() -> checker.checkExecution(0, Trace.EPOCH_MICROS + scheduler.getTime() + SECOND))
                .hasMessageContaining("executed timestamp is ahead");
    }

    @Test
    void rejectsLimitThatOnlyTheSlowDiskOfAnotherReplicaWouldExcuse() {
        checker.onSyncDelay(0, 0);
        checker.onSyncDelay(0, SECOND);
        limitLeadMicros = 7 * SECOND;
        reportTime(0, 0, true);

        assertThatThrownBy(() -> reportTime(1, 0, true)).hasMessageContaining("R1's limit is ahead");
    }

    private void startAmbiguously() {
        checker.onWallOffset(0, -2 * AMBIGUOUS_LAG);
        reportTime(0, -2 * AMBIGUOUS_LAG, false);
        reportLag(0, 0b00110, AMBIGUOUS_LAG);
    }

    private void reportLagFor(long durationMicros, int replica, int sampledMask) {
        for (long elapsedMicros = 0; elapsedMicros < durationMicros; elapsedMicros += 100 * MILLISECOND) {
            scheduler.advanceTime(100 * MILLISECOND);
            reportLag(replica, sampledMask, AMBIGUOUS_LAG);
        }
    }

    private void assertLagRejected(int replica, int sampledMask, long lagMicros) {
        assertThatThrownBy(() -> reportLag(replica, sampledMask, lagMicros))
                .hasMessageContaining("R%d's cluster time is behind", replica);
    }

    private void reportLag(int replica, int sampledMask, long lagMicros) {
        long micros = Trace.EPOCH_MICROS + scheduler.getTime() - lagMicros;
        checker.updateAmbiguousLag(
                replica, sampledMask, new ClockSample(micros, 0, micros, true, storedTime, 0, 1, 0, 0));
        reportTime(replica, -lagMicros, true);
    }

    private void reportFromAll(long errorMicros, boolean isEstablished) {
        IntStream.range(0, 5).forEach(replica -> reportTime(replica, errorMicros, isEstablished));
    }

    private void reportTime(int replica, long errorMicros, boolean isEstablished) {
        long micros = Trace.EPOCH_MICROS + scheduler.getTime() + errorMicros;
        var zero = TimestampVector.createZero(5);
        var heartbeat = new Heartbeat(
                new ClockSample(micros, 0, micros, isEstablished, storedTime, 0, 1, 0, 0),
                isEstablished ? new Announcement(new Interval(0, micros), 0, 0) : null,
                true,
                0,
                LoadReport.IDLE,
                new TableReport(0, 1, false),
                BacklogReport.NONE,
                0,
                zero,
                zero,
                isEstablished ? micros + limitLeadMicros : 0,
                0,
                zero,
                DiskState.CURRENT,
                false);
        checker.checkHeartbeat(replica, heartbeat);
    }
}
