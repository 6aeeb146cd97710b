package io.seatlog.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;

import io.seatlog.core.message.Message;
import io.seatlog.core.model.Lookahead;
import io.seatlog.simulator.Violation.Property;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The replicas outside a bare quorum keep sending, but receive nothing for half of the time. Round trips take 240 ms. */
@Tag("slow")
class CompetingRecoverersTest {
    private static final int SCHEDULE_COUNT = 60;

    /** Only some of the schedules miss the bound. One miss is enough to fail. */
    @Test
    @ExpectedToFail(value = "journal/faulty-recoverers-preempt-ballots.md", withExceptions = Violation.class)
    void bareQuorumOfSevenExecutesWithinFiveSecondsOfARestart() {
        for (long seed = 1; seed <= SCHEDULE_COUNT; seed++) {
            try {
                runSchedule(new SeededRandom(seed));
            } catch (Violation violation) {
                checkState(violation.getProperty() == Property.PROGRESS, "seed %s: %s", seed, violation);
                throw violation;
            }
        }
    }

    private static void runSchedule(SeededRandom random) {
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
