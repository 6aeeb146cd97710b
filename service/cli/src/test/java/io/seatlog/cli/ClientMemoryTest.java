package io.seatlog.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import io.grpc.health.v1.HealthGrpc;
import io.netty.buffer.ByteBufUtil;
import io.seatlog.api.SeatLogGrpc;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Small requests that would take much memory. The replica has 256 MiB of direct memory, so each limit is 64 MiB. */
@Tag("slow")
class ClientMemoryTest extends SmallReplicaFixture {
    /** Almost 4 MiB, which compress to 4 KiB and cause 20 MB of errors. */
    private static final int MAX_BATCH_COMMANDS = 200_000;

    @Test
    void closesAConnectionWhoseCompressedBatchesCauseLargeResponses() throws IOException {
        byte[] batch = StallingClient.compressMessage(StallingClient.createInvalidBatch(MAX_BATCH_COMMANDS));
        StallingClient client = connectClient();
        client.setStreamWindow(0);

        for (int index = 0; index < 30; index++) {
            client.startCall(SeatLogGrpc.getSubmitStreamMethod());
            client.writeMessage(batch, true);
        }

        assertThat(client.isConnected()).isFalse();
    }

    /** An event loop finds many of these readable at once, before it has released the buffers of the evicted ones. */
    @Test
    void survivesCompressedBatchesOnManyConnections() throws IOException {
        byte[] batch = StallingClient.compressMessage(StallingClient.createInvalidBatch(MAX_BATCH_COMMANDS / 2));
        for (int index = 0; index < 48; index++) {
            StallingClient client = connectClient();
            client.setStreamWindow(0);
            client.startCall(SeatLogGrpc.getSubmitStreamMethod());
            client.writeMessage(batch, true);
        }

        for (StallingClient client : clients) {
            client.sendFrames();
        }

        assertThat(clients).filteredOn(StallingClient::isConnected).hasSizeLessThan(clients.size());
    }

    /** Each stream has under 32 KiB unsent, so none is a slow reader. */
    @Test
    void countsTheResponsesOfStreamsThatAreNotBlocked() throws IOException {
        byte[] batch = StallingClient.compressMessage(StallingClient.createInvalidBatch(256));
        StallingClient client = connectClient();
        client.setStreamWindow(0);

        // Each ping ends a read turn. A long one would get short refusals in place of the errors.
        for (int index = 0; index < 6000 && (index % 200 != 199 || client.isConnected()); index++) {
            client.startCall(SeatLogGrpc.getSubmitStreamMethod());
            client.writeMessage(batch, true);
        }

        assertThat(client.isConnected()).isFalse();
    }

    @Test
    void smallFramesOfABlockedStreamRetainNoReceiveBuffers() throws IOException {
        StallingClient client = connectClient();
        client.setStreamWindow(0);

        // gRPC merges a long run of small frames by itself, so they are spread over several streams.
        for (int callIndex = 0; callIndex < 16; callIndex++) {
            client.startBlockedStream();
            for (int frameIndex = 0; frameIndex < 512; frameIndex++) {
                client.writeData(new byte[1]);
                client.fillReceiveBuffer();
            }
        }

        assertThat(client.isConnected()).isTrue();
    }

    @Test
    void countsTheInputOfBlockedStreams() throws IOException {
        StallingClient client = connectClient();
        client.setStreamWindow(0);

        assertThatThrownBy(() -> {
                    for (int index = 0; index < 24; index++) {
                        client.startBlockedStream();
                        client.writeData(new byte[StallingClient.MESSAGE_BYTES]);
                        client.awaitPingResponse();
                    }
                })
                .isInstanceOf(IOException.class);
    }

    @Test
    void countsOpenCallsAndClosesConnectionsWithOnlyHealthCallsFirst() throws IOException {
        StallingClient largestClient = connectClient();
        for (int index = 0; index < 16; index++) {
            largestClient.sendIncompleteMessage(128, StallingClient.FRAME_BYTES);
        }
        List<StallingClient> watchers = List.of(connectClient(), connectClient(), connectClient());

        for (StallingClient watcher : watchers) {
            for (int index = 0; index < 7000; index++) {
                watcher.startCall(HealthGrpc.getWatchMethod());
                watcher.writeMessage(new byte[0], false);
                watcher.halfCloseCall();
            }
            var _ = watcher.isConnected();
        }

        assertThat(watchers).anyMatch(watcher -> !watcher.isConnected());
        assertThat(largestClient.isConnected()).isTrue();
    }

    /** These are fewer connections than the limit on slow readers permits. */
    @Test
    void closesHttpConnectionsWithManyUnreadResponses() throws Exception {
        byte[] requests =
                "GET /metrics HTTP/1.1\r\nHost: localhost\r\n\r\n".repeat(2048).getBytes(US_ASCII);
        try (var closer = Closer.create()) {
            List<Socket> sockets = new ArrayList<>();
            for (int index = 0; index < 30; index++) {
                sockets.add(closer.register(new Socket(replica.host(), replica.httpPort())));
            }

            assertThatThrownBy(() -> {
                        for (int round = 0; round < 200; round++) {
                            for (Socket socket : sockets) {
                                // An empty line is ignored, but writing it detects a closed connection.
                                socket.getOutputStream().write(round == 0 ? requests : "\r\n".getBytes(US_ASCII));
                            }
                            Thread.sleep(100);
                        }
                    })
                    .isInstanceOf(IOException.class);
        }
    }

    @Test
    void permitsCancellingEveryCallOnceButNoResetFlood() throws IOException {
        StallingClient client = connectClient();

        for (boolean expectedConnected : List.of(true, false)) {
            for (int index = 0; index < 32_768; index++) {
                client.startCall(HealthGrpc.getCheckMethod());
                client.cancelCall();
            }
            assertThat(client.isConnected()).isEqualTo(expectedConnected);
        }
    }

    /** An invalid prefix, an invalid protocol buffer, and a truncated message. */
    @ParameterizedTest
    @ValueSource(strings = {"ff00000000", "0000000001ff", "0000000002ff"})
    void limitsTheLogLinesOfMalformedRequests(String hexBytes) throws IOException {
        Path logFile = cluster.getLogFile(replica.name());
        long initialBytes = Files.size(logFile);
        StallingClient client = connectClient();

        for (int index = 0; index < 5000; index++) {
            client.startCall(HealthGrpc.getCheckMethod());
            client.writeData(ByteBufUtil.decodeHexDump(hexBytes));
            client.halfCloseCall();
        }
        client.awaitPingResponse();

        assertThat(Files.size(logFile) - initialBytes).isLessThan(100_000);
    }
}
