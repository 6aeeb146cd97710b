package io.seatlog.core.execution;

import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Seal;
import io.seatlog.core.model.TimestampVector;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Gives all replicas the same end of an epoch: that of its lowest committed seal.
 *
 * <p>Every instance after a seal's end covers the seal, and executes only when all that it covers is known. An undecided seal
 * therefore counts as unknown, so that such an instance executes, early or not, only once it is clear whether it applies.
 */
final class Fence {
    private final NavigableMap<InstanceId, Seal> undecidedSeals = new TreeMap<>();
    private Map.@Nullable Entry<InstanceId, Seal> lowestCommitted;
    private @Nullable Seal closingSeal;
    private TimestampVector knownThrough;

    /** @param closingSeal as of {@code watermark}; the seals above it will be delivered again */
    Fence(int replicaCount, long watermark, @Nullable Seal closingSeal) {
        this.closingSeal = closingSeal;
        knownThrough = TimestampVector.create(replicaCount, _ -> watermark);
    }

    void addSeal(InstanceId id, Seal seal) {
        undecidedSeals.put(id, seal);
    }

    /** Returns whether the instance is a seal, which changes {@link #getKnownThrough}. */
    boolean decideInstance(InstanceId id, boolean isCommitted) {
        Seal seal = undecidedSeals.isEmpty() ? null : undecidedSeals.remove(id);
        if (seal != null
                && isCommitted
                && (lowestCommitted == null || lowestCommitted.getKey().isAfter(id))) {
            lowestCommitted = Map.entry(id, seal);
        }
        return seal != null;
    }

    void advanceKnown(TimestampVector through) {
        knownThrough = knownThrough.union(through);
    }

    /** Returns the known prefixes, each up to its first undecided seal. */
    TimestampVector getKnownThrough() {
        if (undecidedSeals.isEmpty()) {
            return knownThrough;
        }
        return TimestampVector.create(
                knownThrough.getSize(),
                coordinator -> undecidedSeals.keySet().stream()
                        .filter(id -> id.coordinator() == coordinator)
                        .mapToLong(id -> id.timestamp() - 1)
                        .reduce(knownThrough.get(coordinator), Math::min));
    }

    /** Returns the last timestamp that applies. It can only fall, and never below an instance that has executed. */
    long getEndMicros() {
        if (closingSeal != null) {
            return closingSeal.getEndMicros();
        }
        return lowestCommitted == null
                ? Long.MAX_VALUE
                : lowestCommitted.getValue().getEndMicros();
    }

    void advanceWatermark(long watermark) {
        if (closingSeal == null
                && lowestCommitted != null
                && lowestCommitted.getKey().timestamp() <= watermark) {
            closingSeal = lowestCommitted.getValue();
        }
    }

    /** Returns null until no lower seal can commit. */
    @Nullable
    Seal getClosingSeal() {
        return closingSeal;
    }
}
