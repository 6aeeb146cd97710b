package io.seatlog.server.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seatlog.server.submission.InvalidInputException;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class CursorCodecTest {
    private static final CursorCodec CURSORS = new CursorCodec(new UUID(1, 2));

    @Test
    void readsCursorWrittenByEarlierReleases() throws Exception {
        assertThat(CURSORS.parseCursor("AQAAAAMABmUXKJiAAAjXyu4")).isEqualTo(1_800_000_000_000_000L);
    }

    @Test
    void rejectsDamagedAndForeignCursors() throws Exception {
        String cursor = CURSORS.formatCursor(42);
        assertThat(CURSORS.parseCursor(cursor + "\r\n")).isEqualTo(42);
        for (String text : List.of("?", cursor.substring(1), cursor.substring(0, 10) + "z" + cursor.substring(11))) {
            assertThatThrownBy(() -> CURSORS.parseCursor(text))
                    .isInstanceOf(InvalidInputException.class)
                    .hasMessageContainingAll("cursor is", text, "unmodified");
        }
        assertThatThrownBy(() -> new CursorCodec(new UUID(1, 3)).parseCursor(cursor))
                .hasMessageContaining("a cursor of this cluster");
    }
}
