package io.seatlog.core.testing;

import io.seatlog.command.Epoch;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.HeapBudget;
import io.seatlog.core.model.Lookahead;
import io.seatlog.core.model.Thresholds;
import java.util.List;

/** Builds the {@link CoreConfig} of each replica. By default: five replicas, no lookahead and no compaction. */
public final class Settings {
    private int replicaCount = 5;
    private List<Lookahead> lookaheads = List.of(Lookahead.OFF);
    private long retryWindowMicros = 60_000_000;
    private int maxBatchCommands = 10_000;
    private long snapshotIntervalMicros = 3_600_000_000L;
    private long retentionBytes = 1L << 30;
    private long maxStoreBytes = 1L << 30;
    private int admissionStep = CoreConfig.DEFAULT_ADMISSION_STEP;
    private int admissionHeadroom = 100_000;
    private long maxDeduplicationBytes = 1L << 30;
    private long maxSavedTableBytes = Long.MAX_VALUE;
    private int maxResultBytes;
    private int filterBits = 10;
    private int clusterVersion = Epoch.FIRST_CLUSTER_VERSION;

    public Settings setReplicaCount(int count) {
        replicaCount = count;
        return this;
    }

    /** Sets the lookahead by replica index. The last value also applies to the remaining replicas. */
    public Settings setLookahead(Lookahead... values) {
        lookaheads = List.of(values);
        return this;
    }

    public Settings setRetryWindowMicros(long micros) {
        retryWindowMicros = micros;
        return this;
    }

    public Settings setMaxBatchCommands(int count) {
        maxBatchCommands = count;
        return this;
    }

    public Settings setAdmissionStep(int count) {
        admissionStep = count;
        return this;
    }

    public Settings setAdmissionHeadroom(int count) {
        admissionHeadroom = count;
        return this;
    }

    public Settings setMaxDeduplicationBytes(long byteCount) {
        maxDeduplicationBytes = byteCount;
        return this;
    }

    public Settings setMaxSavedTableBytes(long byteCount) {
        maxSavedTableBytes = byteCount;
        return this;
    }

    public Settings setMaxResultBytes(int byteCount) {
        maxResultBytes = byteCount;
        return this;
    }

    public Settings setRetentionBytes(long byteCount) {
        retentionBytes = byteCount;
        return this;
    }

    public Settings setMaxStoreBytes(long byteCount) {
        maxStoreBytes = byteCount;
        return this;
    }

    public Settings setSnapshotIntervalMicros(long micros) {
        snapshotIntervalMicros = micros;
        return this;
    }

    public Settings setClusterVersion(int version) {
        clusterVersion = version;
        return this;
    }

    public Settings setFilterBits(int bitCount) {
        filterBits = bitCount;
        return this;
    }

    /** Takes a snapshot every 100 ms, and drops executed instances as soon as the protocol allows. */
    public Settings enableEagerCompaction() {
        snapshotIntervalMicros = 100_000;
        retentionBytes = 0;
        return this;
    }

    public int getReplicaCount() {
        return replicaCount;
    }

    public CoreConfig createConfig(int self) {
        var config = new CoreConfig(
                Thresholds.createDefault(replicaCount),
                self,
                1000 + self,
                retryWindowMicros,
                maxBatchCommands,
                lookaheads.get(Math.min(self, lookaheads.size() - 1)),
                snapshotIntervalMicros,
                new HeapBudget(retentionBytes, maxStoreBytes, Long.MAX_VALUE, maxDeduplicationBytes, maxResultBytes)
                        .withMaxSavedTableBytes(maxSavedTableBytes),
                admissionHeadroom,
                admissionStep,
                filterBits);
        return config.withMembership(config.membership().withFirstClusterVersion(clusterVersion));
    }
}
