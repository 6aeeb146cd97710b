package io.seatlog.core.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.chunk.Chunk;
import io.seatlog.core.checkpoint.RecordLog.Delta;
import io.seatlog.core.checkpoint.RecordLog.Image;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecordLogTest {
    @Test
    void restoreAppliesEachImageAfterTheDeltasThatItContains() {
        var records = new RecordLog(
                3,
                List.of(
                        new Image(0, 1, 105, 106, createChunks(1)),
                        new Image(1, 2, 199, 205, createChunks(2)),
                        new Image(2, 3, 300, 310, createChunks(5))),
                List.of(
                        new Delta(100, 190, 200, createChunks(3)),
                        new Delta(200, 290, 300, createChunks(4)),
                        new Delta(300, 390, 400, createChunks(6))));
        assertThat(records.listChunksForRestore()).map(Chunk::byteCount).containsExactly(1, 2, 3, 4, 5, 6);
    }

    private static List<Chunk> createChunks(int byteCount) {
        return List.of(new Chunk(0, 0, byteCount));
    }
}
