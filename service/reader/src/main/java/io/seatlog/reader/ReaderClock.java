package io.seatlog.reader;

import io.grpc.Status;
import io.grpc.StatusException;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.config.ClusterConfig;
import io.seatlog.feed.CompleteTimes;
import io.seatlog.server.catalog.ReadRefusal;
import io.seatlog.server.catalog.StateClock;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Whether a reader's state may be served, and how old it is. The present is the later of the wall clock and the voter's time
 * plus the monotonic time since, so that neither a slow wall clock nor a suspended machine makes old data look new. One
 * thread writes; any may read.
 */
final class ReaderClock implements StateClock {
    /** The estimate runs slower by 1/1000, which is more than a clock drifts, so that no error accumulates. */
    private static final int DRIFT_DIVISOR = 1000;

    /** It adds to the age, and bounds the work for a section that changes all the time. */
    private static final long MIN_REUSE_MILLIS = 100;

    private record Sample(long clusterMicros, long arrivalNanos) {
        long estimateMicros(long nowNanos) {
            long elapsedMicros = (nowNanos - arrivalNanos) / 1000;
            return clusterMicros + elapsedMicros - elapsedMicros / DRIFT_DIVISOR;
        }
    }

    private final long defaultMaxStalenessMillis;
    private final LongSupplier readWallMillis;
    private final LongSupplier readNanos;
    private final ReadThrottle throttle;
    private final CompleteTimes completeTimes = new CompleteTimes();
    private volatile @Nullable Sample sample;

    /** 0 while the state must not be served. */
    private volatile long stateMicros;

    private volatile boolean isDisputed;
    private final AtomicLong epochConfirmedMillis = new AtomicLong();
    private volatile @Nullable String problem;
    private volatile String sourceName = "";

    ReaderClock(long defaultMaxStalenessMillis, LongSupplier readWallMillis, LongSupplier readNanos) {
        this.defaultMaxStalenessMillis = defaultMaxStalenessMillis;
        this.readWallMillis = readWallMillis;
        this.readNanos = readNanos;
        throttle = new ReadThrottle(readNanos);
    }

    /** A message that has waited in a buffer, as during a pause, does not move the time back. */
    void addClusterTime(long clusterMicros) {
        long nowNanos = readNanos.getAsLong();
        Sample previous = sample;
        if (previous == null || clusterMicros > previous.estimateMicros(nowNanos)) {
            sample = new Sample(clusterMicros, nowNanos);
        }
    }

    /** Replaces the estimate, which a voter with a fast clock may have raised, with a time that has just been sent. */
    void resetClusterTime(long clusterMicros) {
        sample = new Sample(clusterMicros, readNanos.getAsLong());
    }

    /** Records a block that its source had from about {@code clusterMicros} on, after {@link #addClusterTime}. */
    void recordAppliedBlock(long clusterMicros, long applyNanos) {
        throttle.recordBlock(
                Objects.requireNonNull(sample).estimateMicros(readNanos.getAsLong()) - clusterMicros, applyNanos);
    }

    long getPausedPercent() {
        return throttle.getPausedPercent();
    }

    @Override
    public void yieldToUpdates() {
        throttle.awaitPauseEnd();
    }

    /** Needs a sample for each rank that is published. */
    CompleteTimes getCompleteTimes() {
        return completeTimes;
    }

    @Override
    public long findCompleteMillis(long rankMicros) {
        return CompleteTimes.toCompleteMillis(completeTimes.findCompleteMicros(rankMicros));
    }

    /** The state reflects every change through the rank {@code throughMicros}. */
    void publishState(long throughMicros) {
        stateMicros = throughMicros;
    }

    void withdrawState() {
        stateMicros = 0;
    }

    /** Suspends the reads while a voter has other changes. */
    void setDisputed(boolean newIsDisputed) {
        isDisputed = newIsDisputed;
    }

    /** Records that no epoch after the known one had started at {@code queryMillis}, a value of {@link #readCurrentMillis}. Any thread may call it. */
    void confirmEpoch(long queryMillis) {
        // A slow answer must not shorten the lease, and a clock that has stepped back must not keep it expired.
        long nowMillis = readCurrentMillis();
        epochConfirmedMillis.updateAndGet(
                previous -> previous > nowMillis ? queryMillis : Math.max(previous, queryMillis));
    }

    /** The feed does not show the end of an epoch, so a current state proves nothing. */
    private boolean isEpochLeaseExpired() {
        return Math.abs(readCurrentMillis() - epochConfirmedMillis.get()) >= ClusterConfig.EPOCH_LEASE.toMillis();
    }

    long getStateMicros() {
        return stateMicros;
    }

    /** Sets the voter or the reader whose feed advances the state, or an empty string. */
    void setSourceName(String name) {
        sourceName = name;
    }

    String getSourceName() {
        return sourceName;
    }

    /** Sets the notice about why the state does not advance, or clears it. */
    void setProblem(@Nullable String description) {
        problem = description;
    }

    @Override
    public long readStateMillis() throws StatusException {
        // A dispute ends only after the disputed state was withdrawn, so this order cannot miss both.
        boolean wasDisputed = isDisputed;
        long micros = stateMicros;
        if (micros == 0 || wasDisputed) {
            throw new ReadRefusal(
                    Status.UNAVAILABLE,
                    micros == 0 ? "the reader is loading its state" : "the reader's changes differ from a voter's");
        }
        return findCompleteMillis(micros);
    }

    /** Unlike {@link #readCurrentMillis}, it ignores a fast wall clock once a voter has sent its time. */
    long readVoterMillis() {
        Sample latest = sample;
        return latest == null ? readWallMillis.getAsLong() : latest.estimateMicros(readNanos.getAsLong()) / 1000;
    }

    @Override
    public long readCurrentMillis() {
        Sample latest = sample;
        return Math.max(
                readWallMillis.getAsLong(), latest == null ? 0 : latest.estimateMicros(readNanos.getAsLong()) / 1000);
    }

    @Override
    public long getDefaultMaxStalenessMillis() {
        return defaultMaxStalenessMillis;
    }

    @Override
    public boolean hasLatestEpoch() {
        return getStatus().hasLatestEpoch();
    }

    @Override
    public long getMinReuseMillis() {
        return MIN_REUSE_MILLIS;
    }

    LogStatus getStatus() {
        long micros = stateMicros;
        String description = problem;
        List<String> notices = description == null ? List.of() : List.of(description);
        if (micros == 0) {
            return new LogStatus(LogStatus.State.STARTING, List.of(), Map.of(), notices);
        }
        long lagMillis = Math.max(0, readCurrentMillis() - findCompleteMillis(micros));
        return new LogStatus(
                isDisputed
                        ? LogStatus.State.DISPUTED
                        : lagMillis > defaultMaxStalenessMillis ? LogStatus.State.CATCHING_UP : LogStatus.State.SERVING,
                List.of(),
                Map.of(
                        Metric.EXECUTED_WATERMARK_MICROS,
                        micros,
                        Metric.EXECUTION_LAG_MICROS,
                        lagMillis * 1000,
                        Metric.EPOCH_ENDING,
                        isEpochLeaseExpired() ? 1L : 0L),
                notices);
    }
}
