package io.seatlog.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.Message.Promise;
import io.seatlog.core.model.LogPosition;
import io.seatlog.core.protocol.Output;
import io.seatlog.storage.SimulatedDisk;
import io.seatlog.storage.StorageException;
import io.seatlog.storage.WriteAheadLog;
import io.seatlog.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class LogWriterTest {
    private static final class RecordingTransport implements Transport {
        final BlockingQueue<byte[]> messages = new LinkedBlockingQueue<>();

        @Override
        public void start(Receiver receiver) {}

        @Override
        public void send(int peer, Lane lane, byte[] message) {
            messages.add(message);
        }

        @Override
        public void close() {}
    }

    private static final class RecordingMarker implements PositionMarker {
        volatile LogPosition position;

        @Override
        public LogPosition readPosition() {
            return position;
        }

        @Override
        public void writePosition(LogPosition newPosition) {
            position = newPosition;
        }
    }

    private final RecordingMarker marker = new RecordingMarker();

    /** The disk fails only once, so a retry would succeed. */
    @ParameterizedTest(name = "disk operation {0} fails")
    @ValueSource(ints = {1, 2})
    void releasesNothingAfterFailedWriteOrSync(int ordinal) throws Exception {
        var disk = new SimulatedDisk(1);
        var transport = new RecordingTransport();
        BlockingQueue<Output> durableOutputs = new LinkedBlockingQueue<>();
        var failure = new CompletableFuture<Throwable>();
        var writer = new LogWriter(
                WriteAheadLog.open(disk, 1 << 16, _ -> {}),
                marker,
                transport,
                new ReplicaFaults(),
                durableOutputs::add,
                failure::complete);
        writer.getWorker().start();
        Output first = createOutput(1, true);
        writer.addOutput(first);
        assertThat(transport.messages.take()).isNotEmpty();
        assertThat(marker.readPosition()).isEqualTo(first.marker());

        disk.scheduleFailure(ordinal);
        writer.addOutput(createOutput(2, true));
        // It has no record, but may depend on the previous one.
        writer.addOutput(createOutput(2, false));

        assertThat(failure.get()).isInstanceOf(StorageException.class).hasMessageContaining("simulated I/O error");
        writer.getWorker().awaitStop();
        assertThat(transport.messages).isEmpty();
        assertThat(marker.readPosition()).isEqualTo(first.marker());
        assertThat(durableOutputs).containsExactly(first);
    }

    @Test
    void releasesOnCallingThreadOnlyWithoutEarlierRecords() {
        List<Output> durableOutputs = new ArrayList<>();
        var writer = new LogWriter(
                WriteAheadLog.open(new SimulatedDisk(1), 1 << 16, _ -> {}),
                marker,
                new RecordingTransport(),
                new ReplicaFaults(),
                durableOutputs::add,
                _ -> {});
        Output first = createOutput(1, false);

        writer.addOutput(first);
        writer.addOutput(createOutput(2, true));
        writer.addOutput(createOutput(2, false));

        assertThat(durableOutputs).containsExactly(first);
    }

    private static Output createOutput(long position, boolean hasRecord) {
        var envelope = new Envelope(0, position, List.of(new Promise(0, 5, position)));
        return new Output(
                hasRecord ? List.of(new Output.LogRecord(envelope, position)) : List.of(),
                hasRecord ? new LogPosition(0, position) : null,
                List.of(new Output.Transmission(1, false, envelope)),
                List.of(),
                List.of(),
                0);
    }
}
