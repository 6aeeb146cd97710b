package io.seatlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthGrpc;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.seatlog.api.Command;
import io.seatlog.api.CommandBatch;
import io.seatlog.api.Operation;
import io.seatlog.api.Result;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.api.Status;
import io.seatlog.client.RequestIds;
import java.io.IOException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients stall in the middle of gRPC messages. The replica has 256 MiB of direct memory, so its limit is 64 MiB. */
@Tag("slow")
class IncompleteInputTest extends SmallReplicaFixture {
    private static final int FRAME_BYTES = StallingClient.FRAME_BYTES;
    private static final int PREFIX_BYTES = StallingClient.PREFIX_BYTES;
    private static final int LIMIT_BUFFER_COUNT = 1024;
    private static final int MESSAGE_BYTES = StallingClient.MESSAGE_BYTES;
    private static final Command LARGE_COMMAND =
            Command.newBuilder().setRequestId("0".repeat(MESSAGE_BYTES)).build();

    @Test
    void closesTheConnectionThatHoldsTheMost() throws Exception {
        // The replica logs one such warning per second, and the previous test may have caused one.
        Thread.sleep(1000);
        StallingClient smallClient = connectClient();
        smallClient.sendIncompleteMessage(1, FRAME_BYTES);
        StallingClient largeClient = connectClient();

        assertThatThrownBy(() -> {
                    for (int index = 0; index < 33; index++) {
                        largeClient.sendIncompleteMessage(128, FRAME_BYTES);
                    }
                })
                .isInstanceOf(IOException.class);

        smallClient.awaitPingResponse();
        assertThat(cluster.getLogFile(replica.name()))
                .content()
                .contains("exceed the limit of 64 MiB", ":" + largeClient.getLocalPort());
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

        // Each connection holds 2 MiB.
        assertThat(clients.stream().filter(StallingClient::isConnected).count()).isBetween(1L, 32L);
    }

    /** The first byte of a prefix, and a complete request of two bytes without a half-close. */
    @ParameterizedTest
    @ValueSource(strings = {"00", "00000000020a00"})
    void smallFramesOfStalledCallsRetainNoReceiveBuffers(String hexBytes) throws IOException {
        StallingClient client = connectClient();

        // Their receive buffers would exceed the direct memory.
        for (int index = 0; index < 8192; index++) {
            client.startCall(HealthGrpc.getCheckMethod());
            client.writeData(ByteBufUtil.decodeHexDump(hexBytes));
            client.fillReceiveBuffer();
        }

        assertThat(client.isConnected()).isTrue();
    }

    /** gRPC for Node.js ends a call with a frame of its own. The second case has as many calls as a connection can,
     * and the third those that a client has started after it has seen others end. */
    @ParameterizedTest
    @ValueSource(ints = {3000, 32_768, 33_000})
    void answersEveryUnaryCallOfABurst(int callCount) throws IOException {
        byte[] command = Command.newBuilder()
                .setRequestId(RequestIds.createRequestId().toString())
                .setOperation(Operation.RELEASE)
                .addSeats(1)
                .setOwner(1)
                .build()
                .toByteArray();
        StallingClient client = connectClient();

        for (int index = 0; index < callCount; index++) {
            client.startCall(SeatLogGrpc.getSubmitMethod());
            client.writeMessage(command, false);
        }
        client.halfCloseCalls(callCount);

        assertThat(client.readResults(callCount))
                .extracting(Result::getStatus)
                .contains(Status.NOT_HELD)
                .isSubsetOf(Status.NOT_HELD, Status.OVERLOADED);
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
    void fragmentsOfAPrefixAfterAMessageRetainNoReceiveBuffers(int fragmentCount) throws IOException {
        StallingClient client = connectClient();

        for (int callIndex = 0; callIndex < 8192 / fragmentCount; callIndex++) {
            client.startCall(SeatLogGrpc.getSubmitStreamMethod());
            for (int index = 0; index < fragmentCount; index++) {
                client.writeData(new byte[index == 0 ? PREFIX_BYTES + 1 : 1]);
                client.fillReceiveBuffer();
            }
        }

        assertThat(client.isConnected()).isTrue();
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
    void framesOfABlockedStreamDoNotCountAsReceiveBuffers() throws IOException {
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
        for (int index = 0; index < 16; index++) {
            client.startBlockedStream();
            client.writePrefix(MESSAGE_BYTES, false);
            client.writeData(new byte[MESSAGE_BYTES - 1]);
            client.awaitPingResponse();
        }

        client.setStreamWindow(Http2CodecUtil.MAX_INITIAL_WINDOW_SIZE);
        client.awaitPingResponse();

        // The streams hold 48 MiB.
        assertThatThrownBy(() -> {
                    for (int index = 0; index < 9; index++) {
                        client.sendIncompleteMessage(128, FRAME_BYTES);
                    }
                })
                .isInstanceOf(IOException.class);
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
        byte[] request = StallingClient.compressMessage(HealthCheckRequest.newBuilder()
                .setService("0".repeat(16_000))
                .build()
                .toByteArray());
        StallingClient client = connectClient();

        // Without their requests, these calls would count as 9 MiB.
        for (int index = 0; index < 4400; index++) {
            client.startCall(HealthGrpc.getWatchMethod());
            client.writeMessage(request, true);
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

        for (int index = 0; index < 64; index++) {
            client.sendIncompleteMessage(128, FRAME_BYTES);
            client.cancelCall();
        }

        assertThat(client.isConnected()).isTrue();
    }

    @Test
    void completeMessagesNoLongerCount() {
        Command command = Command.newBuilder().setRequestId("0".repeat(16_000)).build();

        for (int sentBytes = 0; sentBytes < 32 * MESSAGE_BYTES; sentBytes += command.getSerializedSize()) {
            assertThatThrownBy(() -> SeatLogGrpc.newBlockingStub(healthyChannel).submit(command))
                    .hasMessageStartingWith("INVALID_ARGUMENT");
        }
    }

    @Test
    void completeMessagesOfAnOpenStreamNoLongerCount() throws Exception {
        var padding =
                UnknownFieldSet.Field.newBuilder().addLengthDelimited(ByteString.copyFrom(new byte[MESSAGE_BYTES]));
        CommandBatch.Builder batch = CommandBatch.newBuilder()
                .setUnknownFields(UnknownFieldSet.newBuilder()
                        .addField(1000, padding.build())
                        .build());
        var stream = SeatLogGrpc.newBlockingV2Stub(healthyChannel).submitStream();

        for (long ping = 1; ping <= 32; ping++) {
            assertThat(stream.write(batch.setPing(ping).build())).isTrue();
            long pong;
            do {
                pong = stream.read().getState().getPong();
            } while (pong == 0);
            assertThat(pong).isEqualTo(ping);
        }
        stream.halfClose();
    }

    @Test
    void oversizedMessagesNoLongerCount() {
        for (int index = 0; index < 32; index++) {
            assertThatThrownBy(() -> SeatLogGrpc.newBlockingStub(healthyChannel).submit(LARGE_COMMAND))
                    .hasMessageStartingWith("RESOURCE_EXHAUSTED: the request exceeds");
        }
    }
}
