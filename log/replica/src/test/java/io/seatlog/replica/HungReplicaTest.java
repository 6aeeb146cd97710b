package io.seatlog.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.LogStatus;
import io.seatlog.command.StateMachine;
import io.seatlog.transport.Transport;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(30)
@Tag("slow")
class HungReplicaTest {
    private final CompletableFuture<Boolean> isBlocked = new CompletableFuture<>();
    private final CompletableFuture<Boolean> isReleased = new CompletableFuture<>();

    @ParameterizedTest
    @ValueSource(strings = {"seatlog-protocol", "seatlog-executor"})
    void isNotReadyWhileAStageIsBlocked(String threadName, @TempDir Path directory) throws Exception {
        var options = new ReplicaOptions(UUID.randomUUID(), 1, 0, directory);
        Replica.initializeDataDirectory(options);
        try (Replica replica = Replica.start(
                options, createStateMachine(threadName), createUnusedTransport(), new ExecutionListener() {})) {
            waitUntilReadiness(replica, true);
            try {
                while (!isBlocked.isDone()) {
                    replica.submit(Request.create(new byte[0], 1).encodeBatch(), _ -> blockThread(threadName));
                    Thread.sleep(100);
                }
                waitUntilReadiness(replica, false);
                Thread.sleep(100);
                assertThat(replica.getStatus().state()).isNotEqualTo(LogStatus.State.SERVING);
            } finally {
                isReleased.complete(true);
            }
            waitUntilReadiness(replica, true);
        }
    }

    private void blockThread(String threadName) {
        if (Thread.currentThread().getName().equals(threadName)) {
            isBlocked.complete(true);
            isReleased.join();
        }
    }

    private static void waitUntilReadiness(Replica replica, boolean expected) throws InterruptedException {
        while ((replica.getStatus().state() == LogStatus.State.SERVING) != expected) {
            Thread.sleep(10);
        }
    }

    private StateMachine createStateMachine(String threadName) {
        return new StateMachine() {
            @Override
            public void execute(Command command, long timestampMicros, ByteWriter result) {
                blockThread(threadName);
            }

            @Override
            public List<byte[]> captureSnapshot() {
                return List.of();
            }

            @Override
            public void restoreSnapshot(List<byte[]> parts) {}
        };
    }

    static Transport createUnusedTransport() {
        return new Transport() {
            @Override
            public void start(Receiver receiver) {}

            @Override
            public void send(int peer, Lane lane, byte[] message) {}

            @Override
            public void close() {}
        };
    }
}
