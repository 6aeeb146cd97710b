package io.seatlog.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecordRestorerTest {
    private static final int SHARD_COUNT = 300;
    private static final int CHUNK_COUNT = 500;

    private final Map<Integer, List<Integer>> restoredByShard = new ConcurrentHashMap<>();
    private final Set<Thread> threads = ConcurrentHashMap.newKeySet();
    private final List<RecordTable> tables = List.of(new SequenceTable(), new SequenceTable());
    private int sequence;
    private int invalidSequence = -1;

    @Test
    void restoresEachShardOfAllTablesInOrderOnOtherThreads() {
        RecordRestorer.restoreChunks(writeChunks(CHUNK_COUNT), tables);

        List<Integer> expected = IntStream.range(0, 2 * CHUNK_COUNT).boxed().toList();
        assertThat(restoredByShard).hasSize(SHARD_COUNT);
        assertThat(restoredByShard.values()).allMatch(expected::equals);
        assertThat(threads).doesNotContain(Thread.currentThread());
    }

    @Test
    void restoresASmallStateOnTheCallingThread() {
        RecordRestorer.restoreChunks(writeChunks(3), tables);

        assertThat(restoredByShard.get(7)).containsExactly(0, 1, 2, 3, 4, 5);
        assertThat(threads).containsExactly(Thread.currentThread());
    }

    @Test
    void throwsTheExceptionOfAnotherThread() {
        invalidSequence = 2 * CHUNK_COUNT - 1;

        assertThatThrownBy(() -> RecordRestorer.restoreChunks(writeChunks(CHUNK_COUNT), tables))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessage("invalid record");
    }

    private List<byte[]> writeChunks(int chunkCount) {
        var encoder = new RecordChunks(tables);
        List<byte[]> chunks = new ArrayList<>();
        for (int index = 0; index < chunkCount; index++) {
            encoder.writeChanges();
            chunks.addAll(encoder.takeChunks());
        }
        return chunks;
    }

    /** Each call of {@link #writeChanges} writes the next number to every shard. */
    private final class SequenceTable implements RecordTable {
        @Override
        public int getPartitionCount() {
            return 1;
        }

        @Override
        public void writePartition(int partition, BlockSink sink) {}

        @Override
        public boolean writeChanges(BlockSink sink) {
            var block = new ByteWriter(8);
            block.writeVarint(sequence++);
            IntStream.range(0, SHARD_COUNT).forEach(shard -> sink.addBlock(shard, block));
            return true;
        }

        @Override
        public void discardChanges() {}

        @Override
        public void clearRecords() {}

        @Override
        public void restoreBlock(ByteReader block) {
            throw new AssertionError("expected the overload with a shard");
        }

        @Override
        public void restoreBlock(int shard, ByteReader block) {
            int value = (int) block.readVarint();
            if (value == invalidSequence) {
                throw new IllegalArgumentException("invalid record");
            }
            threads.add(Thread.currentThread());
            restoredByShard.computeIfAbsent(shard, _ -> new ArrayList<>()).add(value);
        }
    }
}
