package io.seatlog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.grpc.reflection.v1.ServerReflectionRequest;
import io.grpc.stub.MetadataUtils;
import io.seatlog.api.CommandBatch;
import io.seatlog.api.GetStatusRequest;
import io.seatlog.api.Operation;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.server.submission.RequestIds;
import io.seatlog.server.submission.StreamCodec;
import java.io.ByteArrayInputStream;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

@Tag("slow")
class GrpcRequestLimitTest extends FrontEndFixture {
    static Stream<MethodDescriptor<?, ?>> listSmallMethods() {
        return Stream.of(
                        SeatLogGrpc.getServiceDescriptor(),
                        HealthGrpc.getServiceDescriptor(),
                        ServerReflectionGrpc.getServiceDescriptor())
                .flatMap(service -> service.getMethods().stream())
                .filter(method -> !method.equals(SeatLogGrpc.getSubmitStreamMethod()));
    }

    /** Empty groups of the unknown field 15. A parser that keeps them allocates 200 times their size. */
    private static byte[] createUnknownGroups(int byteCount) {
        var message = new byte[byteCount / 180 * 180];
        for (int index = 0; index < message.length; index++) {
            message[index] = (byte) (index % 180 < 90 ? 0x7b : 0x7c);
        }
        return message;
    }

    private Status sendRequest(MethodDescriptor<?, ?> method, byte[] message, String compression) throws Exception {
        var call = channel.newCall(
                method.toBuilder(StreamCodec.RAW_MARSHALLER, StreamCodec.RAW_MARSHALLER)
                        .build(),
                CallOptions.DEFAULT.withCompression(compression).withDeadlineAfter(Duration.ofSeconds(20)));
        var finalStatus = new CompletableFuture<Status>();
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onClose(Status status, Metadata trailers) {
                        finalStatus.complete(status);
                    }
                },
                new Metadata());
        call.request(2);
        call.sendMessage(new ByteArrayInputStream(message));
        call.halfClose();
        return finalStatus.get();
    }

    @ParameterizedTest
    @MethodSource("listSmallMethods")
    void rejectsALargeRequestBeforeParsingIt(MethodDescriptor<?, ?> method) throws Exception {
        for (String compression : List.of("gzip", "identity")) {
            for (int byteCount : List.of(17 << 10, 5 << 20)) {
                Status status = sendRequest(method, createUnknownGroups(byteCount), compression);
                assertThat(status.getCode()).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
                assertThat(status.getDescription()).contains("16384");
            }
        }
    }

    @ParameterizedTest
    @MethodSource("listSmallMethods")
    void reportsAMalformedRequestAsInvalid(MethodDescriptor<?, ?> method) throws Exception {
        assertThat(sendRequest(method, new byte[] {-1}, "identity").getCode()).isEqualTo(Status.Code.INVALID_ARGUMENT);
    }

    @Test
    void discardsTheUnknownFieldsOfASmallRequest() throws Exception {
        var call = ServerReflectionGrpc.newBlockingV2Stub(channel).serverReflectionInfo();
        call.write(ServerReflectionRequest.newBuilder()
                .setListServices("")
                .setUnknownFields(UnknownFieldSet.parseFrom(createUnknownGroups(180)))
                .build());
        assertThat(call.read().getOriginalRequest().getUnknownFields().asMap()).isEmpty();
    }

    @Test
    void discardsTheUnknownFieldsOfABatch() throws Exception {
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        long initialBytes = threads.getTotalThreadAllocatedBytes();

        sendRequest(SeatLogGrpc.getSubmitStreamMethod(), createUnknownGroups(1 << 20), "gzip");

        assertThat(threads.getTotalThreadAllocatedBytes() - initialBytes).isLessThan(100 << 20);
    }

    @Test
    void repeatsOnlyTheStartOfAnUnknownServiceName() {
        var request =
                HealthCheckRequest.newBuilder().setService("\1".repeat(2000)).build();

        Status status = Status.fromThrowable(
                catchThrowable(() -> HealthGrpc.newBlockingStub(channel).check(request)));

        assertThat(status.getCode()).isEqualTo(Status.Code.NOT_FOUND);
        assertThat(status.getDescription()).hasSizeLessThanOrEqualTo(512);
    }

    @Test
    void repeatsNoLongMethodName() throws Exception {
        MethodDescriptor<?, ?> method = SeatLogGrpc.getGetStatusMethod().toBuilder()
                .setFullMethodName("service/" + "m".repeat(2000))
                .build();

        Status status = sendRequest(method, new byte[0], "identity");

        assertThat(status.isOk()).isFalse();
        assertThat(status.getDescription()).doesNotContain("m".repeat(512));
    }

    @Test
    void acceptsOtherLongHeaders() {
        var headers = new Metadata();
        headers.put(Metadata.Key.of("baggage", Metadata.ASCII_STRING_MARSHALLER), "b".repeat(4000));

        assertThat(stub.withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers))
                        .getStatus(GetStatusRequest.getDefaultInstance())
                        .getName())
                .isEqualTo("sydney");
    }

    @ParameterizedTest
    @CsvSource({"identity, 4194305", "identity, 40000000", "gzip, 4194305"})
    void endsAStreamWithAnOversizedBatchAfterItsPendingResults(String compression, int byteCount) throws Exception {
        UUID requestId = UUID.fromString(createRequestId());
        log.deferResults();
        var call = SeatLogGrpc.newBlockingV2Stub(channel)
                .withCompression(compression)
                .submitStream();
        call.write(CommandBatch.newBuilder()
                .setRequestIds(ByteString.copyFrom(ByteBuffer.allocate(RequestIds.BYTES)
                        .putLong(requestId.getMostSignificantBits())
                        .putLong(requestId.getLeastSignificantBits())
                        .array()))
                .addOperations(Operation.RELEASE)
                .addSeatCounts(1)
                .addSeats(1)
                .addOwners(1)
                .addTtlsMs(0)
                .build());
        waitUntil(() -> log.getSubmittedCount() > 0);

        // The field's tag and length take 5 bytes.
        call.write(CommandBatch.newBuilder()
                .setRequestIds(ByteString.copyFrom(new byte[byteCount - 5]))
                .build());
        call.halfClose();
        waitForStableSubmittedCount();
        log.releaseResults();

        assertThat(call.read().getStatusesList()).containsExactly(io.seatlog.api.Status.NOT_HELD);
        assertThatThrownBy(call::read).hasMessageContainingAll("RESOURCE_EXHAUSTED", "4194304");
    }
}
