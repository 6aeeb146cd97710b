package io.seatlog.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.Outcome;
import io.seatlog.command.StateMachine;
import io.seatlog.transport.Transport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoppedReplicaCallTest {
    private static final Duration CALL_TIMEOUT = Duration.ofHours(1);
    private static final Duration TEST_TIMEOUT = Duration.ofSeconds(20);

    @Test
    void closeEndsOutstandingAndLaterCalls(@TempDir Path directory) {
        var options = new ReplicaOptions(UUID.randomUUID(), 3, 0, directory);
        Replica.initializeDataDirectory(options);
        Replica replica = Replica.start(
                options, new EmptyStateMachine(), new DisconnectedTransport(), new ExecutionListener() {});
        CompletableFuture<Reply> outstandingCall = replica.execute(Request.create(new byte[0], 1), CALL_TIMEOUT);

        replica.close();

        assertThat(outstandingCall)
                .succeedsWithin(TEST_TIMEOUT)
                .extracting(Reply::outcome)
                .isIn(Outcome.NO_QUORUM, Outcome.OUTCOME_UNKNOWN);
        assertThat(replica.execute(Request.create(new byte[0], 1), CALL_TIMEOUT))
                .succeedsWithin(TEST_TIMEOUT)
                .extracting(Reply::outcome)
                .isEqualTo(Outcome.NO_QUORUM);
    }

    static final class EmptyStateMachine implements StateMachine {
        @Override
        public void execute(Command command, long timestampMicros, ByteWriter result) {}

        @Override
        public List<byte[]> captureSnapshot() {
            return List.of();
        }

        @Override
        public void restoreSnapshot(List<byte[]> parts) {}
    }

    private static final class DisconnectedTransport implements Transport {
        @Override
        public void start(Receiver receiver) {}

        @Override
        public void send(int peer, Lane lane, byte[] message) {}

        @Override
        public void close() {}
    }
}
