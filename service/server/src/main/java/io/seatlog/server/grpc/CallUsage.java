package io.seatlog.server.grpc;

import io.grpc.Context;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.seatlog.server.connection.MemoryBudget;
import io.seatlog.server.connection.ResponseStream;
import io.seatlog.server.submission.StreamCodec;
import java.util.Objects;
import java.util.function.LongConsumer;

/**
 * Counts the memory that the input of one gRPC call retains, for {@link GrpcConnectionUsage}. Confined to the
 * connection's event loop.
 */
final class CallUsage extends ServerStreamTracer {
    // Every valid command is smaller.
    private static final long MAX_UNCOUNTED_REQUEST_BYTES = 1 << 10;
    private static final int PREFIX_BYTES = 5;
    private static final int COPY_OVERHEAD_BYTES = 128;
    private static final Context.Key<CallUsage> CURRENT_CALL = Context.key("seatlog-call-usage");

    private final MemoryBudget.Account requestMemory;
    private final ResponseStream responses;
    private final LongConsumer onResponseBytes;
    private boolean clientSendsOneMessage = true;
    private boolean isClosed;
    // The input after the last complete message.
    private long pendingWireBytes;
    // A complete request that gRPC parses only when the client half-closes.
    private long unparsedRequestBytes;
    private long copiedBytes;
    private long parsedRequestBytes;
    private long reportedBytes;
    // The part of the current message that gRPC has buffered.
    private long messageWireBytes;
    private Runnable oversizedMessageListener = () -> {};

    /** @param onResponseBytes receives the size of each response, on the thread that sends it */
    CallUsage(String methodName, ResponseStream responses, LongConsumer onResponseBytes) {
        requestMemory = responses.connection().requestMemory;
        this.responses = responses;
        this.onResponseBytes = onResponseBytes;
        parsedRequestBytes = methodName.length();
    }

    /** Call it while gRPC starts a call. {@code listener} must end that call, and can run repeatedly. */
    static void setOversizedMessageListener(Runnable listener) {
        CallUsage call = CURRENT_CALL.get();
        if (call != null) {
            call.oversizedMessageListener = listener;
        }
    }

    @Override
    public Context filterContext(Context context) {
        return context.withValues(CURRENT_CALL, this, ResponseStream.CURRENT_CALL, responses);
    }

    /** Returns true, and notifies the listener, if gRPC must get no further input of this call. */
    boolean rejectOversizedMessage() {
        boolean isOversized = messageWireBytes > StreamCodec.MAX_MESSAGE_BYTES;
        if (isOversized && !isClosed) {
            oversizedMessageListener.run();
        }
        return isOversized;
    }

    /**
     * Returns the buffer to pass to gRPC, which keeps it for as long as the client delays the rest of the call. A slice
     * would retain a whole receive buffer, however small it is.
     */
    ByteBuf copyFrame(ByteBuf frame) {
        int frameBytes = frame.readableBytes();
        pendingWireBytes += frameBytes;
        copiedBytes += COPY_OVERHEAD_BYTES + frameBytes;
        reportUsage();
        var copy = new UnpooledHeapByteBuf(frame.alloc(), frameBytes, frameBytes) {
            @Override
            protected void deallocate() {
                super.deallocate();
                copiedBytes -= COPY_OVERHEAD_BYTES + frameBytes;
                reportUsage();
            }
        };
        return copy.writeBytes(frame, frame.readerIndex(), frameBytes);
    }

    @Override
    public void serverCallStarted(ServerCallInfo<?, ?> call) {
        clientSendsOneMessage = call.getMethodDescriptor().getType().clientSendsOneMessage();
        parsedRequestBytes +=
                Objects.requireNonNullElse(call.getAuthority(), "").length();
        reportUsage();
    }

    @Override
    public void outboundWireSize(long byteCount) {
        onResponseBytes.accept(byteCount);
    }

    @Override
    public void inboundWireSize(long fragmentBytes) {
        messageWireBytes += fragmentBytes;
    }

    @Override
    public void inboundMessageRead(int sequence, long wireBytes, long uncompressedBytes) {
        messageWireBytes = 0;
        pendingWireBytes -= PREFIX_BYTES + wireBytes;
        if (clientSendsOneMessage) {
            unparsedRequestBytes += wireBytes;
        }
        reportUsage();
    }

    /** Call it after gRPC has received the client's last frame. */
    void recordHalfClose() {
        unparsedRequestBytes = 0;
        reportUsage();
    }

    @Override
    public void inboundUncompressedSize(long byteCount) {
        // A service can keep the request on the heap until the call ends, as the health service's Watch does.
        if (clientSendsOneMessage) {
            parsedRequestBytes += byteCount;
            reportUsage();
        }
    }

    @Override
    public void streamClosed(Status status) {
        isClosed = true;
        reportUsage();
    }

    private void reportUsage() {
        // gRPC merges a long run of small frames, and then releases their copies.
        long inputBytes = Math.max(copiedBytes, pendingWireBytes + unparsedRequestBytes);
        long requestBytes = parsedRequestBytes > MAX_UNCOUNTED_REQUEST_BYTES ? parsedRequestBytes : 0;
        long usedBytes = isClosed ? 0 : Math.max(inputBytes, requestBytes);
        long deltaBytes = usedBytes - reportedBytes;
        if (deltaBytes != 0) {
            reportedBytes = usedBytes;
            requestMemory.addBytes(deltaBytes);
        }
    }
}
