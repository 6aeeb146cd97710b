package io.seatlog.replica.pipeline;

import io.seatlog.core.execution.Executor;
import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.message.MessageSizes;
import io.seatlog.core.model.StageDelay;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Owns the dependency graph, the deduplication table and the state machine. */
final class ExecutorStage implements Stage<QueuedInputs> {
    private static final Logger LOGGER = LoggerFactory.getLogger(ExecutorStage.class);
    private static final long MIN_LOGGED_RESTORE_MICROS = 1_000_000;

    /** Leaves the core to other threads between the slices of a capture. */
    private static final long CAPTURE_PAUSE_MICROS = 500;

    /**
     * A step captures for this long, or for {@link #computeCaptureMicros}. Time is
     * the only usable measure: a sparse partition takes as long as a full one, for a fraction of the bytes.
     */
    private static final long MIN_CAPTURE_MICROS = 500;

    private static final long MAX_CAPTURE_MICROS = 20_000;
    private static final int MIN_CAPTURE_SHARE_DIVISOR = 3;

    /** A capture of this age has its full share. */
    private static final long CAPTURE_RAMP_MICROS = 10_000_000;

    /** Postponed images lengthen a restore, so a short burst postpones none. */
    private static final long MIN_PEAK_MICROS = 2_000_000;

    private final Environment environment;
    private final Executor executor;
    private final AtomicLong backlogBytes;
    private final MonitoredStage<QueuedInputs> queue;
    private final UtilizationMeter utilization = new UtilizationMeter();
    private long captureStartedAt;
    private long busySince;

    /** @param backlogBytes counts the proposals that wait for this stage */
    ExecutorStage(Environment environment, Executor executor, AtomicLong backlogBytes) {
        this.environment = environment;
        this.executor = executor;
        this.backlogBytes = backlogBytes;
        queue = new MonitoredStage<>(environment, this);
    }

    void addInputs(List<ExecutorInput> inputs) {
        if (!inputs.isEmpty()) {
            long byteCount = countProposalBytes(inputs);
            backlogBytes.addAndGet(byteCount);
            queue.add(new QueuedInputs(inputs, byteCount));
        }
    }

    /** Causes a step without any input. */
    void requestStep() {
        queue.add(new QueuedInputs(List.of(), 0));
    }

    long getStepStartMicros() {
        return queue.getStepStartMicros();
    }

    /** Only for the stage's own thread. */
    boolean isBusy() {
        return utilization.isBusy();
    }

    StageDelay getDelay(long monotonicMicros) {
        return queue.getDelay(monotonicMicros).weightAsExecutor();
    }

    @Override
    public Kind getKind() {
        return Kind.EXECUTOR;
    }

    @Override
    public long countBytes(QueuedInputs item) {
        return countProposalBytes(item.inputs());
    }

    @Override
    public void beginStep(List<QueuedInputs> items) {
        utilization.startWork(environment.readMonotonicMicros());
    }

    @Override
    public long step(List<QueuedInputs> items) {
        long startedAt = environment.readMonotonicMicros();
        captureStartedAt = executor.isCapturing() ? captureStartedAt : startedAt;
        for (QueuedInputs item : items) {
            item.inputs().forEach(executor::addInput);
            backlogBytes.addAndGet(-item.backlogBytes());
            if (hasRestore(item.inputs())) {
                logRestore(environment.readMonotonicMicros() - startedAt);
            }
        }
        executor.setBusy(utilization.isBusy());
        busySince = utilization.isBusy() ? busySince : startedAt;
        if (startedAt - busySince >= MIN_PEAK_MICROS) {
            executor.postponeImages();
        }
        executor.executeReadyInstances();
        utilization.endWork(environment.readMonotonicMicros());
        if (executor.canContinueCapture()) {
            continueCapture(startedAt);
        }
        return executor.canContinueCapture() ? CAPTURE_PAUSE_MICROS : NO_TIMEOUT;
    }

    private static void logRestore(long elapsedMicros) {
        if (elapsedMicros >= MIN_LOGGED_RESTORE_MICROS) {
            LOGGER.info("Restored the state in {} ms", elapsedMicros / 1000);
        }
    }

    /**
     * A young capture takes little more than the idle time, since a fixed share would overload an executor that is nearly saturated.
     * The share grows, so that a capture also ends on a saturated one.
     */
    static long computeCaptureMicros(long executionMicros, long captureAgeMicros) {
        long fullMicros = Math.min(executionMicros / MIN_CAPTURE_SHARE_DIVISOR, MAX_CAPTURE_MICROS);
        return fullMicros * Math.min(captureAgeMicros, CAPTURE_RAMP_MICROS) / CAPTURE_RAMP_MICROS;
    }

    /** The minimum time ends early with a complete part, which bounds a step in virtual time too. */
    private void continueCapture(long stepStartedAt) {
        long startedAt = environment.readMonotonicMicros();
        long shareMicros = computeCaptureMicros(startedAt - stepStartedAt, startedAt - captureStartedAt);
        long elapsedMicros;
        boolean hasOpenPart;
        do {
            hasOpenPart = executor.continueCapture();
            elapsedMicros = environment.readMonotonicMicros() - startedAt;
        } while (executor.canContinueCapture()
                && (elapsedMicros < shareMicros || (hasOpenPart && elapsedMicros < MIN_CAPTURE_MICROS)));
    }

    /**
     * The inputs that come with a restored snapshot count as 0. They can exceed the backlog limit at once, and dropping
     * messages until they have executed would only open another gap.
     */
    static long countProposalBytes(List<ExecutorInput> inputs) {
        long byteCount = 0;
        for (ExecutorInput input : inputs) {
            if (input instanceof ExecutorInput.RestoreSnapshot || input instanceof ExecutorInput.ReadLog) {
                return 0;
            }
            if (input instanceof ExecutorInput.Proposed proposed) {
                byteCount += MessageSizes.estimateBytes(proposed.proposal());
            }
        }
        return byteCount;
    }

    private static boolean hasRestore(List<ExecutorInput> inputs) {
        for (ExecutorInput input : inputs) {
            if (input instanceof ExecutorInput.RestoreSnapshot) {
                return true;
            }
        }
        return false;
    }
}
