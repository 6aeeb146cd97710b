package io.seatlog.server.feed;

import com.google.protobuf.ByteString;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import io.seatlog.api.FeedBlock;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Receives the blocks of a stream whose request has set {@code accepts_parts}. */
public final class BlockAssembler {
    private BlockAssembler() {}

    /**
     * Returns a message with a whole block, or null at the end of the stream.
     *
     * @param timeout for each part
     */
    public static @Nullable FeedBlock readBlock(BlockingClientCall<?, FeedBlock> call, Duration timeout)
            throws StatusException, TimeoutException, InterruptedException {
        ByteString bytes = ByteString.EMPTY;
        while (true) {
            FeedBlock message = call.read(timeout.toNanos(), TimeUnit.NANOSECONDS);
            if (message == null) {
                return null;
            }
            bytes = bytes.concat(message.getBlock());
            if (!message.getHasNextPart()) {
                return message.toBuilder().setBlock(bytes).build();
            }
        }
    }
}
