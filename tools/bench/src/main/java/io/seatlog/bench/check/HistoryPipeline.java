package io.seatlog.bench.check;

import com.google.common.util.concurrent.Uninterruptibles;
import io.seatlog.api.history.HistoryChunk;
import io.seatlog.config.ThreadPriority;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Takes the chunks of one history through the three steps of {@link ReplicaHistory}, each on its own thread, so that
 * only the replay itself is serial. See journal/history-checker.md.
 */
final class HistoryPipeline implements AutoCloseable {
    /** A history that is silent for this long no longer keeps others from extending the model. */
    static final long SILENCE_TIMEOUT_MILLIS = 2_000;

    static final int QUEUE_BYTES = (int) Math.min(1L << 30, Runtime.getRuntime().maxMemory() / 32);

    private static final int SLOT_COUNT = 4;

    /** A chunk, and reused decoders for its events. */
    private static final class Slot {
        final List<DecodedInstance> instances = new ArrayList<>();
        HistoryChunk chunk = HistoryChunk.getDefaultInstance();
    }

    private interface Step {
        void processNextChunk() throws InterruptedException;
    }

    private final ReplicaHistory history;
    private final Findings findings;
    private final HistoryBacklog backlog = HistoryBacklog.create(QUEUE_BYTES);
    private final AtomicLong queuedChunkCount = new AtomicLong();
    private final BlockingQueue<Slot> freeSlots = new LinkedBlockingQueue<>();
    private final BlockingQueue<Slot> decodedSlots = new LinkedBlockingQueue<>();
    private final BlockingQueue<Slot> replayedSlots = new LinkedBlockingQueue<>();
    private final List<Thread> threads;
    private volatile long lastProgressNanos = System.nanoTime();

    HistoryPipeline(ReplicaHistory history, Findings findings) {
        this.history = history;
        this.findings = findings;
        Stream.generate(Slot::new).limit(SLOT_COUNT).forEach(freeSlots::add);
        threads = List.of(
                startThread("decode", this::decodeChunk),
                startThread("replay", this::replayChunk),
                startThread("verify", () -> verifyChunk(replayedSlots.take())));
    }

    /** Blocks while the queue is full. */
    void addChunk(HistoryChunk chunk) throws InterruptedException {
        queuedChunkCount.incrementAndGet();
        backlog.addChunk(chunk);
    }

    boolean hasQueuedChunks() {
        return queuedChunkCount.get() > 0;
    }

    long getLastProgressNanos() {
        return lastProgressNanos;
    }

    boolean hasFailed() {
        return !threads.stream().allMatch(Thread::isAlive);
    }

    private Thread startThread(String stepName, Step step) {
        return Thread.ofPlatform()
                .daemon()
                .name(stepName + "-" + history.getName())
                .start(() -> {
                    try {
                        ThreadPriority.lowerCurrentThread();
                        while (!Thread.interrupted()) {
                            step.processNextChunk();
                        }
                    } catch (InterruptedException _) {
                        // Closed.
                    } catch (RuntimeException exception) {
                        history.setDelivering(false);
                        findings.addUnchecked(
                                "the rest of the history of " + history.getName() + ", after " + exception);
                    }
                });
    }

    private void decodeChunk() throws InterruptedException {
        Slot slot = freeSlots.take();
        slot.chunk = backlog.takeChunk();
        for (int index = 0; index < slot.chunk.getEventsCount(); index++) {
            if (index == slot.instances.size()) {
                slot.instances.add(new DecodedInstance());
            }
            history.decodeEvent(slot.chunk.getEvents(index), slot.instances.get(index));
        }
        decodedSlots.add(slot);
    }

    private void replayChunk() throws InterruptedException {
        Slot slot = decodedSlots.poll(SILENCE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        history.setDelivering(slot != null || hasQueuedChunks());
        if (slot == null) {
            return;
        }
        try {
            for (int index = 0; index < slot.chunk.getEventsCount(); index++) {
                while (!history.replayEvent(slot.chunk.getEvents(index), slot.instances.get(index))) {
                    Thread.sleep(2);
                }
            }
            lastProgressNanos = System.nanoTime();
        } finally {
            replayedSlots.add(slot);
        }
    }

    private void verifyChunk(Slot slot) {
        slot.instances.subList(0, slot.chunk.getEventsCount()).forEach(history::verifyEvent);
        queuedChunkCount.decrementAndGet();
        freeSlots.add(slot);
    }

    /** Drops the events that have not been replayed, and returns when the others are verified. */
    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
        threads.forEach(Uninterruptibles::joinUninterruptibly);
        for (Slot slot = replayedSlots.poll(); slot != null; slot = replayedSlots.poll()) {
            verifyChunk(slot);
        }
        backlog.close();
    }
}
