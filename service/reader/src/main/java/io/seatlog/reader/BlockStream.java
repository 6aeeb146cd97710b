package io.seatlog.reader;

import com.google.common.base.Throwables;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import io.seatlog.api.FeedBlock;
import io.seatlog.feed.BlockCodec;
import io.seatlog.feed.ChangeBlock;
import io.seatlog.server.feed.BlockAssembler;
import io.seatlog.server.feed.StateReplayer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;

/** The blocks of one source. A thread of its own receives and decodes them, a little ahead of the one that takes them. */
final class BlockStream implements AutoCloseable {
    /** A voter with a quorum sends a block at least every 60 ms. */
    static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(1);

    /** For a source of release 0.5.0: the most that one predecessor can raise a rank. */
    private static final long UNSTATED_RANK_LEAD_MICROS = 1_000_000;

    private static final int MAX_PREPARED_BLOCKS = 2;

    /**
     * @param clusterMicros the source's time when it sent the block
     * @param backlogMicros how far its feed extended beyond the block then
     * @param completeMicros see {@link io.seatlog.feed.CompleteTimes}
     */
    record Item(StateReplayer.PreparedBlock prepared, long clusterMicros, long backlogMicros, long completeMicros) {}

    private final BlockingClientCall<?, FeedBlock> call;
    private final StateReplayer replayer;
    private final ExecutorService decoder = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("feed-decoder").factory());
    private final Queue<Future<Item>> items = new ArrayDeque<>();
    private long waitedNanos;

    BlockStream(BlockingClientCall<?, FeedBlock> call, StateReplayer replayer) {
        this.call = call;
        this.replayer = replayer;
    }

    Item takeBlock() throws IOException, StatusException, InterruptedException {
        while (items.size() <= MAX_PREPARED_BLOCKS) {
            items.add(decoder.submit(this::receiveBlock));
        }
        long startNanos = System.nanoTime();
        try {
            return items.remove().get();
        } catch (ExecutionException exception) {
            Throwable cause = Objects.requireNonNull(exception.getCause());
            Throwables.throwIfInstanceOf(cause, StatusException.class);
            Throwables.throwIfUnchecked(cause);
            throw new IOException(cause.getMessage(), cause);
        } finally {
            waitedNanos += System.nanoTime() - startNanos;
        }
    }

    /** Returns for how long {@link #takeBlock} has waited since the last call. */
    long takeWaitedNanos() {
        long nanos = waitedNanos;
        waitedNanos = 0;
        return nanos;
    }

    private Item receiveBlock() throws IOException, StatusException, InterruptedException {
        FeedBlock message;
        try {
            message = BlockAssembler.readBlock(call, SILENCE_TIMEOUT);
        } catch (TimeoutException exception) {
            throw new IOException("no block within " + SILENCE_TIMEOUT.toMillis() + " ms", exception);
        }
        if (message == null) {
            throw new IOException("the stream has ended");
        }
        ChangeBlock block =
                BlockCodec.decodeBlock(ByteBuffer.wrap(message.getBlock().toByteArray()));
        return new Item(
                replayer.prepareBlock(block),
                message.getClusterMicros(),
                message.getBacklogMicros(),
                message.hasCompleteMicros()
                        ? message.getCompleteMicros()
                        : block.throughMicros() - UNSTATED_RANK_LEAD_MICROS);
    }

    @Override
    public void close() {
        decoder.shutdownNow();
    }
}
