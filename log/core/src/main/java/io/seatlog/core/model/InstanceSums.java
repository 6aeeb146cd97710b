package io.seatlog.core.model;

import com.google.common.collect.ImmutableSortedMap;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The result sum of each coordinator's last instances. Those of a replica that has failed stay, and include its answers since its
 * last complete checkpoint. See journal/snapshot-overwrites-wrong-replica.md.
 *
 * @param sums by instance, whose coordinator is a member ID here
 */
public record InstanceSums(SortedMap<InstanceId, Long> sums) {
    public static final InstanceSums EMPTY = new InstanceSums(ImmutableSortedMap.of());

    /** Returns the checkpoint of the first instance whose results differ, or {@link ResultSums#NO_CHECKPOINT}. */
    public long findDifference(InstanceSums other) {
        return sums.entrySet().stream()
                .filter(entry -> !entry.getValue().equals(other.sums.getOrDefault(entry.getKey(), entry.getValue())))
                .mapToLong(entry -> ResultSums.findCheckpoint(entry.getKey().timestamp()))
                .findFirst()
                .orElse(ResultSums.NO_CHECKPOINT);
    }

    public void encodeSums(ByteWriter output) {
        output.writeVarint(sums.size());
        long previousTimestamp = 0;
        for (Map.Entry<InstanceId, Long> entry : sums.entrySet()) {
            output.writeVarint(entry.getKey().coordinator());
            output.writeVarint(entry.getKey().timestamp() - previousTimestamp);
            output.writeLong(entry.getValue());
            previousTimestamp = entry.getKey().timestamp();
        }
    }

    /** @throws IllegalArgumentException if {@code input} is malformed */
    public static InstanceSums decodeSums(ByteReader input) {
        var sums = new TreeMap<InstanceId, Long>();
        long timestamp = 0;
        for (int remaining = input.readCount(); remaining > 0; remaining--) {
            int memberId = (int) input.readVarint();
            timestamp += input.readVarint();
            sums.put(new InstanceId(memberId, timestamp), input.readLong());
        }
        return new InstanceSums(sums);
    }
}
