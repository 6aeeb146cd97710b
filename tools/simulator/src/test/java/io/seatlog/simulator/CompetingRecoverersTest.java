package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;

import io.seatlog.core.message.Message;
import io.seatlog.core.model.Lookahead;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The replicas outside a bare quorum keep sending, but receive nothing for half of the time. Round trips take 240 ms. */
@Tag("slow")
class CompetingRecoverersTest {
    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, 60);
    }

    /** Some schedules fail if those replicas start ballots. See journal/faulty-recoverers-preempt-ballots.md. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void bareQuorumOfSevenExecutesWithinFiveSecondsOfARestart(long seed) {
        var random = new SeededRandom(seed);
        var script = new ScriptedCluster(7, Lookahead.AUTO, PlantedBug.NONE, 125 * MILLISECOND, /* isRelaying= */ true);
        script.cluster.network.setLatencies((_, _) -> 120 * MILLISECOND);
        script.scheduler.advanceTime(SECOND);
        for (int replica = 4; replica < 7; replica++) {
            repeatInboundCuts(script, replica, random);
        }
        script.getHost(0).stopProcess();
        script.scheduler.advanceTime(4 * SECOND);
        script.getHost(0).startProcess();
        script.scheduler.runUntil(() -> (script.cluster.getUpMask() & 1) != 0, 10 * SECOND);

        script.assertProgress(0b1111);
    }

    private static void repeatInboundCuts(ScriptedCluster script, int replica, SeededRandom random) {
        long cutMicros = random.drawUniform(500 * MILLISECOND, SECOND);
        script.dropMessages(~0, 1 << replica, Message.class, cutMicros);
        script.scheduler.schedule(
                cutMicros + random.drawUniform(250 * MILLISECOND, SECOND),
                () -> repeatInboundCuts(script, replica, random));
    }
}
