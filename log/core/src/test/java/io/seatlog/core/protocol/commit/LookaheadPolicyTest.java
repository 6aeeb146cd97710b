package io.seatlog.core.protocol.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Lookahead;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.testing.Request;
import io.seatlog.core.testing.Settings;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LookaheadPolicyTest {
    private final ClusterClock clock = new ClusterClock(new Settings().createConfig(0));
    private final LookaheadPolicy policy = new LookaheadPolicy(Lookahead.AUTO, clock);
    private int requestCount;

    @BeforeEach
    void startUncontendedTraffic() {
        advanceMillis(1_000);
        runUncontendedTraffic(1_000);
    }

    @Test
    void isOnWhileIdleAndForOneSecondAfterwards() {
        assertThat(policy.isOn()).isFalse();
        advanceMillis(900);
        assertThat(policy.isOn()).isTrue();
        assertThat(policy.isIdle()).isTrue();

        runUncontendedTraffic(900);
        assertThat(policy.isOn()).isTrue();
        assertThat(policy.isIdle()).isFalse();
        runUncontendedTraffic(100);
        assertThat(policy.isOn()).isFalse();
    }

    @Test
    void ignoresTrafficWithFixedSetting() {
        var off = new LookaheadPolicy(Lookahead.OFF, clock);
        off.onProposal(createProposal(0, 1_000, 7));
        off.onExecutionLag(2_000_000);

        assertThat(off.isOn()).isFalse();
        assertThat(new LookaheadPolicy(Lookahead.ON, clock).isOn()).isTrue();
    }

    @Test
    void staysOnForFiveSecondsAfterHighRate() {
        policy.onProposal(createProposal(0, 999, 7));
        assertThat(policy.isOn()).isFalse();
        advanceMillis(49);
        policy.onProposal(createProposal(1, 1, 8));

        runUncontendedTraffic(4_900);
        advanceMillis(99);
        assertThat(policy.isOn()).isTrue();
        advanceMillis(1);
        assertThat(policy.isOn()).isFalse();
    }

    @ParameterizedTest(name = "{0} coordinators on one key, {1} ms apart: {2}")
    @CsvSource({"2, 100, true", "2, 151, false", "1, 100, false"})
    void turnsOnForConcurrentConflictsBetweenCoordinators(int coordinatorCount, long gapMillis, boolean isOnExpected) {
        for (int index = 0; index < 5; index++) {
            assertThat(policy.isOn()).isFalse();
            policy.onProposal(createProposal(index % coordinatorCount, 1, 7));
            advanceMillis(gapMillis);
        }
        assertThat(policy.isOn()).isEqualTo(isOnExpected);
    }

    @Test
    void staysOffBelowOneConflictInHundredProposals() {
        for (int index = 0; index < 900; index++) {
            policy.onProposal(createProposal(index % 2, 1, index % 150 == 149 ? index - 1 : index));
            advanceMillis(1);
        }
        assertThat(policy.isOn()).isFalse();
    }

    @Test
    void staysOnWithoutInterruptionWhileConflictsContinue() {
        for (int index = 0; index < 300; index++) {
            policy.onProposal(createProposal(index % 2, 1, 7));
            advanceMillis(50);
            assertThat(policy.isOn()).isEqualTo(index >= 4);
        }
    }

    @Test
    void turnsOnWhenExecutionLagsOverOneSecond() {
        policy.onExecutionLag(1_000_000);
        assertThat(policy.isOn()).isFalse();
        policy.onExecutionLag(1_000_001);
        assertThat(policy.isOn()).isTrue();
    }

    private void runUncontendedTraffic(long millis) {
        for (long elapsed = 0; elapsed < millis; elapsed += 100) {
            policy.onProposal(createProposal(0, 1, 1_000_000L + requestCount));
            advanceMillis(100);
        }
    }

    private void advanceMillis(long millis) {
        long now = clock.getMonotonicMicros() + millis * 1_000;
        clock.setTime(now, now);
    }

    private Proposal createProposal(int coordinator, int commandCount, long key) {
        List<Request> requests = Stream.generate(() -> new Request("x" + requestCount++, 0, 0, key))
                .limit(commandCount)
                .toList();
        return new Proposal(
                new InstanceId(coordinator, clock.getClusterMicros()),
                0,
                TimestampVector.createZero(5),
                Request.createBatch(requests));
    }
}
