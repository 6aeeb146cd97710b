package io.seatlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.health.v1.HealthCheckRequest;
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
import io.seatlog.api.Command;
import io.seatlog.api.CommandBatch;
import io.seatlog.api.GetStatusRequest;
import io.seatlog.api.Operation;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.client.ClientCredentials;
import io.seatlog.cluster.LocalCluster;
import io.seatlog.cluster.LocalClusterOptions;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.Setting;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients stall in the middle of gRPC messages. The replica has 256 MiB of direct memory, so its limit is 64 MiB. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class IncompleteInputTest {
    private static final int FRAME_BYTES = 16 << 10;
    private static final int PREFIX_BYTES = 5;
    private static final int LIMIT_BUFFER_COUNT = 1024;
    private static final int MESSAGE_BYTES = 3 << 20;
    private static final Command LARGE_COMMAND =
            Command.newBuilder().setRequestId("0".repeat(MESSAGE_BYTES)).build();

    private static LocalCluster cluster;
    private static ReplicaConfig replica;
    private static ManagedChannel healthyChannel;

    private final List<StallingClient> clients = new ArrayList<>();

    @BeforeAll
    static void startReplica(@TempDir Path directory) throws Exception {
        cluster = LocalCluster.open(
                directory.resolve("data"),
                LocalClusterOptions.DEFAULTS
                        .withReplicaCount(1)
                        .withSetting(Setting.SEAT_COUNT, 100)
                        .withSetting(Setting.WARMUP_MS, 0)
                        .withJvmOptions(List.of(
                                "-XX:MaxDirectMemorySize=256m", "-XX:ErrorFile=" + directory.resolve("crash.log"))));
        replica = cluster.getConfig().replicas().getFirst();
        healthyChannel = ClientCredentials.PLAINTEXT
                .createChannelBuilder(replica.host(), replica.grpcPort())
                .build();
    }

    @AfterAll
    static void stopReplica() throws Exception {
        healthyChannel.shutdownNow();
        cluster.close();
    }

    @AfterEach
    void closeClients() throws IOException {
        for (StallingClient client : clients) {
            client.socket.close();
        }
        assertThat(SeatLogGrpc.newBlockingStub(healthyChannel)
                        .getStatus(GetStatusRequest.getDefaultInstance())
                        .getName())
                .isEqualTo(replica.name());
    }

    @Test
    void closesTheConnectionThatHoldsTheMost() throws IOException {
        StallingClient smallClient = connectClient();
        smallClient.sendIncompleteMessage(1, FRAME_BYTES);
        StallingClient largeClient = connectClient();

        assertThatThrownBy(() -> {
                    for (int index = 0; index < 16; index++) {
                        largeClient.sendIncompleteMessage(128, FRAME_BYTES);
                    }
                })
                .isInstanceOf(IOException.class);

        smallClient.awaitPingResponse();
        assertThat(cluster.getLogFile(replica.name()))
                .content()
                .contains("exceed the limit of 64 MiB", ":" + largeClient.socket.getLocalPort());
    }

    @Test
    void survivesConnectionsThatTogetherExceedTheDirectMemory() throws IOException {
        for (int index = 0; index < 160; index++) {
            try {
                connectClient().sendIncompleteMessage(128, FRAME_BYTES);
            } catch (IOException _) {
                // The connection was evicted during its own message.
            }
        }

        // Each connection counts as 8 MiB.
        assertThat(clients.stream().filter(StallingClient::isConnected).count()).isBetween(1L, 8L);
    }

    @Test
    void countsASmallFragmentAsAReceiveBuffer() throws IOException {
        StallingClient client = connectClient();

        assertThatThrownBy(() -> {
                    for (int index = 0; index < 1025; index++) {
                        client.sendIncompleteMessage(1, 1);
                    }
                })
                .isInstanceOf(IOException.class);
    }

    /** The first byte of a prefix, and a complete request of two bytes without a half-close. */
    @ParameterizedTest
    @ValueSource(strings = {"00", "00000000020a00"})
    void survivesStalledCallsThatTogetherExceedTheDirectMemory(String hexBytes) throws IOException {
        StallingClient client = connectClient();

        assertThatThrownBy(() -> {
                    for (int index = 0; index < 8192; index++) {
                        client.startCall(HealthGrpc.getCheckMethod());
                        client.writeData(ByteBufUtil.decodeHexDump(hexBytes));
                        client.fillReceiveBuffer();
                    }
                })
                .isInstanceOf(IOException.class);
    }

    @Test
    void survivesEmptyFramesThatTogetherExceedTheDirectMemory() throws IOException {
        StallingClient client = connectClient();

        for (int callIndex = 0; callIndex < 16; callIndex++) {
            client.startCall(HealthGrpc.getCheckMethod());
            for (int frameIndex = 0; frameIndex < 512; frameIndex++) {
                client.writeData(new byte[0]);
                client.fillReceiveBuffer();
            }
        }

        assertThat(client.isConnected()).isTrue();
    }

    /** The first frame also holds an empty message, which is a valid batch. */
    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void countsEachFragmentOfAPrefixAfterAMessage(int fragmentCount) throws IOException {
        StallingClient client = connectClient();

        for (int callIndex = 0; callIndex <= LIMIT_BUFFER_COUNT / fragmentCount; callIndex++) {
            client.startCall(SeatLogGrpc.getSubmitStreamMethod());
            client.writeData(new byte[PREFIX_BYTES + 1]);
            for (int index = 1; index < fragmentCount; index++) {
                client.writeData(new byte[1]);
            }
        }

        assertThat(client.isConnected()).isFalse();
    }

    @Test
    void idleStreamsDoNotCount() throws IOException {
        StallingClient client = connectClient();

        for (int index = 0; index < 2 * LIMIT_BUFFER_COUNT; index++) {
            client.startCall(SeatLogGrpc.getSubmitStreamMethod());
            client.startCall(SeatLogGrpc.getSubmitStreamMethod());
            client.writeData(new byte[1]);
            client.writeData(new byte[PREFIX_BYTES - 1]);
            client.startCall(HealthGrpc.getWatchMethod());
            client.writeMessage(new byte[0], false);
            client.halfCloseCall();
        }

        assertThat(client.isConnected()).isTrue();
    }

    @Test
    void framesOfABlockedStreamDoNotCount() throws IOException {
        StallingClient client = connectClient();
        client.setStreamWindow(0);
        client.startBlockedStream();

        for (int index = 0; index < 2 * LIMIT_BUFFER_COUNT; index++) {
            client.writeMessage(new byte[0], false);
        }

        assertThat(client.isConnected()).isTrue();
    }

    @Test
    void countsIncompleteMessagesOnceTheirStreamsAreUnblocked() throws IOException {
        StallingClient client = connectClient();
        client.setStreamWindow(0);
        for (int index = 0; index < 24; index++) {
            client.startBlockedStream();
            client.writePrefix(MESSAGE_BYTES, false);
            client.writeData(new byte[MESSAGE_BYTES - 1]);
            client.awaitPingResponse();
        }

        client.setStreamWindow(Http2CodecUtil.MAX_INITIAL_WINDOW_SIZE);

        assertThat(client.awaitDisconnection()).isTrue();
    }

    @Test
    void countsTheInputOfARejectedCallWhoseStatusIsUnsent() throws IOException {
        StallingClient client = connectClient();
        client.fillSendBuffer();

        assertThatThrownBy(() -> {
                    for (int index = 0; index < 160; index++) {
                        client.startCall("unknown.Service/Method");
                        client.writeData(new byte[2 << 20]);
                        client.halfCloseCall();
                        client.sendFrames();
                    }
                })
                .isInstanceOf(IOException.class);
    }

    @Test
    void countsACompressedRequestWithItsUncompressedSize() throws IOException {
        var compressedBytes = new ByteArrayOutputStream();
        try (var output = new GZIPOutputStream(compressedBytes)) {
            HealthCheckRequest.newBuilder()
                    .setService("0".repeat(MESSAGE_BYTES))
                    .build()
                    .writeTo(output);
        }
        StallingClient client = connectClient();

        for (int index = 0; index < 22; index++) {
            client.startCall(HealthGrpc.getWatchMethod());
            client.writeMessage(compressedBytes.toByteArray(), true);
            client.halfCloseCall();
        }

        assertThat(client.isConnected()).isFalse();
    }

    @Test
    void countsALargeUnaryRequestWithoutAHalfClose() throws IOException {
        StallingClient client = connectClient();

        assertThatThrownBy(() -> {
                    for (int index = 0; index < 22; index++) {
                        client.sendCompleteMessage(LARGE_COMMAND.toByteArray());
                    }
                })
                .isInstanceOf(IOException.class);
    }

    @Test
    void cancelledMessagesNoLongerCount() throws IOException {
        StallingClient client = connectClient();

        for (int index = 0; index < 16; index++) {
            client.sendIncompleteMessage(128, FRAME_BYTES);
            client.cancelCall();
        }

        assertThat(client.isConnected()).isTrue();
    }

    @Test
    void completeMessagesNoLongerCount() {
        for (int index = 0; index < 32; index++) {
            assertThatThrownBy(() -> SeatLogGrpc.newBlockingStub(healthyChannel).submit(LARGE_COMMAND))
                    .hasMessageStartingWith("INVALID_ARGUMENT");
        }
    }

    private StallingClient connectClient() throws IOException {
        var client = new StallingClient();
        clients.add(client);
        return client;
    }

    /** Writes HTTP/2 frames, since a gRPC client cannot send a part of a message. */
    private static final class StallingClient {
        private final Socket socket = new Socket(replica.host(), replica.grpcPort());
        private final DefaultHttp2FrameWriter writer = new DefaultHttp2FrameWriter();
        private final EmbeddedChannel frames = new EmbeddedChannel(new ChannelInboundHandlerAdapter());
        private final ChannelHandlerContext context = frames.pipeline().firstContext();
        private int streamId = 1;

        StallingClient() throws IOException {
            socket.setTcpNoDelay(true);
            var _ = context.write(Http2CodecUtil.connectionPrefaceBuf());
            var _ = writer.writeSettings(context, new Http2Settings(), context.newPromise());
            var _ = writer.writeWindowUpdate(context, 0, 1 << 30, context.newPromise());
            awaitPingResponse();
            var _ = writer.writeSettingsAck(context, context.newPromise());
        }

        /** Starts a call, and returns once the replica has read the fragments. They must fit the flow control window. */
        void sendIncompleteMessage(int fragmentCount, int fragmentBytes) throws IOException {
            startCall(SeatLogGrpc.getSubmitMethod());
            writePrefix(MESSAGE_BYTES, false);
            for (int index = 0; index < fragmentCount; index++) {
                writeData(new byte[fragmentBytes]);
            }
            awaitPingResponse();
        }

        void sendCompleteMessage(byte[] message) throws IOException {
            startCall(SeatLogGrpc.getSubmitMethod());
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

        private static byte[] createInvalidBatch(int commandCount) {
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
            var _ = writer.writeSettings(
                    context, new Http2Settings().initialWindowSize(windowBytes), context.newPromise());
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

        /** Sends nothing. Returns false if the connection stays open and silent for 20 s. */
        boolean awaitDisconnection() {
            try {
                socket.setSoTimeout(20_000);
                socket.getInputStream().transferTo(OutputStream.nullOutputStream());
                return true;
            } catch (IOException exception) {
                return !(exception instanceof SocketTimeoutException);
            }
        }

        void halfCloseCall() {
            var _ = writer.writeData(context, streamId, Unpooled.EMPTY_BUFFER, 0, true, context.newPromise());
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
                var _ = writer.writePing(context, false, roundTrip, context.newPromise());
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

        private void skipThroughPingFrame() throws IOException {
            var input = new DataInputStream(socket.getInputStream());
            int lengthAndType;
            do {
                lengthAndType = input.readInt();
                input.skipNBytes(Http2CodecUtil.FRAME_HEADER_LENGTH - Integer.BYTES + (lengthAndType >>> 8));
            } while ((byte) lengthAndType != Http2FrameTypes.PING);
        }
    }
}
