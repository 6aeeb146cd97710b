package io.seatlog.server.feed;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.StatusException;
import io.seatlog.api.FeedBlock;
import java.lang.ref.SoftReference;
import org.jspecify.annotations.Nullable;

/**
 * Sends a large block in several messages. A block has all changes of a rank, and one message of tens of MiB would exceed the
 * timeout of a receiver on a slow link at every attempt. {@link BlockAssembler} joins them.
 */
final class BlockSplitter implements FeedStreams.Source<FeedBlock> {
    static final int MAX_PART_BYTES = 256 << 10;

    /** Streams that send the same block share its bytes. The key is the block's start, which has its checksum and range. */
    private static final Cache<ByteString, ByteString> SHARED_BLOCKS =
            CacheBuilder.newBuilder().weakValues().build();

    private static final int KEY_BYTES = 64;

    private final FeedStreams.Source<FeedBlock> source;
    /** Stalled streams must not exhaust the heap. Null between blocks. */
    private @Nullable SoftReference<FeedBlock> pendingMessage;

    private int offset;

    BlockSplitter(FeedStreams.Source<FeedBlock> source) {
        this.source = source;
    }

    @Override
    public @Nullable FeedBlock pollMessage() throws StatusException {
        FeedBlock message;
        if (pendingMessage == null) {
            message = source.pollMessage();
            if (message == null || message.getBlock().size() <= MAX_PART_BYTES) {
                return message;
            }
            message = shareBlock(message);
            pendingMessage = new SoftReference<>(message);
            offset = 0;
        } else {
            message = pendingMessage.get();
            if (message == null) {
                throw Status.UNAVAILABLE
                        .withDescription("the replica lacks the memory to finish this block")
                        .asException();
            }
        }
        ByteString bytes = message.getBlock();
        ByteString part = bytes.substring(offset, Math.min(bytes.size(), offset + MAX_PART_BYTES));
        offset += part.size();
        if (offset == bytes.size()) {
            pendingMessage = null;
        }
        return message.toBuilder()
                .setBlock(part)
                .setHasNextPart(pendingMessage != null)
                .build();
    }

    private static FeedBlock shareBlock(FeedBlock message) {
        ByteString bytes = message.getBlock();
        // A substring would keep the whole block reachable.
        var key = ByteString.copyFrom(bytes.substring(0, KEY_BYTES).toByteArray());
        ByteString sharedBytes = SHARED_BLOCKS.asMap().putIfAbsent(key, bytes);
        return bytes.equals(sharedBytes)
                ? message.toBuilder().setBlock(sharedBytes).build()
                : message;
    }

    @Override
    public void closeSource() {
        source.closeSource();
    }
}
