package io.seatlog.core.execution;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class RequestHashQueueTest {
    @Property(tries = 30, seed = "1", shrinking = ShrinkingMode.OFF)
    void findsExactlyTheVisibleEntriesWhileItGrowsAndShrinks(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        long[] distinctHashes = random.longs(50).toArray();
        distinctHashes[0] = 0;
        var queue = new RequestHashQueue();
        var hashesBySequence = new TreeMap<Long, Long>();
        long firstSequence = queue.getNextSequence();
        for (int step = 0; step < 200; step++) {
            long[] hashes = random.ints(
                            random.nextInt(1, random.nextInt(20) == 0 ? 2_000 : 20), 0, distinctHashes.length)
                    .mapToLong(index -> distinctHashes[index])
                    .toArray();
            for (int index = 0; index < hashes.length; index++) {
                hashesBySequence.put(queue.getNextSequence() + index, hashes[index]);
            }
            queue.addHashes(hashes);
            long hiddenSequence = random.nextLong(firstSequence, queue.getNextSequence());
            queue.hideEntry(hiddenSequence);
            hashesBySequence.remove(hiddenSequence);
            firstSequence = random.nextLong(firstSequence, queue.getNextSequence() + 1);
            queue.removeEntriesBefore(firstSequence);
            hashesBySequence.headMap(firstSequence).clear();

            long hash = distinctHashes[random.nextInt(distinctHashes.length)];
            List<Long> found = new ArrayList<>();
            queue.findSequences(hash, found::add);
            assertThat(found.reversed())
                    .isEqualTo(hashesBySequence.keySet().stream()
                            .filter(sequence -> hashesBySequence.get(sequence) == hash)
                            .toList());
        }
    }
}
