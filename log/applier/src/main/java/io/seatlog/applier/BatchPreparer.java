package io.seatlog.applier;

import io.seatlog.command.Batch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Has a helper decode and prepare batches while they are being ordered, so that their execution starts at once. The owning thread never waits
 * for that helper. See journal/catalog-fast-path.md.
 */
final class BatchPreparer {
    /** The arrays of a {@link DecodedBatch} and of a typical processor. */
    private static final int BYTES_PER_COMMAND = 200;

    private static final int MAX_SPARE_COUNT = 32;

    private static final class Job {
        final OrderedBatch batch;
        final DecodedBatch decoded;
        final long byteCount;
        volatile boolean isDone;
        volatile boolean isCancelled;

        Job(OrderedBatch batch, DecodedBatch decoded) {
            this.batch = batch;
            this.decoded = decoded;
            byteCount = (long) BYTES_PER_COMMAND * Math.max(batch.countCommands(), decoded.idHighs.length / 2);
        }
    }

    private final Executor helpers;
    private final Supplier<DecodedBatch> createDecoded;
    private final Map<Batch, Job> jobs = new IdentityHashMap<>();
    private final Deque<DecodedBatch> spares = new ArrayDeque<>();
    private long byteCount;

    private final Queue<Job> queue = new ConcurrentLinkedQueue<>();
    private final AtomicInteger unfinishedCount = new AtomicInteger();

    BatchPreparer(Executor helpers, Supplier<DecodedBatch> createDecoded) {
        this.helpers = helpers;
        this.createDecoded = createDecoded;
    }

    void addBatch(Batch batch, long timestampMicros, long maxBytes) {
        if (byteCount + (long) BYTES_PER_COMMAND * batch.commandCount() > maxBytes || jobs.containsKey(batch)) {
            return;
        }
        var job = new Job(
                new OrderedBatch(batch, timestampMicros, null), spares.isEmpty() ? createDecoded.get() : spares.pop());
        jobs.put(batch, job);
        byteCount += job.byteCount;
        queue.add(job);
        if (unfinishedCount.getAndIncrement() == 0) {
            helpers.execute(this::runJobs);
        }
    }

    private void runJobs() {
        do {
            Job job = queue.remove();
            try {
                if (!job.isCancelled) {
                    job.decoded.prepareAllCommands(job.batch);
                    job.isDone = true;
                }
            } catch (RuntimeException | Error _) {
                // It recurs on the thread that applies the batch, if that is ever ordered.
            }
        } while (unfinishedCount.decrementAndGet() > 0);
    }

    /** Returns null unless exactly this batch is ready. The caller passes it to {@link #addSpare} afterwards. */
    @Nullable
    DecodedBatch takePrepared(OrderedBatch batch) {
        Job job = jobs.isEmpty() ? null : jobs.remove(batch.batch());
        if (job == null) {
            return null;
        }
        endJob(job);
        return job.isDone && batch.selection() == null && batch.timestampMicros() == job.batch.timestampMicros()
                ? job.decoded
                : null;
    }

    private void endJob(Job job) {
        job.isCancelled = true;
        byteCount -= job.byteCount;
    }

    void addSpare(DecodedBatch decoded) {
        if (spares.size() < MAX_SPARE_COUNT) {
            spares.push(decoded);
        }
    }

    /** Drops the batches up to {@code timestampMicros}, which were not committed. */
    void discardBatches(long timestampMicros) {
        for (var iterator = jobs.values().iterator(); iterator.hasNext(); ) {
            Job job = iterator.next();
            if (job.batch.timestampMicros() <= timestampMicros) {
                endJob(job);
                iterator.remove();
            }
        }
        if (jobs.isEmpty()) {
            spares.clear();
        }
    }
}
