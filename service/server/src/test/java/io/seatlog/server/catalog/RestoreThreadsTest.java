package io.seatlog.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RestoreThreadsTest {
    private final Set<String> threadNames = ConcurrentHashMap.newKeySet();

    @Test
    void parallelStreamsOfALargeRestoreUseOnlyItsThreads() {
        RestoreThreads.runRestore(() -> IntStream.range(0, 10_000).parallel().forEach(_ -> recordThread()), 1_000);

        assertThat(threadNames).containsExactly("seatlog-restore");
    }

    @Test
    void smallRestoreRunsOnTheCallingThread() {
        RestoreThreads.runRestore(this::recordThread, 10);

        assertThat(threadNames).containsExactly(Thread.currentThread().getName());
    }

    @Test
    void throwsTheExceptionOfTheRestore() {
        var failure = new IllegalStateException("damaged chunk");
        Runnable restore = () -> {
            throw failure;
        };

        assertThatThrownBy(() -> RestoreThreads.runRestore(restore, 1_000)).isSameAs(failure);
    }

    private void recordThread() {
        threadNames.add(Thread.currentThread().getName());
    }
}
