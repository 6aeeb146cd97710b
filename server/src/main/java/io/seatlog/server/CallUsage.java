package io.seatlog.server;

import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import java.util.function.LongConsumer;

/**
 * Estimates the memory that the input of one gRPC call retains, for {@link IncompleteInputLimiter}. Confined to the
 * connection's event loop.
 */
final class CallUsage extends ServerStreamTracer {
    // A fragment of any size is a slice that retains its whole receive buffer.
    private static final long MIN_FRAGMENT_BYTES = 64 << 10;
    // Every valid command is smaller.
    private static final long MAX_UNCOUNTED_REQUEST_BYTES = 1 << 10;
    private static final int PREFIX_BYTES = 5;

    private final LongConsumer deltaConsumer;
    private boolean clientSendsOneMessage = true;
    private boolean hasReadMessage;
    private boolean isClosed;
    // The input after the last complete message.
    private long pendingWireBytes;
    // The next two fields describe the input that gRPC has not parsed.
    private long pendingFrameCount;
    private long bodyFragmentBytes;
    private long parsedRequestBytes;
    private long reportedBytes;

    /** @param deltaConsumer receives each change of the estimate, in bytes */
    CallUsage(LongConsumer deltaConsumer) {
        this.deltaConsumer = deltaConsumer;
    }

    /** gRPC reports to a tracer neither a message's prefix nor input that the call has not requested. */
    void addFrame(int frameBytes) {
        pendingWireBytes += frameBytes;
        // A blocked stream may fill its flow control window, since ClientConnections limits the slow readers.
        boolean mayBeBlocked = hasReadMessage && !clientSendsOneMessage;
        if (!mayBeBlocked || pendingFrameCount < PREFIX_BYTES) {
            pendingFrameCount++;
            reportUsage();
        }
    }

    @Override
    public void serverCallStarted(ServerCallInfo<?, ?> call) {
        clientSendsOneMessage = call.getMethodDescriptor().getType().clientSendsOneMessage();
    }

    @Override
    public void inboundWireSize(long fragmentBytes) {
        bodyFragmentBytes += Math.max(fragmentBytes, MIN_FRAGMENT_BYTES);
        reportUsage();
    }

    @Override
    public void inboundMessageRead(int sequence, long wireBytes, long uncompressedBytes) {
        hasReadMessage = true;
        pendingWireBytes -= PREFIX_BYTES + wireBytes;
        // gRPC parses the request of a method without a request stream only when the client half-closes.
        if (!clientSendsOneMessage) {
            releaseParsedFrames();
        }
    }

    /** Call it after gRPC has received the client's last frame. */
    void recordHalfClose() {
        if (hasReadMessage && pendingWireBytes == 0) {
            releaseParsedFrames();
        }
    }

    private void releaseParsedFrames() {
        // The message's last frame can also hold the start of the next one.
        pendingFrameCount = pendingWireBytes > 0 ? 1 : 0;
        bodyFragmentBytes = 0;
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
        long directBytes = Math.max(bodyFragmentBytes, pendingFrameCount * MIN_FRAGMENT_BYTES);
        long heapBytes = parsedRequestBytes > MAX_UNCOUNTED_REQUEST_BYTES ? parsedRequestBytes : 0;
        long usedBytes = isClosed ? 0 : Math.max(directBytes, heapBytes);
        long deltaBytes = usedBytes - reportedBytes;
        if (deltaBytes != 0) {
            reportedBytes = usedBytes;
            deltaConsumer.accept(deltaBytes);
        }
    }
}
