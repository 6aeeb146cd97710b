package io.seatlog.core.execution;

import io.seatlog.command.Epoch;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.InstanceSums;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Keeps the {@link InstanceSums} of an executor. */
final class InstanceSumRecorder {
    /** A replica that has lost its peers proposes for less time beyond its last complete checkpoint, also after a replay. */
    private static final long RETENTION_MICROS = 3_000_000;
    /** The instances of that time at the shortest batch interval. */
    private static final int MAX_INSTANCE_COUNT = 1500;

    /** @param missingCount the commands that have not executed, or whose results preceded a snapshot */
    private record Entry(long sum, int missingCount) {}

    private final Map<Integer, NavigableMap<Long, Entry>> entriesByMemberId = new HashMap<>();

    /** Adds the sum of {@code resultCount} of the instance's {@code commandCount} results. */
    void addResults(Epoch epoch, InstanceId id, int commandCount, int resultCount, long resultSum) {
        NavigableMap<Long, Entry> entries = getEntries(epoch.getMemberId(id.coordinator()));
        entries.merge(
                id.timestamp(),
                new Entry(resultSum, commandCount - resultCount),
                (previous, _) -> new Entry(previous.sum + resultSum, previous.missingCount - resultCount));
        while (entries.size() > MAX_INSTANCE_COUNT || entries.lastKey() - entries.firstKey() > RETENTION_MICROS) {
            entries.pollFirstEntry();
        }
    }

    InstanceSums copySums() {
        var sums = new TreeMap<InstanceId, Long>();
        entriesByMemberId.forEach((memberId, entries) -> entries.forEach((timestamp, entry) -> {
            if (entry.missingCount == 0) {
                sums.put(new InstanceId(memberId, timestamp), entry.sum);
            }
        }));
        return new InstanceSums(sums);
    }

    void restoreSums(InstanceSums restored) {
        entriesByMemberId.clear();
        restored.sums().forEach((id, sum) -> getEntries(id.coordinator()).put(id.timestamp(), new Entry(sum, 0)));
    }

    void startEpoch(Epoch epoch) {
        entriesByMemberId.keySet().removeIf(memberId -> !epoch.hasMember(memberId));
    }

    private NavigableMap<Long, Entry> getEntries(int memberId) {
        return entriesByMemberId.computeIfAbsent(memberId, _ -> new TreeMap<>());
    }
}
