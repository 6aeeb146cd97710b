package io.seatlog.bench.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import io.seatlog.api.Status;
import io.seatlog.bench.workload.SeatRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LoopSendQueueTest {
    private static final int COMMAND_COUNT = 5_000;

    @Test
    @Timeout(60)
    void backlogNeitherDelaysAnswersNorWaitsBeyondOneSecond() throws InterruptedException {
        EventLoop loop = new DefaultEventLoop();
        var clockMillis = new AtomicLong();
        List<Long> answerDelays = new ArrayList<>();
        List<Status> refusals = new ArrayList<>();
        var pending = new CountDownLatch(COMMAND_COUNT);
        var queue =
                new LoopSendQueue(loop, () -> TimeUnit.MILLISECONDS.toNanos(clockMillis.get()), (_, status, _, _) -> {
                    refusals.add(status);
                    pending.countDown();
                });
        // A command takes 1 ms to send, and its answer is a task of the loop.
        var connection = new DirectConnection() {
            @Override
            public void sendCommands(List<DirectCommand> commands) {
                long sentMillis = clockMillis.incrementAndGet();
                loop.execute(() -> {
                    answerDelays.add(clockMillis.get() - sentMillis);
                    pending.countDown();
                });
            }

            @Override
            public Future<?> getConnectFuture() {
                return CompletableFuture.completedFuture(true);
            }

            @Override
            public boolean isOpen() {
                return true;
            }

            @Override
            public void closeConnection() {}
        };

        loop.execute(() -> {
            for (int tag = 0; tag < COMMAND_COUNT; tag++) {
                queue.addCommands(
                        Map.of(connection, List.of(new DirectSeatCommand(tag, new UUID(0, tag), new SeatRequest()))));
            }
        });
        pending.await();
        var _ = loop.shutdownGracefully();

        assertThat(answerDelays).hasSize(1_001).allMatch(delay -> delay < LoopSendQueue.MAX_COMMANDS_PER_TURN);
        assertThat(refusals).hasSize(COMMAND_COUNT - 1_001).containsOnly(Status.OVERLOADED);
    }
}
