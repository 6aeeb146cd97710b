package io.seatlog.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class ThreadPriorityTest {
    /** Among the fields that follow the thread's name. */
    private static final int NICE_FIELD_INDEX = 16;

    @Test
    void lowersOnlyThreadsOfTheOptimizingCompiler() throws Exception {
        int initialValue = readNiceValue();

        assertThat(lowerAndReadNiceValue("C2 CompilerThread9")).isGreaterThanOrEqualTo(10);
        assertThat(lowerAndReadNiceValue("C1 CompilerThread9")).isEqualTo(initialValue);
        assertThat(readNiceValue()).isEqualTo(initialValue);
    }

    private static int lowerAndReadNiceValue(String threadName) throws Exception {
        var task = new FutureTask<>(() -> {
            ThreadPriority.lowerCompilerThreads();
            return readNiceValue();
        });
        Thread.ofPlatform().name(threadName).start(task);
        return task.get();
    }

    private static int readNiceValue() throws IOException {
        String status = Files.readString(Path.of("/proc/thread-self/stat"));
        return Integer.parseInt(status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[NICE_FIELD_INDEX]);
    }
}
