package io.seatlog.server.feed;

import static io.seatlog.server.feed.FeedFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.seatlog.command.Batch;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.CommandLog;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Outcome;
import io.seatlog.seats.SeatOperation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(30)
class FeedGateTest {
    @Test
    void refusesNewCommandsWhileThoseAboveAStalledWatermarkFillTheirMemory(@TempDir Path directory) throws Exception {
        List<String> calls = new ArrayList<>();
        CommandLog log = Reflection.newProxy(CommandLog.class, (_, method, _) -> {
            calls.add(method.getName());
            return new LogStatus(LogStatus.State.SERVING, List.of(), Map.of());
        });
        try (var replica = new FeedFixture(directory, 0)) {
            var gate = new FeedGate(log, replica.feed);
            var builder = new BatchBuilder();
            for (int count = 0; count < 60_000; count++) {
                replica.addCommand(
                        builder,
                        SeatOperation.RELEASE,
                        1,
                        LongStream.range(0, 64).toArray());
            }
            replica.executeBatch(SECOND, builder.build(), null);
            waitForState(gate, LogStatus.State.OVERLOADED);

            Batch batch = replica.addCommand(new BatchBuilder(), SeatOperation.HOLD, 1, 1)
                    .build();
            List<Outcome> outcomes = new ArrayList<>();
            gate.submit(batch, results -> outcomes.add(results.getOutcome(0)));
            gate.submitRetries(batch, _ -> {});
            assertThat(outcomes).containsExactly(Outcome.OVERLOADED);
            assertThat(calls).contains("submitRetries").doesNotContain("submit");

            replica.advanceWatermark(SECOND);
            waitForState(gate, LogStatus.State.SERVING);
            gate.submit(batch, _ -> {});
            assertThat(calls).contains("submit");
        }
    }

    @Test
    void refusesRetriesBeforeUnwrittenChangesStopTheExecution(@TempDir Path directory) throws Exception {
        CommandLog log = Reflection.newProxy(CommandLog.class, (_, _, _) -> null);
        try (var replica = new FeedFixture(Files.createFile(directory.resolve("file")), 0)) {
            var gate = new FeedGate(log, replica.feed);
            Batch retry = replica.addCommand(new BatchBuilder(), SeatOperation.HOLD, 1, 1)
                    .build();
            List<Outcome> outcomes = new ArrayList<>();
            for (long micros = SECOND; outcomes.isEmpty(); micros += SECOND) {
                var builder = new BatchBuilder();
                for (int count = 0; count < 5_000; count++) {
                    replica.addCommand(
                            builder,
                            SeatOperation.RELEASE,
                            1,
                            LongStream.range(0, 64).toArray());
                }
                replica.executeBatch(micros, builder.build(), null);
                replica.advanceWatermark(micros);
                gate.submitRetries(retry, results -> outcomes.add(results.getOutcome(0)));
            }
            assertThat(outcomes).containsExactly(Outcome.OVERLOADED);
            assertThat(replica.feed.getRecentFloorMicros()).isZero();
        }
    }

    private static void waitForState(FeedGate gate, LogStatus.State state) throws InterruptedException {
        while (gate.getStatus().state() != state) {
            Thread.sleep(5);
        }
    }
}
