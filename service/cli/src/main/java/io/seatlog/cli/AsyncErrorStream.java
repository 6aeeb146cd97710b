package io.seatlog.cli;

import com.google.common.util.concurrent.MoreExecutors;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** A replica's standard error. A separate thread writes it, and output is dropped while nothing reads it. */
final class AsyncErrorStream extends OutputStream {
    private static final int MAX_QUEUED_WRITES = 2048;
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(2);
    private static final ThreadPoolExecutor WRITER = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_WRITES),
            Thread.ofPlatform().name("standard-error").daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());

    private final PrintStream target = System.err;

    private AsyncErrorStream() {}

    static void installStream() {
        System.setErr(new PrintStream(new AsyncErrorStream(), false, System.err.charset()));
    }

    /** Call it last before the process exits. */
    static void drainStream() {
        // Half of the timeout is spent after an interrupt, which does not end a blocked write.
        var _ = MoreExecutors.shutdownAndAwaitTermination(WRITER, DRAIN_TIMEOUT);
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
        WRITER.execute(() -> target.write(copy, 0, copy.length));
    }
}
