package io.seatlog.replica.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import io.seatlog.applier.Helpers;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.Message.Promise;
import io.seatlog.core.model.LogPosition;
import io.seatlog.core.protocol.runtime.Output;
import io.seatlog.replica.PositionMarker;
import io.seatlog.replica.ReplicaStorage;
import io.seatlog.storage.SimulatedDisk;
import io.seatlog.storage.StorageException;
import io.seatlog.storage.WriteAheadLog;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogStageTest implements Environment, PositionMarker {
    private final SimulatedDisk disk = new SimulatedDisk(1);
    private final List<Object> releasedEffects = new ArrayList<>();
    private Runnable runStep;
    private long monotonicMicros = 1;
    private final AtomicLong backlogBytes = new AtomicLong();
    private final LogStage stage = new LogStage(
            this,
            new ReplicaStorage(null, WriteAheadLog.open(disk, 1 << 16, _ -> {}), null, null, this),
            new SnapshotPacer(Ticker.systemTicker()),
            backlogBytes,
            releasedEffects::add);

    /** The disk fails only once, so a retry would succeed. */
    @ParameterizedTest(name = "disk operation {0} fails")
    @ValueSource(ints = {1, 2})
    void releasesNothingAfterFailedWriteOrSync(int ordinal) {
        Output first = createOutput(1, true);
        stage.addOutput(first);
        runStep.run();

        disk.scheduleFailure(ordinal);
        stage.addOutput(createOutput(2, true));
        // It has no record, but may depend on the previous one.
        stage.addOutput(createOutput(2, false));

        assertThatThrownBy(runStep::run)
                .isInstanceOf(StorageException.class)
                .hasMessageContaining("simulated I/O error");
        stage.addOutput(createOutput(2, false));
        assertThat(releasedEffects)
                .containsExactly(first.marker(), first, first.transmissions().getFirst());
    }

    @Test
    void releasesInCallingStageOnlyWithoutEarlierRecords() {
        Output first = createOutput(1, false);

        stage.addOutput(first);
        stage.addOutput(createOutput(2, true));
        stage.addOutput(createOutput(2, false));

        assertThat(releasedEffects).containsExactly(first, first.transmissions().getFirst());
    }

    @Test
    void queuesNoFurtherMessagesBehindHungSync() {
        stage.addOutput(createOutput(1, true));
        long queuedBytes = backlogBytes.get();
        monotonicMicros += 60_000_000;

        stage.addOutput(createOutput(1, false));
        assertThat(backlogBytes).hasValue(queuedBytes);

        stage.addOutput(createOutput(2, true));
        runStep.run();
        assertThat(releasedEffects).contains(new LogPosition(0, 1), new LogPosition(0, 2));
        assertThat(backlogBytes).hasValue(0);
    }

    @Override
    public <T> StageQueue<T> scheduleStage(Stage<T> scheduled) {
        List<T> items = new ArrayList<>();
        runStep = () -> {
            scheduled.beginStep(items);
            scheduled.step(items);
            items.clear();
        };
        return new StageQueue<>() {
            @Override
            public void add(T item) {
                items.add(item);
            }

            @Override
            public void wakeUp() {}

            @Override
            public void addWithoutWakeup(T item) {
                items.add(item);
            }
        };
    }

    @Override
    public Helpers createExecutorHelpers() {
        throw new UnsupportedOperationException();
    }

    @Override
    public long readMonotonicMicros() {
        return monotonicMicros;
    }

    @Override
    public long readWallMicros() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void sendMessage(Output.Transmission transmission, byte[] message) {
        releasedEffects.add(transmission);
    }

    @Override
    public Value readValue() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void writeValue(Value value) {
        releasedEffects.add(value.position());
    }

    private static Output createOutput(long position, boolean hasRecord) {
        var envelope = new Envelope(0, position, List.of(new Promise(0, 5, position)));
        return new Output(
                hasRecord ? List.of(new Output.LogRecord(envelope, position)) : List.of(),
                hasRecord ? new LogPosition(0, position) : null,
                List.of(new Output.Transmission(1, false, envelope)),
                List.of(),
                List.of(),
                List.of(),
                0);
    }
}
