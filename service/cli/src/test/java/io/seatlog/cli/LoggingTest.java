package io.seatlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.server.warmup.Warmup;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class LoggingTest {
    private static final String MARKER = "logging-test";

    private static String captureLog(ThreadGroup group, Runnable action) throws InterruptedException {
        PrintStream original = System.err;
        var captured = new ByteArrayOutputStream();
        System.setErr(new PrintStream(captured, true, UTF_8));
        try {
            Thread.ofPlatform().group(group).start(action).join();
        } finally {
            System.setErr(original);
        }
        return captured.toString(UTF_8);
    }

    @Test
    void grpcTransportWarningHasNoStackTrace() throws InterruptedException {
        var failure = new IOException("stream closed", new IOException("reset"));
        String log = captureLog(
                new ThreadGroup("other"),
                () -> LoggerFactory.getLogger("io.grpc.netty.NettyServerHandler")
                        .warn(MARKER, failure));
        assertThat(log)
                .contains(MARKER + " java.io.IOException: stream closed\n")
                .doesNotContain("LoggingTest.java");
    }

    @Test
    void warmupClusterLogsOnlyErrors() throws InterruptedException {
        Runnable action = () -> List.of(
                        LoggerFactory.getLogger("io.seatlog.replica.Replica"), LoggerFactory.getLogger(Warmup.class))
                .forEach(logger -> {
                    logger.info(MARKER);
                    logger.warn(MARKER);
                    logger.error(MARKER);
                });
        assertThat(captureLog(new ThreadGroup(Warmup.THREAD_GROUP_NAME), action))
                .contains("ERROR Replica: " + MARKER, "INFO  Warmup: " + MARKER)
                .doesNotContain("INFO  Replica: " + MARKER, "WARN  Replica: " + MARKER);
        assertThat(captureLog(new ThreadGroup("other"), action)).contains("INFO  Replica: " + MARKER);
    }
}
