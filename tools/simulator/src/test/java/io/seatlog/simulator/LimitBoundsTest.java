package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LimitBoundsTest {
    private final Scheduler scheduler = new Scheduler();
    private final LimitBounds bounds = new LimitBounds(
            new Context(LatencySimulation.SCENARIO, new SeededRandom(1), scheduler, new Trace(scheduler, null)));

    @BeforeEach
    void delayOneDisk() {
        bounds.onSyncDelay(0, SECOND);
        IntStream.range(0, 5).forEach(replica -> bounds.onPeersHeard(replica, 0b11111));
        bounds.raiseBounds(0);
    }

    @Test
    void slowDiskExtendsOnlyItsOwnLimit() {
        assertThat(listBoundSeconds()).containsExactly(7L, 3L, 3L, 3L, 3L);
    }

    @Test
    void slowDiskExtendsLimitOfReplicaWhoseQuorumNeedsIt() {
        bounds.onPeersHeard(1, 0b00101);
        bounds.raiseBounds(0);

        assertThat(listBoundSeconds()).containsExactly(7L, 7L, 3L, 3L, 3L);
    }

    @Test
    void rejoiningReplicaInheritsHighestLimit() {
        bounds.onRejoining(4);

        assertThat(listBoundSeconds()).containsExactly(7L, 3L, 3L, 3L, 7L);
    }

    private List<Long> listBoundSeconds() {
        return IntStream.range(0, 5)
                .mapToObj(replica -> bounds.getMaxLimitMicros(replica) / SECOND)
                .toList();
    }
}
