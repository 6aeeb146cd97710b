package io.seatlog.bench.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.seatlog.api.history.HistoryChunk;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryBacklogTest {
    private static final ByteString BATCH = ByteString.copyFrom(new byte[1 << 20]);

    private static HistoryChunk createChunk(int index) {
        var chunk = HistoryChunk.newBuilder();
        chunk.addEventsBuilder().getInstanceBuilder().setTimestampMicros(index).setBatch(BATCH);
        return chunk.build();
    }

    @Test
    void keepsTheOrderAcrossTheHeapAndSeveralFiles(@TempDir Path directory) throws Exception {
        try (var backlog = new HistoryBacklog(3 << 20, directory, 0)) {
            int takenCount = 0;
            for (int index = 0; index < 100; index++) {
                backlog.addChunk(createChunk(index));
                if (index % 10 == 0) {
                    assertThat(backlog.takeChunk()).isEqualTo(createChunk(takenCount++));
                }
            }
            while (takenCount < 100) {
                assertThat(backlog.takeChunk()).isEqualTo(createChunk(takenCount++));
            }
        }
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void waitsForTheHeapIfTheDiskIsAtItsLimit(@TempDir Path directory) throws Exception {
        try (var backlog = new HistoryBacklog(1, directory, Long.MAX_VALUE)) {
            backlog.addChunk(createChunk(1));
            Thread.currentThread().interrupt();
            assertThatThrownBy(() -> backlog.addChunk(createChunk(2))).isInstanceOf(InterruptedException.class);
            assertThat(backlog.takeChunk()).isEqualTo(createChunk(1));
        }
    }
}
