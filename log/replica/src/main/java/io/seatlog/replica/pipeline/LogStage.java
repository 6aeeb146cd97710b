package io.seatlog.replica.pipeline;

import io.seatlog.command.ByteWriter;
import io.seatlog.core.message.EnvelopeEncoder;
import io.seatlog.core.model.StageDelay;
import io.seatlog.core.protocol.runtime.Output;
import io.seatlog.core.protocol.runtime.Timeouts;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Group commit, and the one place that enforces the durability rule of {@link Output}. */
final class LogStage implements Stage<EncodedOutput> {
    /** Beyond this delay no peer waits for a message, and the heartbeats behind the sync would fill the heap. */
    private static final long MAX_MESSAGE_DELAY_MICROS = 2 * Timeouts.MAX_SYNC_DELAY;

    private final Environment environment;
    private final DurableStore store;
    private final SnapshotPacer snapshotPacer;
    private final AtomicLong backlogBytes;
    private final Consumer<Output> onDurable;
    private final EnvelopeEncoder encoder = new EnvelopeEncoder();
    private final EnvelopeEncoder recordEncoder = new EnvelopeEncoder();
    private final AtomicInteger unreleasedCount = new AtomicInteger();
    private final MonitoredStage<EncodedOutput> queue;

    /** The outputs of the current step that wait for its sync. */
    private List<EncodedOutput> unsynced = List.of();

    /** @param onDurable releases an output's executor inputs and snapshots */
    LogStage(
            Environment environment,
            DurableStore store,
            SnapshotPacer snapshotPacer,
            AtomicLong backlogBytes,
            Consumer<Output> onDurable) {
        this.environment = environment;
        this.store = store;
        this.snapshotPacer = snapshotPacer;
        this.backlogBytes = backlogBytes;
        this.onDurable = onDurable;
        queue = new MonitoredStage<>(environment, this);
    }

    /** Encodes the messages in the calling stage, which overlaps with the sync in progress. Only one stage may call this. */
    void addOutput(Output output) {
        for (Output.Transmission transmission : output.earlyTransmissions()) {
            environment.sendMessage(transmission, encoder.encode(transmission.envelope()));
        }
        if (getDelay(environment.readMonotonicMicros()).totalMicros() > MAX_MESSAGE_DELAY_MICROS) {
            output = output.dropTransmissions();
            if (output.isEmpty()) {
                return;
            }
        }
        EncodedOutput encoded = EncodedOutput.encodeOutput(output, encoder);
        backlogBytes.addAndGet(encoded.countAllBytes());
        // An output that needs neither the log nor an earlier sync saves a thread wake-up; see journal/idle-cpu.md.
        if (unreleasedCount.getAndIncrement() == 0 && output.records().isEmpty() && output.truncateLogThrough() == 0) {
            releaseOutput(encoded);
        } else {
            queue.add(encoded);
        }
    }

    StageDelay getDelay(long monotonicMicros) {
        return queue.getDelay(monotonicMicros);
    }

    @Override
    public Kind getKind() {
        return Kind.LOG;
    }

    @Override
    public long countBytes(EncodedOutput encoded) {
        return encoded.recordBytes();
    }

    @Override
    public void beginStep(List<EncodedOutput> group) {
        int releasedCount = 0;
        while (releasedCount < group.size()
                && group.get(releasedCount).output().records().isEmpty()) {
            releaseOutput(group.get(releasedCount++));
        }
        unsynced = group.subList(releasedCount, group.size());
        if (!unsynced.isEmpty()) {
            unsynced.forEach(this::appendRecords);
            snapshotPacer.startSync();
        }
    }

    @Override
    public long step(List<EncodedOutput> group) {
        if (!unsynced.isEmpty()) {
            store.syncLog();
            snapshotPacer.finishSync();
            unsynced.forEach(this::releaseOutput);
        }
        return NO_TIMEOUT;
    }

    private void appendRecords(EncodedOutput encoded) {
        for (Output.LogRecord record : encoded.output().records()) {
            ByteWriter bytes = recordEncoder.encodeInPlace(record.envelope());
            store.appendRecord(record, bytes.getArray(), bytes.getLength());
        }
    }

    private void releaseOutput(EncodedOutput encoded) {
        Output output = encoded.output();
        if (output.marker() != null) {
            store.writeMarker(output.marker());
        }
        onDurable.accept(output);
        for (int index = 0; index < encoded.messages().size(); index++) {
            environment.sendMessage(
                    output.transmissions().get(index), encoded.messages().get(index));
        }
        if (output.truncateLogThrough() > 0) {
            store.truncateLog(output.truncateLogThrough());
        }
        backlogBytes.addAndGet(-encoded.countAllBytes());
        unreleasedCount.decrementAndGet();
    }
}
