package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.core.model.StageDelay;
import io.seatlog.core.testing.Settings;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The executor of R2 works through a backlog of seconds. That delays none of its votes, but its instance store has no room. */
class LaggingQuorumTest extends Scenario {
    private static final int RETRY_COUNT = 500;

    @BeforeEach
    void startLaggard() {
        startCluster(new Settings().setAdmissionHeadroom(RETRY_COUNT));
        var delay = new StageDelay(4 * SECOND, 4 * SECOND).weightAsExecutor().countExecutorDelay(4 * SECOND);
        getReplica(R2).runStep(core -> core.setDelays(delay, _ -> 0));
    }

    @Test
    void retriesExecuteBesideALaggard() {
        assertRetriesExecute();
    }

    @Test
    void retriesExecuteIfTheOnlyQuorumNeedsTheLaggard() {
        partitionReplicas(R3, R4);

        assertRetriesExecute();
    }

    @Test
    void newCommandsAreRefusedIfTheOnlyQuorumNeedsTheLaggard() {
        partitionReplicas(R3, R4);
        runFor(2 * SECOND);

        assertThat(countAcknowledged(/* isRetry= */ false)).isLessThan(RETRY_COUNT / 10);
    }

    /** Only a stream can mark a retry, so that of an HTTP client is just an old request. */
    @Test
    void unmarkedRetryExecutesIfTheOnlyQuorumNeedsTheLaggard() {
        var request = createRequest("x", KEY);
        partitionReplicas(R3, R4);
        runFor(2 * SECOND);
        Attempt retry = submitRequest(R0, request);
        runFor(2 * SECOND);

        assertThat(retry.isAcknowledged()).as("the outcome %s", retry.outcome).isTrue();
    }

    private void assertRetriesExecute() {
        runFor(2 * SECOND);

        assertThat(countAcknowledged(/* isRetry= */ true)).isEqualTo(RETRY_COUNT);
    }

    private long countAcknowledged(boolean isRetry) {
        List<Attempt> attempts = IntStream.range(0, RETRY_COUNT)
                .mapToObj(index -> cluster.submitRequests(R0, List.of(createRequest("x" + index, KEY)), isRetry)
                        .getFirst())
                .toList();
        runFor(2 * SECOND);
        return attempts.stream().filter(Attempt::isAcknowledged).count();
    }
}
