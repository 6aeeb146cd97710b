package io.seatlog.simulator;

import static io.seatlog.simulator.LoadedCluster.ALL;
import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.core.message.Message.AcceptOk;
import io.seatlog.simulator.Network.Effect;
import io.seatlog.simulator.Network.Impairment;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every link has a finite bandwidth, which recovery shares with heartbeats and new commands. */
@Tag("slow")
class SlowLinkTest {
    private static final int COMMAND_BYTES = 4_000;

    /** The load uses half of each link. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 10})
    void commandsExecuteWithinFiveSecondsOfAnOutage(int outageSeconds) {
        int rate = 1_000;
        LoadedCluster.runScript(script -> {
            script.limitLinks(2L * rate / Regions.COUNT * COMMAND_BYTES);
            script.runLoad(ALL, rate, COMMAND_BYTES, 2 * SECOND);
            script.cutLinks(ALL, ALL, outageSeconds * SECOND);
            script.runLoad(ALL, rate, COMMAND_BYTES, outageSeconds * SECOND);
            long healedAt = script.scheduler.getTime();
            script.runLoad(ALL, rate, COMMAND_BYTES, 8 * SECOND);
            script.scheduler.advanceTime(5 * SECOND);

            assertThat(script.findSlowestAnswerMicros(healedAt)).isLessThan(5 * SECOND);
            for (long start = healedAt + 4 * SECOND; start < healedAt + 8 * SECOND; start += SECOND) {
                assertThat(script.countAcknowledged(start, start + SECOND)).isGreaterThan(rate / 2);
            }
        });
    }

    /** The backlog of retries saturates the links. What that leads to depends on the schedule, so this tries many. */
    @ParameterizedTest
    @ValueSource(ints = {12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24})
    void commandsExecuteWithinFiveSecondsOfEveryLongOutage(int outageSeconds) {
        commandsExecuteWithinFiveSecondsOfAnOutage(outageSeconds);
    }

    @ParameterizedTest
    @ValueSource(ints = {300_000, 1_250_000})
    void commandsExecuteWithinFiveSecondsOfABurstAtEightTimesTheBandwidth(int bytesPerSecond) {
        LoadedCluster.runScript(script -> {
            script.limitLinks(bytesPerSecond);
            script.stopRetries();
            script.runLoad(ALL, 8 * Regions.COUNT * bytesPerSecond / COMMAND_BYTES, COMMAND_BYTES, 2 * SECOND);
            long endMicros = script.scheduler.getTime();
            script.runLoad(ALL, 20, 20, 8 * SECOND);
            script.scheduler.advanceTime(5 * SECOND);

            assertThat(script.findSlowestAnswerMicros(endMicros)).isLessThan(5 * SECOND);
            assertThat(script.computeExecutedRatio(endMicros + 4 * SECOND, LoadedCluster.FOREVER, SECOND))
                    .isEqualTo(1);
        });
    }

    /** R0 crashes, and R1 and R2 lack its last proposals. Those are either committed, or need a recovery ballot. */
    @ParameterizedTest
    @CsvSource({"50000, true", "200000, false", "200000, true"})
    void recoveryTakesTimeInProportionToTheOpenBytes(int bytesPerSecond, boolean needsBallot) {
        int commandCount = 400;
        LoadedCluster.runScript(script -> {
            script.stopRetries();
            script.runLoad(ALL, 100, 20, SECOND);
            script.cutLinks(0b00001, 0b00110, SECOND);
            script.cluster.network.addImpairment(
                    new Impairment(Effect.DROP, ALL, ALL, AcceptOk.class, needsBallot ? 1 : 0, 0), 300 * MILLISECOND);
            script.runLoad(0b00001, 20 * commandCount, COMMAND_BYTES, 50 * MILLISECOND);
            script.scheduler.advanceTime(10 * MILLISECOND);
            script.cluster.hosts.getFirst().stopProcess();
            script.limitLinks(bytesPerSecond);
            long transferMicros = (long) commandCount * COMMAND_BYTES * SECOND / bytesPerSecond;
            script.runLoad(0b11110, 10, 20, 3 * transferMicros + 5 * SECOND);
            long endMicros = script.scheduler.getTime();
            script.runLoad(0b11110, 10, 20, 2 * SECOND);
            script.scheduler.advanceTime(2 * SECOND);

            assertThat(script.computeExecutedRatio(endMicros, LoadedCluster.FOREVER, 2 * SECOND))
                    .isEqualTo(1);
        });
    }
}
