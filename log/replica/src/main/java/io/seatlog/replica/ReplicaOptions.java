package io.seatlog.replica;

import io.seatlog.command.Epoch;
import io.seatlog.command.EpochSupport;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.IncrementalStateMachine;
import io.seatlog.command.StateMachine;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.HeapBudget;
import io.seatlog.core.model.HeapPlanner;
import io.seatlog.core.model.Lookahead;
import io.seatlog.core.model.Membership;
import io.seatlog.core.model.StoredLimits;
import io.seatlog.core.model.Thresholds;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * The settings of one replica. Cluster ID, thresholds and retry window must be equal on all replicas, and cannot change.
 *
 * @param thresholds those with which the cluster was created, in every epoch
 * @param self the member ID: the index of a first replica, or at least n for one that was added later
 * @param retryWindow how long a retry of a request ID returns the first result
 * @param maxBatchCommands the most commands in one consensus instance
 * @param firstClusterVersion that of the first epoch; it cannot change either
 */
public record ReplicaOptions(
        UUID clusterId,
        Thresholds thresholds,
        int self,
        Path dataDirectory,
        Duration retryWindow,
        int maxBatchCommands,
        Lookahead lookahead,
        EpochSupport epochSupport,
        int firstClusterVersion) {
    private static final long SNAPSHOT_INTERVAL_MICROS = 10_000_000;

    private static final int ADMISSION_HEADROOM_PER_CORE = 32_768;
    private static final int EARLY_EXECUTION_FILTER_BITS = 21;

    /** Uses the most tolerant thresholds, a retry window of 60 s and batches of up to 8,192 commands. */
    public ReplicaOptions(UUID clusterId, int replicaCount, int self, Path dataDirectory) {
        this(
                clusterId,
                Thresholds.createDefault(replicaCount),
                self,
                dataDirectory,
                Duration.ofSeconds(60),
                8192,
                Lookahead.AUTO);
    }

    public ReplicaOptions(
            UUID clusterId,
            Thresholds thresholds,
            int self,
            Path dataDirectory,
            Duration retryWindow,
            int maxBatchCommands,
            Lookahead lookahead) {
        this(
                clusterId,
                thresholds,
                self,
                dataDirectory,
                retryWindow,
                maxBatchCommands,
                lookahead,
                EpochSupport.DEFAULT);
    }

    public ReplicaOptions(
            UUID clusterId,
            Thresholds thresholds,
            int self,
            Path dataDirectory,
            Duration retryWindow,
            int maxBatchCommands,
            Lookahead lookahead,
            EpochSupport epochSupport) {
        this(
                clusterId,
                thresholds,
                self,
                dataDirectory,
                retryWindow,
                maxBatchCommands,
                lookahead,
                epochSupport,
                Epoch.FIRST_CLUSTER_VERSION);
    }

    public ReplicaOptions withEpochSupport(EpochSupport support) {
        return new ReplicaOptions(
                clusterId,
                thresholds,
                self,
                dataDirectory,
                retryWindow,
                maxBatchCommands,
                lookahead,
                support,
                firstClusterVersion);
    }

    public ReplicaOptions withFirstClusterVersion(int version) {
        return new ReplicaOptions(
                clusterId,
                thresholds,
                self,
                dataDirectory,
                retryWindow,
                maxBatchCommands,
                lookahead,
                epochSupport,
                version);
    }

    /** Returns a hash of the settings on which peers must agree, besides the cluster ID. */
    long computeFingerprint() {
        long settingsHash = Arrays.hashCode(new long[] {
            thresholds.replicaCount(),
            thresholds.maxFailures(),
            thresholds.maxFastPathFailures(),
            retryWindow.toMillis()
        });
        return FirstClusterVersion.addToFingerprint(settingsHash, firstClusterVersion);
    }

    /** The same for every first cluster version, so that a marker also stops the {@code init} of a later release. */
    long computeMarkerIdentity() {
        return withFirstClusterVersion(Epoch.FIRST_CLUSTER_VERSION)
                .createCoreConfig()
                .identity();
    }

    /** Returns the settings for work on the files of a stopped replica, which admits no command. */
    CoreConfig createCoreConfig() {
        long heapBytes = Runtime.getRuntime().maxMemory();
        return createCoreConfig(new HeapBudget(0, heapBytes / 8, 0, 0, StateMachine.MAX_RESULT_BYTES)
                .withStoredLimits(new StoredLimits(heapBytes, heapBytes)));
    }

    /** @throws IllegalArgumentException if the heap is too small */
    CoreConfig createCoreConfig(StateMachine stateMachine, ExecutionListener listener) {
        CoreConfig config = createCoreConfig(divideHeap(stateMachine, listener, stateMachine.getMaxStateBytes()));
        return config.withMembership(config.membership().withHeapPlanner(new HeapPlanner() {
            @Override
            public HeapBudget planHeap(HeapBudget current, Map<String, Long> capacity) {
                return divideHeap(stateMachine, listener, stateMachine.computeMaxStateBytes(capacity));
            }

            @Override
            public long computeMaxExcessBytes(Map<String, Long> capacity) {
                return stateMachine.computeMaxExcessBytes(capacity);
            }
        }));
    }

    private HeapBudget divideHeap(StateMachine stateMachine, ExecutionListener listener, OptionalLong maxStateBytes) {
        long heapBytes = Runtime.getRuntime().maxMemory();
        long stateBytes = maxStateBytes.orElse(heapBytes / 12);
        if (!(stateMachine instanceof IncrementalStateMachine)) {
            // The parts of a snapshot are a second copy while they are saved or restored.
            stateBytes += stateBytes
                    + HeapRegions.readFromJvm().computePaddingBytes(stateBytes, stateMachine.getMaxSnapshotPartBytes());
        }
        HeapBudget heap = HeapBudget.divideHeap(
                heapBytes, stateBytes, listener.getMaxRetainedBytes(), stateMachine.getMaxResultBytes());
        // Nothing keeps a running state within the assumed size, so that must not prevent its restart.
        return maxStateBytes.isPresent()
                ? heap
                : heap.withStoredLimits(new StoredLimits(heap.storedLimits().maxTableBytes(), heapBytes));
    }

    CoreConfig createCoreConfig(HeapBudget heap) {
        long retryWindowMicros = TimeUnit.MICROSECONDS.convert(retryWindow);
        // The log stores this value, so the formula is part of its format.
        long identity = 0;
        for (long value : new long[] {
            clusterId.getMostSignificantBits(),
            clusterId.getLeastSignificantBits(),
            thresholds.replicaCount(),
            thresholds.maxFailures(),
            thresholds.maxFastPathFailures(),
            self,
            retryWindowMicros
        }) {
            identity = (identity + value) * 0x9E3779B97F4A7C15L;
        }
        Runtime runtime = Runtime.getRuntime();
        return new CoreConfig(
                thresholds,
                self < thresholds.replicaCount() ? self : 0,
                FirstClusterVersion.addToFingerprint(identity, firstClusterVersion),
                retryWindowMicros,
                maxBatchCommands,
                lookahead,
                SNAPSHOT_INTERVAL_MICROS,
                heap,
                // Tiny batches have a much lower capacity.
                ADMISSION_HEADROOM_PER_CORE * runtime.availableProcessors() / (1 + 3 / maxBatchCommands),
                CoreConfig.DEFAULT_ADMISSION_STEP,
                EARLY_EXECUTION_FILTER_BITS,
                Membership.createFirst(self, thresholds, epochSupport).withFirstClusterVersion(firstClusterVersion));
    }
}
