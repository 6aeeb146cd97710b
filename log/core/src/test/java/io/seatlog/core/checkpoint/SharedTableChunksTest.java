package io.seatlog.core.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seatlog.applier.CommandApplier;
import io.seatlog.command.CorruptedStateException;
import io.seatlog.command.chunk.Chunk;
import io.seatlog.command.chunk.ChunkStore.WritePace;
import io.seatlog.core.testing.HistoryStateMachine;
import io.seatlog.core.testing.MemoryChunkStore;
import io.seatlog.core.testing.Request;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The table has one chunk for each of four seconds. */
class SharedTableChunksTest {
    private static final long SECOND = 1_000_000;
    private static final long START = 100 * SECOND;

    private final MemoryChunkStore store = new MemoryChunkStore();
    private final SharedTableChunks shared = new SharedTableChunks(store);
    private final List<byte[]> contents = captureTable();

    @Test
    void writesOnlyTheExpiredChunksAboveTheLimitAndStillReadsAll() {
        List<Chunk> chunks = shared.addChunks(contents);
        long chunkBytes = chunks.getFirst().byteCount();

        shared.writeExpiredChunks(START, 0, WritePace.UNTHROTTLED);
        assertThat(store.getWrittenBytes()).isZero();
        shared.writeExpiredChunks(START + 3 * SECOND - 1, chunkBytes, WritePace.UNTHROTTLED);

        assertThat(store.getWrittenBytes()).isEqualTo(2 * chunkBytes);
        assertThat(store.hasChunk(chunks.getLast())).isFalse();
        assertThat(shared.readChunks(chunks)).hasSize(4).containsExactlyElementsOf(contents);
    }

    @Test
    void dropsTheChunksThatNoCheckpointNames() {
        List<Chunk> chunks = shared.addChunks(contents);

        shared.retainChunks(Set.of(chunks.getLast()));

        assertThat(shared.readChunks(chunks.subList(0, 1))).isNull();
        assertThat(shared.readChunks(chunks.subList(3, 4))).containsExactly(contents.getLast());
    }

    @Test
    void servesNoChunkThatWasDamagedInMemory() {
        List<Chunk> chunks = shared.addChunks(contents);
        contents.getFirst()[20] ^= 1;

        assertThat(shared.readChunks(chunks)).isNull();
        shared.writeExpiredChunks(Long.MAX_VALUE, 0, WritePace.UNTHROTTLED);
        assertThat(shared.readChunks(chunks)).isNull();
        assertThatThrownBy(() -> shared.addChunks(contents)).isInstanceOf(CorruptedStateException.class);
    }

    private static List<byte[]> captureTable() {
        var applier = new CommandApplier(new HistoryStateMachine(), 60 * SECOND);
        for (int index = 0; index < 4; index++) {
            long timestamp = START + index * SECOND;
            applier.applyBatch(Request.createBatch(List.of(new Request("x", timestamp, 0, index))), timestamp, null);
        }
        return applier.captureRecentChunks();
    }
}
