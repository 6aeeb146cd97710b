package io.seatlog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.grpc.Status.Code;
import io.grpc.StatusException;
import io.grpc.StatusRuntimeException;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.grpc.reflection.v1.ServerReflectionRequest;
import io.seatlog.api.Command;
import io.seatlog.api.GetSeatRequest;
import io.seatlog.api.GetStatusRequest;
import io.seatlog.api.Operation;
import io.seatlog.api.ReplicaStatus;
import io.seatlog.api.Result;
import io.seatlog.api.Seat;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.api.SeatState;
import io.seatlog.api.Status;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.command.Outcome;
import io.seatlog.server.grpc.GrpcSeatService;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class GrpcUnaryTest extends FrontEndFixture {
    static Command createCommand(Operation operation, long owner, Integer... seats) {
        return Command.newBuilder()
                .setRequestId(createRequestId())
                .setOperation(operation)
                .setOwner(owner)
                .addAllSeats(List.of(seats))
                .setTtlMs(operation == Operation.HOLD || operation == Operation.EXTEND ? 600_000 : 0)
                .build();
    }

    private Seat getSeat(int seat) {
        return stub.getSeat(GetSeatRequest.newBuilder().setSeat(seat).build());
    }

    private Status submitCommand(Operation operation, long owner, Integer... seats) {
        return stub.submit(createCommand(operation, owner, seats)).getStatus();
    }

    @Test
    void executesEveryOperation() {
        long startMillis = System.currentTimeMillis();
        Result hold = stub.submit(createCommand(Operation.HOLD, 42, 0, 1));
        assertThat(hold.getExpiresAtMs()).isBetween(startMillis + 600_000, System.currentTimeMillis() + 600_000);
        assertThat(getSeat(1))
                .extracting(Seat::getState, Seat::getOwner, Seat::getExpiresAtMs)
                .containsExactly(SeatState.HELD, 42L, hold.getExpiresAtMs());
        assertThat(stub.submit(createCommand(Operation.HOLD, 43, 5, 0)))
                .extracting(Result::getStatus, Result::hasFailedSeat, Result::getFailedSeat, Result::hasExpiresAtMs)
                .containsExactly(Status.SEAT_UNAVAILABLE, true, 0, false);
        assertThat(submitCommand(Operation.EXTEND, 42, 0)).isEqualTo(Status.OK);
        assertThat(submitCommand(Operation.RELEASE, 42, 0)).isEqualTo(Status.OK);
        assertThat(getSeat(0))
                .isEqualTo(Seat.newBuilder().setState(SeatState.FREE).build());
        assertThat(submitCommand(Operation.PURCHASE, 42, 0)).isEqualTo(Status.NOT_HELD);
        assertThat(submitCommand(Operation.PURCHASE, 42, 1)).isEqualTo(Status.OK);
        assertThat(submitCommand(Operation.PURCHASE, 42, 1)).isEqualTo(Status.ALREADY_PURCHASED);
        assertThat(getSeat(1))
                .isEqualTo(Seat.newBuilder()
                        .setSeat(1)
                        .setState(SeatState.SOLD)
                        .setOwner(42)
                        .build());
        assertThat(submitCommand(Operation.REFUND, 43, 1)).isEqualTo(Status.NOT_PURCHASED);
        assertThat(submitCommand(Operation.REFUND, 42, 1)).isEqualTo(Status.OK);
    }

    @Test
    void reportsRetriesConflictsAndExpiredIds() {
        Command hold = createCommand(Operation.HOLD, 42, 1);
        Result firstResult = stub.submit(hold);
        assertThat(stub.submit(hold)).isEqualTo(firstResult);
        assertThat(stub.submit(hold.toBuilder().setOwner(43).build()).getStatus())
                .isEqualTo(Status.REQUEST_ID_CONFLICT);
        log.clockOffsetMicros = TimeUnit.MINUTES.toMicros(2);
        assertThat(stub.submit(hold).getStatus()).isEqualTo(Status.REQUEST_EXPIRED);
    }

    @Test
    void readsBeforeFirstWatermarkIsPublished() {
        log.hasWatermark = false;
        assertThat(getSeat(1).getState()).isEqualTo(SeatState.FREE);
    }

    @ParameterizedTest
    @ValueSource(longs = {-1, 1})
    void readsWhenLocalClockDiffersFromClusterTime(long offsetHours) {
        log.clockOffsetMicros = TimeUnit.HOURS.toMicros(offsetHours);
        assertThat(getSeat(1).getState()).isEqualTo(SeatState.FREE);
    }

    @ParameterizedTest
    @CsvSource({"OVERLOADED,RESOURCE_EXHAUSTED,100", "NO_QUORUM,UNAVAILABLE,500", "OUTCOME_UNKNOWN,DEADLINE_EXCEEDED,"})
    void distinguishesRefusedFromUnknown(Outcome outcome, Code expectedReadCode, String expectedDelayMillis) {
        log.forcedOutcome = outcome;
        Result result = stub.submit(createCommand(Operation.HOLD, 42, 1));
        assertThat(result.getStatus().name()).isEqualTo(outcome.name());
        assertThat(result.hasRetryAfterMs() ? "" + result.getRetryAfterMs() : null)
                .isEqualTo(expectedDelayMillis);
        var readError = catchThrowableOfType(StatusRuntimeException.class, () -> getSeat(1));
        assertThat(readError).hasMessage(expectedReadCode + ": " + outcome);
        assertThat(readError.getTrailers().get(GrpcSeatService.RETRY_DELAY_KEY)).isEqualTo(expectedDelayMillis);
    }

    @Test
    void rejectsInvalidInputWithProtoFieldNames() {
        Command hold = createCommand(Operation.HOLD, 42, 1);
        assertInvalid(() -> stub.submit(hold.toBuilder().setRequestId("x").build()), "request_id is \"x\"");
        assertInvalid(() -> stub.submit(hold.toBuilder().setOperationValue(9).build()), "operation is 9");
        assertInvalid(() -> stub.submit(hold.toBuilder().setTtlMs(-1).build()), "ttl_ms is -1");
        Integer[] seats = IntStream.range(0, 65).boxed().toArray(Integer[]::new);
        assertInvalid(() -> stub.submit(createCommand(Operation.HOLD, 42, seats)), "seats has 65 elements");
        assertInvalid(() -> getSeat(-1), "seat is -1");
        assertThat(log.getSubmittedCount()).isZero();
    }

    private static void assertInvalid(Runnable call, String expectedMessage) {
        assertThat(catchThrowableOfType(StatusRuntimeException.class, call::run))
                .hasMessageStartingWith("INVALID_ARGUMENT: " + expectedMessage);
    }

    @Test
    void answersOtherCallsAfterCancellations() throws Exception {
        log.deferResults();
        var futureStub = SeatLogGrpc.newFutureStub(channel);
        var futures = IntStream.range(0, 200)
                .mapToObj(seat -> futureStub.submit(createCommand(Operation.HOLD, 42, seat)))
                .toList();
        waitUntil(() -> log.getSubmittedCount() == futures.size());
        for (int index = 0; index < futures.size(); index += 2) {
            futures.get(index).cancel(true);
        }
        // This call follows the cancellations on the same connection.
        assertThat(stub.getStatus(GetStatusRequest.getDefaultInstance()).getReady())
                .isTrue();
        log.releaseResults();
        for (int index = 1; index < futures.size(); index += 2) {
            assertThat(futures.get(index).get().getStatus()).isEqualTo(Status.OK);
        }
    }

    @Test
    void reportsStatusAndHealth() throws InterruptedException {
        var health = HealthGrpc.newBlockingStub(channel);
        assertThat(health.check(HealthCheckRequest.getDefaultInstance()).getStatus())
                .isEqualTo(ServingStatus.SERVING);
        log.state = LogStatus.State.NO_QUORUM;
        ReplicaStatus status = stub.getStatus(GetStatusRequest.getDefaultInstance());
        assertThat(status)
                .extracting(
                        ReplicaStatus::getName,
                        ReplicaStatus::getReady,
                        ReplicaStatus::getState,
                        ReplicaStatus::getSeatCount)
                .containsExactly("sydney", false, "NO_QUORUM", InProcessLog.SEAT_COUNT);
        assertThat(status.getSuspectedReplicasList()).containsExactly("tokyo");
        assertThat(status.getMetricsMap()).hasSize(Metric.values().length).containsEntry("recoveries_total", 7L);
        waitUntil(() -> health.check(HealthCheckRequest.getDefaultInstance()).getStatus() == ServingStatus.NOT_SERVING);
    }

    @Test
    void describesServiceByReflection() throws InterruptedException, StatusException {
        var call = ServerReflectionGrpc.newBlockingV2Stub(channel).serverReflectionInfo();
        call.write(ServerReflectionRequest.newBuilder()
                .setFileContainingSymbol(SeatLogGrpc.SERVICE_NAME)
                .build());
        assertThat(call.read()
                        .getFileDescriptorResponse()
                        .getFileDescriptorProto(0)
                        .toStringUtf8())
                .contains("SubmitStream");
    }

    @Test
    void namesAddressThatIsInUse() {
        var usedAddress = new InetSocketAddress(ANY_PORT.getAddress(), frontEnd.getHttpPort());
        assertThatIOException()
                .isThrownBy(() -> FrontEnd.start(log, createOptions(usedAddress, ANY_PORT)))
                .withMessageContainingAll("gRPC", ":" + usedAddress.getPort());
        assertThatIOException()
                .isThrownBy(() -> FrontEnd.start(log, createOptions(ANY_PORT, usedAddress)))
                .withMessageContainingAll("HTTP", ":" + usedAddress.getPort());
    }

    @Test
    void finishedCallsNoLongerCount() throws InterruptedException {
        for (int index = 0; index < 256; index++) {
            stub.submit(createCommand(Operation.RELEASE, 1, 1));
        }
        waitUntilNoMemoryIsCounted();
    }
}
