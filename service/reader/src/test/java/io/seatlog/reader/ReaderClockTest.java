package io.seatlog.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.StatusException;
import io.seatlog.command.LogStatus;
import org.junit.jupiter.api.Test;

class ReaderClockTest {
    private long wallMillis;
    private long nanos;
    private final ReaderClock clock = new ReaderClock(5_000, () -> wallMillis, () -> nanos);

    private void publishState(long rankMicros) {
        clock.getCompleteTimes().addSample(rankMicros, rankMicros);
        clock.publishState(rankMicros);
    }

    @Test
    void stateHasTheCompleteTimeOfItsRank() throws StatusException {
        clock.getCompleteTimes().addSample(100_000_000, 99_950_500);
        clock.publishState(100_000_000);

        assertThat(clock.readStateMillis()).isEqualTo(99_949);
    }

    @Test
    void stateIsRefusedBeforeItIsPublishedAndAfterItIsWithdrawn() throws StatusException {
        assertThatThrownBy(clock::readStateMillis).hasMessageContaining("loading");
        publishState(100_000_999);
        assertThat(clock.readStateMillis()).isEqualTo(100_000);
        clock.withdrawState();
        assertThatThrownBy(clock::readStateMillis).hasMessageContaining("loading");
        assertThat(clock.getStatus().state()).isEqualTo(LogStatus.State.STARTING);
    }

    @Test
    void blockThatWaitedDuringAPauseKeepsItsAgeWithASlowWallClock() {
        clock.resetClusterTime(100_000_000);
        nanos += 60_000_000_000L;
        clock.addClusterTime(100_010_000);
        publishState(100_010_000);
        assertThat(clock.readCurrentMillis()).isBetween(159_900L, 160_000L);
        assertThat(clock.getStatus().state()).isEqualTo(LogStatus.State.CATCHING_UP);
    }

    @Test
    void wallClockRevealsASuspensionThatStopsTheMonotonicClock() {
        clock.resetClusterTime(100_000_000);
        publishState(100_000_000);
        assertThat(clock.getStatus().state()).isEqualTo(LogStatus.State.SERVING);
        wallMillis = 160_000;
        assertThat(clock.getStatus().state()).isEqualTo(LogStatus.State.CATCHING_UP);
    }

    @Test
    void currentStateProvesNoEpochWithoutARecentConfirmation() {
        clock.resetClusterTime(100_000_000);
        publishState(100_000_000);
        long queryMillis = clock.readCurrentMillis();
        clock.confirmEpoch(queryMillis);
        assertThat(clock.hasLatestEpoch()).isTrue();

        // After a pause, the feed catches up first, and the answer to a query from before the pause arrives.
        nanos += 5_000_000_000L;
        publishState(105_000_000);
        clock.confirmEpoch(queryMillis);
        assertThat(clock.getStatus().state()).isEqualTo(LogStatus.State.SERVING);
        assertThat(clock.hasLatestEpoch()).isFalse();

        clock.confirmEpoch(clock.readCurrentMillis());
        clock.confirmEpoch(queryMillis);
        assertThat(clock.hasLatestEpoch()).isTrue();
    }

    @Test
    void fastWallClockMovesNoRequestId() {
        clock.resetClusterTime(100_000_000);
        wallMillis = 120_000;

        assertThat(clock.readVoterMillis()).isEqualTo(100_000);
    }

    @Test
    void fastMonotonicClockAccumulatesNoError() {
        for (long second = 1; second <= 100_000; second++) {
            nanos += 1_000_500_000;
            clock.addClusterTime(second * 1_000_000);
        }
        assertThat(clock.readCurrentMillis()).isEqualTo(100_000_000);
    }
}
