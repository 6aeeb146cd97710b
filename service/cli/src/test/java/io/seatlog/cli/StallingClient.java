package io.seatlog.cli;

import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import io.grpc.health.v1.HealthGrpc;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.DefaultHttp2FrameWriter;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Settings;
import io.seatlog.api.CommandBatch;
import io.seatlog.api.Operation;
import io.seatlog.api.Result;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.config.ReplicaConfig;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;

/** Writes HTTP/2 frames, since a gRPC client cannot send a part of a message. */
final class StallingClient implements AutoCloseable {
    static final int PREFIX_BYTES = 5;
    static final int FRAME_BYTES = 16 << 10;
    static final int MESSAGE_BYTES = 3 << 20;

    private final ReplicaConfig replica;
    private final Socket socket;
    private final DefaultHttp2FrameWriter writer = new DefaultHttp2FrameWriter();
    private final EmbeddedChannel frames = new EmbeddedChannel(new ChannelInboundHandlerAdapter());
    private final ChannelHandlerContext context = frames.pipeline().firstContext();
    private int streamId = 1;

    StallingClient(ReplicaConfig replica) throws IOException {
        this.replica = replica;
        socket = new Socket(replica.host(), replica.grpcPort());
        socket.setTcpNoDelay(true);
        var _ = context.write(Http2CodecUtil.connectionPrefaceBuf());
        var _ = writer.writeSettings(context, new Http2Settings(), context.newPromise());
        var _ = writer.writeWindowUpdate(context, 0, 1 << 30, context.newPromise());
        awaitPingResponse();
        var _ = writer.writeSettingsAck(context, context.newPromise());
    }

    /** Starts a call, and returns once the replica has read the fragments. They must fit the flow control window. */
    void sendIncompleteMessage(int fragmentCount, int fragmentBytes) throws IOException {
        // A unary call would be refused before the limit is reached.
        startCall(SeatLogGrpc.getSubmitStreamMethod());
        writePrefix(MESSAGE_BYTES, false);
        for (int index = 0; index < fragmentCount; index++) {
            writeData(new byte[fragmentBytes]);
        }
        awaitPingResponse();
    }

    void sendCompleteMessage(byte[] message) throws IOException {
        startCall(HealthGrpc.getCheckMethod());
        writeMessage(message, false);
        awaitPingResponse();
    }

    /** With a stream window of 0, the errors of these commands stay unsent, and the replica stops reading. */
    void startBlockedStream() {
        startCall(SeatLogGrpc.getSubmitStreamMethod());
        writeMessage(createInvalidBatch(2048), false);
    }

    /** Leaves more responses unread than the sockets can buffer. */
    void fillSendBuffer() throws IOException {
        setStreamWindow(Http2CodecUtil.MAX_INITIAL_WINDOW_SIZE);
        for (int index = 0; index < 8; index++) {
            startCall(SeatLogGrpc.getSubmitStreamMethod());
            writeMessage(createInvalidBatch(32_768), false);
        }
        sendFrames();
    }

    static byte[] compressMessage(byte[] message) throws IOException {
        var compressedBytes = new ByteArrayOutputStream();
        try (var output = new GZIPOutputStream(compressedBytes)) {
            output.write(message);
        }
        return compressedBytes.toByteArray();
    }

    static byte[] createInvalidBatch(int commandCount) {
        var batch = CommandBatch.newBuilder().setRequestIds(ByteString.copyFrom(new byte[16 * commandCount]));
        for (int index = 0; index < commandCount; index++) {
            batch.addOperations(Operation.OPERATION_UNSPECIFIED)
                    .addSeatCounts(0)
                    .addOwners(0)
                    .addTtlsMs(0);
        }
        return batch.build().toByteArray();
    }

    void setStreamWindow(int windowBytes) throws IOException {
        var _ = writer.writeSettings(context, new Http2Settings().initialWindowSize(windowBytes), context.newPromise());
        sendFrames();
    }

    /** Sends frames of an unknown type, which the replica ignores. */
    void fillReceiveBuffer() throws IOException {
        for (int index = 0; index < 3; index++) {
            var _ = writer.writeFrame(
                    context,
                    (byte) 0x7f,
                    streamId,
                    new Http2Flags(),
                    Unpooled.wrappedBuffer(new byte[FRAME_BYTES]),
                    context.newPromise());
        }
        sendFrames();
    }

    void startCall(MethodDescriptor<?, ?> method) {
        startCall(method.getFullMethodName());
    }

    void startCall(String methodName) {
        streamId += 2;
        var headers = new DefaultHttp2Headers()
                .method("POST")
                .scheme("http")
                .authority(replica.host())
                .path("/" + methodName)
                .add("content-type", "application/grpc")
                .add("grpc-encoding", "gzip")
                .add("te", "trailers");
        var _ = writer.writeHeaders(context, streamId, headers, 0, false, context.newPromise());
    }

    void writeMessage(byte[] message, boolean isCompressed) {
        writePrefix(message.length, isCompressed);
        writeData(message);
    }

    void writePrefix(int messageBytes, boolean isCompressed) {
        writeData(ByteBufUtil.getBytes(
                Unpooled.buffer().writeBoolean(isCompressed).writeInt(messageBytes)));
    }

    void halfCloseCall() {
        halfCloseCalls(1);
    }

    /** Half-closes the last {@code callCount} calls. */
    void halfCloseCalls(int callCount) {
        for (int id = streamId - 2 * (callCount - 1); id <= streamId; id += 2) {
            var _ = writer.writeData(context, id, Unpooled.EMPTY_BUFFER, 0, true, context.newPromise());
        }
    }

    /** Sends the pending frames, and reads responses of Submit. Flow control can split one into several frames. */
    List<Result> readResults(int resultCount) throws IOException {
        sendFrames();
        var input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        List<Result> results = new ArrayList<>();
        Map<Integer, ByteString> messagesByStream = new HashMap<>();
        while (results.size() < resultCount) {
            int lengthAndType = input.readInt();
            input.skipNBytes(1);
            int frameStreamId = input.readInt();
            var payload = ByteString.copyFrom(input.readNBytes(lengthAndType >>> 8));
            if ((byte) lengthAndType == Http2FrameTypes.DATA) {
                ByteString message = messagesByStream.merge(frameStreamId, payload, ByteString::concat);
                if (message.size() >= PREFIX_BYTES
                        && message.size()
                                == PREFIX_BYTES
                                        + message.asReadOnlyByteBuffer().slice().getInt(1)) {
                    results.add(Result.parseFrom(message.substring(PREFIX_BYTES)));
                }
            }
        }
        return results;
    }

    void cancelCall() {
        var _ = writer.writeRstStream(context, streamId, Http2Error.CANCEL.code(), context.newPromise());
    }

    boolean isConnected() {
        try {
            awaitPingResponse();
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** The second round trip follows the replica's check of the read that contained the first ping. */
    void awaitPingResponse() throws IOException {
        for (int roundTrip = 0; roundTrip < 2; roundTrip++) {
            writePing();
            sendFrames();
            skipThroughPingFrame();
        }
    }

    void writeData(byte[] data) {
        var _ = writer.writeData(context, streamId, Unpooled.wrappedBuffer(data), 0, false, context.newPromise());
    }

    void sendFrames() throws IOException {
        frames.flushOutbound();
        for (ByteBuf buffer = frames.readOutbound(); buffer != null; buffer = frames.readOutbound()) {
            byte[] bytes = ByteBufUtil.getBytes(buffer);
            buffer.release();
            socket.getOutputStream().write(bytes);
        }
    }

    void writePing() {
        var _ = writer.writePing(context, false, 0, context.newPromise());
    }

    int getLocalPort() {
        return socket.getLocalPort();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private void skipThroughPingFrame() throws IOException {
        var input = new DataInputStream(socket.getInputStream());
        int lengthAndType;
        do {
            lengthAndType = input.readInt();
            input.skipNBytes(Http2CodecUtil.FRAME_HEADER_LENGTH - Integer.BYTES + (lengthAndType >>> 8));
        } while ((byte) lengthAndType != Http2FrameTypes.PING);
    }
}
