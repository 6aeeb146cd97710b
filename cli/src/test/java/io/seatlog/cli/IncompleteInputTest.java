package io.seatlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.ManagedChannel;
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
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Settings;
import io.seatlog.api.Command;
import io.seatlog.api.GetStatusRequest;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.client.ClientCredentials;
import io.seatlog.cluster.LocalCluster;
import io.seatlog.cluster.LocalClusterOptions;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.Setting;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Clients stall in the middle of gRPC messages. The replica has 256 MiB of direct memory, so its limit is 64 MiB. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class IncompleteInputTest {
    private static final int FRAME_BYTES = 16 << 10;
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
            awaitPingResponse();
            var _ = writer.writeSettingsAck(context, context.newPromise());
        }

        /** Starts a call, and returns once the replica has read the fragments. They must fit the flow control window. */
        void sendIncompleteMessage(int fragmentCount, int fragmentBytes) throws IOException {
            startCall(MESSAGE_BYTES);
            for (int index = 0; index < fragmentCount; index++) {
                writeData(Unpooled.wrappedBuffer(new byte[fragmentBytes]));
            }
            awaitPingResponse();
        }

        void sendCompleteMessage(byte[] message) throws IOException {
            startCall(message.length);
            writeData(Unpooled.wrappedBuffer(message));
            awaitPingResponse();
        }

        private void startCall(int messageBytes) {
            streamId += 2;
            var headers = new DefaultHttp2Headers()
                    .method("POST")
                    .scheme("http")
                    .authority(replica.host())
                    .path("/" + SeatLogGrpc.getSubmitMethod().getFullMethodName())
                    .add("content-type", "application/grpc")
                    .add("te", "trailers");
            var _ = writer.writeHeaders(context, streamId, headers, 0, false, context.newPromise());
            writeData(Unpooled.buffer().writeByte(0).writeInt(messageBytes));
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

        private void writeData(ByteBuf data) {
            var _ = writer.writeData(context, streamId, data, 0, false, context.newPromise());
        }

        private void sendFrames() throws IOException {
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
