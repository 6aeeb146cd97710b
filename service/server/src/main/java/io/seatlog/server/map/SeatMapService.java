package io.seatlog.server.map;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.seatlog.api.GetSeatMapRequest;
import io.seatlog.api.PackedSeatMap;
import io.seatlog.api.SeatMapsGrpc;
import io.seatlog.server.submission.InvalidInputException;
import java.util.concurrent.Semaphore;

/** The gRPC service {@code SeatMaps}. */
public final class SeatMapService extends SeatMapsGrpc.SeatMapsImplBase {
    /** gRPC copies each response into buffers, which stay until the client reads. */
    static final int MAX_UNSENT_BYTES = 64 << 20;

    private final SeatMapReader reader;
    private final Semaphore unsentBytePermits = new Semaphore(MAX_UNSENT_BYTES);

    public SeatMapService(SeatMapReader reader) {
        this.reader = reader;
    }

    @Override
    public void getSeatMap(GetSeatMapRequest request, StreamObserver<PackedSeatMap> responses) {
        var call = (ServerCallStreamObserver<PackedSeatMap>) responses;
        try {
            int byteCount = Math.ceilDiv(reader.checkRequest(request), SeatMapCache.SEATS_PER_BYTE);
            if (!unsentBytePermits.tryAcquire(byteCount)) {
                call.onError(Status.RESOURCE_EXHAUSTED
                        .withDescription("the seat map has its limit of " + MAX_UNSENT_BYTES + " unsent bytes")
                        .asException());
                return;
            }
            // Exactly one of the two handlers runs.
            call.setOnCloseHandler(() -> unsentBytePermits.release(byteCount));
            call.setOnCancelHandler(() -> unsentBytePermits.release(byteCount));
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
        }
    }
}
