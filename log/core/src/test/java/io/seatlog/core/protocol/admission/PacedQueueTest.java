package io.seatlog.core.protocol.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Batch;
import io.seatlog.core.protocol.admission.PacedQueue.Entry;
import io.seatlog.core.protocol.results.JoinableListener;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PacedQueueTest {
    private final PacedQueue queue = new PacedQueue();
    private final List<Long> arrivalTimes = new ArrayList<>();

    /** The entries with an even time of arrival are current. */
    @BeforeEach
    void addEntries() {
        for (long micros = 1; micros <= 5; micros++) {
            queue.addEntry(
                    new Entry(new Batch(new byte[0], 1), new JoinableListener(_ -> {}), micros, micros % 2 == 0));
        }
        queue.addTokens(100, 1_000_000, 1_000_000);
    }

    @Test
    void releasesInOrderOfArrival() {
        queue.releaseEntries(_ -> true, this::recordEntry);
        assertThat(arrivalTimes).containsExactly(1L, 2L, 3L, 4L, 5L);
    }

    @Test
    void currentEntriesPassThoseThatWaitForTheClock() {
        queue.releaseEntries(Entry::isCurrent, this::recordEntry);
        assertThat(arrivalTimes).containsExactly(2L, 4L);
        assertThat(queue.getCommandCount()).isEqualTo(3);
    }

    @Test
    void expiresEntriesOfBothKinds() {
        assertThat(queue.expireEntries(3, this::recordEntry)).isTrue();
        assertThat(queue.expireEntries(3, this::recordEntry)).isFalse();
        assertThat(arrivalTimes).containsExactly(1L, 2L, 3L);
    }

    private void recordEntry(Entry entry) {
        arrivalTimes.add(entry.arrivalMicros());
    }
}
