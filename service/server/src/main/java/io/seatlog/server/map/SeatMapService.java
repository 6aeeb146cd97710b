package io.seatlog.server.map;

import io.grpc.ServerInterceptors;
import io.grpc.StatusException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.seatlog.api.GetSeatMapRequest;
import io.seatlog.api.PackedSeatMap;
import io.seatlog.api.ResponseSizeHeader;
import io.seatlog.api.SeatMapsGrpc;
import io.seatlog.server.access.Access;
import io.seatlog.server.access.Scope;
import io.seatlog.server.connection.ResponseStream;
import io.seatlog.server.connection.TransferLimiter;
import io.seatlog.server.grpc.GrpcService;
import io.seatlog.server.submission.InvalidInputException;

/** The gRPC service {@code SeatMaps}. */
public final class SeatMapService extends SeatMapsGrpc.SeatMapsImplBase {
    private final SeatMapReader reader;

    public SeatMapService(SeatMapReader reader) {
        this.reader = reader;
    }

    public GrpcService createService() {
        return GrpcService.create(
                () -> ServerInterceptors.intercept(this, new ResponseSizeHeader()), Access.allowScopes(Scope.READ));
    }

    @Override
    public void getSeatMap(GetSeatMapRequest request, StreamObserver<PackedSeatMap> responses) {
        var call = (ServerCallStreamObserver<PackedSeatMap>) responses;
        try {
            TransferLimiter.Permit permit = reader.reserveResponse(request, ResponseStream.CURRENT_CALL.get());
            // Exactly one of the two handlers runs.
            call.setOnCloseHandler(permit::releasePermit);
            call.setOnCancelHandler(permit::releasePermit);
            var _ = reader.readSeatMap(request).whenComplete((seatMap, failure) -> {
                if (failure != null) {
                    call.onError(failure);
                } else {
                    call.onNext(seatMap);
                    call.onCompleted();
                }
            });
        } catch (InvalidInputException exception) {
            call.onError(exception.createGrpcError());
        } catch (StatusException exception) {
            call.onError(exception);
        }
    }
}
