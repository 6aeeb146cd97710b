package io.seatlog.server.map;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.seatlog.api.GetSeatMapRequest;
import io.seatlog.api.PackedSeatMap;
import io.seatlog.api.SeatMapsGrpc;
import io.seatlog.command.LogStatus;
import io.seatlog.seats.SeatInventory;
import io.seatlog.server.feed.CursorCodec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SeatMapServiceTest {
    private static final GetSeatMapRequest LARGEST_REQUEST = GetSeatMapRequest.newBuilder()
            .setSeatCount(SeatMapReader.MAX_SEATS_PER_REQUEST)
            .build();

    private volatile long watermarkMicros = 5_000_999;
    private volatile LogStatus status = createStatus(LogStatus.State.SERVING);
    private final SeatMapReader reader = new SeatMapReader(
            new SeatInventory(9_000_000),
            () -> watermarkMicros,
            () -> 7_000_000,
            new CursorCodec(new UUID(1, 2)),
            () -> status);
    private Server server;
    private ManagedChannel channel;

    @BeforeEach
    void startServer() throws IOException {
        server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                // As in FrontEnd. On a thread pool, a later call can overtake an earlier one and take its permits.
                .directExecutor()
                .addService(new SeatMapService(reader))
                .build()
                .start();
        channel = NettyChannelBuilder.forAddress(server.getListenSockets().getFirst())
                .usePlaintext()
                .flowControlWindow(65_535)
                .build();
    }

    @AfterEach
    void stopServer() {
        channel.shutdownNow();
        server.shutdownNow();
        reader.close();
    }

    private PackedSeatMap getSeatMap(GetSeatMapRequest request) {
        return SeatMapsGrpc.newBlockingStub(channel).getSeatMap(request);
    }

    private Status.Code getStatusCode() {
        try {
            getSeatMap(LARGEST_REQUEST);
            return Status.Code.OK;
        } catch (StatusRuntimeException exception) {
            return exception.getStatus().getCode();
        }
    }

    @Test
    void reportsStalenessAndRejectsInvalidRanges() {
        PackedSeatMap seatMap = getSeatMap(
                GetSeatMapRequest.newBuilder().setFirstSeat(8_999_990).build());
        assertThat(seatMap.getSeatCount()).isEqualTo(10);
        assertThat(seatMap.getAsOfMs()).isEqualTo(5000);
        assertThat(seatMap.getStalenessMs()).isEqualTo(2000);

        assertThatThrownBy(() -> getSeatMap(GetSeatMapRequest.getDefaultInstance()))
                .hasMessage("INVALID_ARGUMENT: seat_count is 9000000; expected 1 to 8000000");
        assertThatThrownBy(() -> getSeatMap(
                        GetSeatMapRequest.newBuilder().setFirstSeat(-1).build()))
                .hasMessage("INVALID_ARGUMENT: first_seat is -1; expected a seat from 0 to 8999999");
        watermarkMicros = 0;
        assertThat(getStatusCode()).isEqualTo(Status.Code.UNAVAILABLE);
    }

    private static LogStatus createStatus(LogStatus.State state) {
        return new LogStatus(state, List.of(), Map.of());
    }

    @Test
    void servesNoMapUnlessTheReplicaIsKnownNotToRejoin() {
        status = createStatus(LogStatus.State.NO_QUORUM);
        assertThat(getStatusCode()).isEqualTo(Status.Code.OK);
        status = createStatus(LogStatus.State.STARTING);
        assertThat(getStatusCode()).as("without cluster time").isEqualTo(Status.Code.UNAVAILABLE);
        status = createStatus(LogStatus.State.REJOINING);
        assertThat(getStatusCode()).isEqualTo(Status.Code.UNAVAILABLE);
        status = createStatus(LogStatus.State.STOPPING);
        assertThat(getStatusCode()).isEqualTo(Status.Code.UNAVAILABLE);
        status = null;
        assertThat(getStatusCode()).isEqualTo(Status.Code.UNAVAILABLE);
    }

    @Test
    void boundsTheResponsesOfAClientThatDoesNotRead() throws InterruptedException {
        List<ClientCall<GetSeatMapRequest, PackedSeatMap>> unreadCalls = new ArrayList<>();
        // Each call waits for a later one, so that the limit is reached by unsent responses, not by queued requests.
        while (getStatusCode() == Status.Code.OK) {
            assertThat(unreadCalls)
                    .hasSizeLessThanOrEqualTo((int) (SeatMapReader.MAX_UNSENT_BYTES_PER_CONNECTION / 2_000_000));
            var call = channel.newCall(SeatMapsGrpc.getGetSeatMapMethod(), CallOptions.DEFAULT);
            call.start(new ClientCall.Listener<>() {}, new Metadata());
            call.sendMessage(LARGEST_REQUEST);
            call.halfClose();
            unreadCalls.add(call);
        }
        assertThat(unreadCalls).hasSizeGreaterThan(20);

        unreadCalls.forEach(call -> call.cancel("the test ends", null));
        while (getStatusCode() != Status.Code.OK) {
            Thread.sleep(5);
        }
    }
}
