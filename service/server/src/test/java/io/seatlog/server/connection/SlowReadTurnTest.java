package io.seatlog.server.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SlowReadTurnTest {
    @Test
    void onlySlowReadsUseUpATurn() {
        // Each thread has its own turn.
        CompletableFuture.runAsync(
                        SlowReadTurnTest::checkTurns,
                        task -> Thread.ofPlatform().start(task))
                .join();
    }

    private static void checkTurns() {
        var channel = new EmbeddedChannel();
        ReadTurn turn = ReadTurn.getCurrentTurn();
        turn.recordRead(channel.eventLoop());
        for (int count = 0; count < 10_000; count++) {
            turn.chargeStaleRead(TimeUnit.MICROSECONDS.toNanos(100));
        }
        assertThat(turn.hasTimeForStaleRead()).isTrue();
        turn.chargeStaleRead(TimeUnit.MILLISECONDS.toNanos(30));
        assertThat(turn.hasTimeForStaleRead()).isFalse();

        channel.runPendingTasks();
        turn.recordRead(channel.eventLoop());
        assertThat(turn.hasTimeForStaleRead()).isTrue();
    }
}
