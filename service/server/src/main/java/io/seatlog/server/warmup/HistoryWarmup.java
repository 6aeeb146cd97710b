package io.seatlog.server.warmup;

import io.grpc.Channel;
import io.grpc.stub.StreamObserver;
import io.seatlog.api.ChangeBatch;
import io.seatlog.api.ChangeFeedGrpc;
import io.seatlog.api.ChangeFilter;
import io.seatlog.api.GetOwnershipRequest;
import io.seatlog.api.SeatHistoryGrpc;
import io.seatlog.api.WatchRequest;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/** The part of the warm-up load that queries the feed. Without it, the first query for a seat's owner takes up to 0.5 s. */
final class HistoryWarmup implements StreamObserver<ChangeBatch> {
    private static final int STEPS_PER_QUERY = 250;
    private static final int SEAT_COUNT = 100;
    private static final long WATCH_MILLIS = 100;

    private final Channel channel;
    private final SplittableRandom random = new SplittableRandom();
    private int stepCount;

    HistoryWarmup(Channel channel) {
        this.channel = channel;
    }

    void sendQueries(long event) {
        if (++stepCount % STEPS_PER_QUERY != 0) {
            return;
        }
        int seat = random.nextInt(SEAT_COUNT);
        var request = GetOwnershipRequest.newBuilder().setSeat(seat);
        var filter = ChangeFilter.newBuilder().addSeats(seat);
        if (stepCount / STEPS_PER_QUERY % 2 == 0) {
            request.setEvent(event).setSection(0);
            filter.addEvents(event).setSection(0);
        }
        var _ = SeatHistoryGrpc.newFutureStub(channel).getOwnership(request.build());
        ChangeFeedGrpc.newStub(channel)
                .withDeadlineAfter(WATCH_MILLIS, TimeUnit.MILLISECONDS)
                .watch(WatchRequest.newBuilder().setFromOldest(true).setFilter(filter).build(), this);
    }

    @Override
    public void onNext(ChangeBatch batch) {}

    @Override
    public void onError(Throwable cause) {
        // The deadline ends each stream.
    }

    @Override
    public void onCompleted() {}
}
