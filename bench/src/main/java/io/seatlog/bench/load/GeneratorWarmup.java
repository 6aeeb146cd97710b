package io.seatlog.bench.load;

import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.seatlog.api.CommandBatch;
import io.seatlog.api.GetStatusRequest;
import io.seatlog.api.ReplicaStatus;
import io.seatlog.api.ResultBatch;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.api.Status;
import io.seatlog.bench.check.RequestLedger;
import io.seatlog.bench.client.LibrarySender;
import io.seatlog.bench.workload.GeneratedWorkload;
import io.seatlog.bench.workload.RequestIds;
import io.seatlog.bench.workload.WorkloadProfile;
import io.seatlog.client.ClientOptions;
import io.seatlog.client.Endpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;

/**
 * Has the JIT compile the generator and the client against a server in this process, so that their cold start does not
 * count as latency. The replicas stay cold.
 */
public final class GeneratorWarmup {
    private static final Duration ROUND_DURATION = Duration.ofMillis(700);
    // The second round recompiles the code that the end of the first one deoptimized.
    private static final int ROUND_COUNT = 3;
    private static final int SEAT_COUNT = 3_000_000;
    private static final double MAX_RATE = 300_000;

    private GeneratorWarmup() {}

    public static void warmUpGenerator(WorkloadProfile profile, double rate) throws IOException, InterruptedException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        Server server = NettyServerBuilder.forAddress(new InetSocketAddress(loopback, 0))
                .directExecutor()
                .addService(new EchoService())
                .build()
                .start();
        try {
            var workload = new GeneratedWorkload(
                    profile, 0, Math.min(rate, MAX_RATE), Duration.ZERO, ROUND_DURATION, Duration.ZERO, 1, SEAT_COUNT);
            var plan = new RegionLoad.Plan(workload, new RequestIds(0), new RequestLedger(), 0);
            List<Endpoint> endpoints = List.of(new Endpoint(loopback.getHostAddress(), server.getPort()));
            for (int round = 0; round < ROUND_COUNT; round++) {
                try (var load =
                        new RegionLoad(plan, 0, handler -> new LibrarySender(new ClientOptions(endpoints), handler))) {
                    if (load.awaitConnected(Duration.ofSeconds(10))) {
                        load.runLoad(RunClock.startAfter(Duration.ZERO));
                    }
                }
            }
        } finally {
            server.shutdownNow();
        }
    }

    /** Answers every command at once, with the statuses and value sizes of a real replica. */
    private static final class EchoService extends SeatLogGrpc.SeatLogImplBase {
        @Override
        public void getStatus(GetStatusRequest request, StreamObserver<ReplicaStatus> response) {
            response.onNext(ReplicaStatus.newBuilder().setReady(true).build());
            response.onCompleted();
        }

        @Override
        public StreamObserver<CommandBatch> submitStream(StreamObserver<ResultBatch> responses) {
            return new StreamObserver<>() {
                @Override
                public void onNext(CommandBatch batch) {
                    // A replica answers a batch in up to two parts.
                    for (int part = 0; part < 2; part++) {
                        ResultBatch.Builder results = ResultBatch.newBuilder();
                        for (int index = part; index < batch.getOwnersCount(); index += 2) {
                            int statusNumber = Status.OK_VALUE + (int) (batch.getOwners(index) % 3);
                            boolean hasExpiry = statusNumber == Status.OK_VALUE;
                            results.addSequences(batch.getFirstSequence() + index)
                                    .addStatusesValue(statusNumber)
                                    .addDetails(hasExpiry ? batch.getTtlsMs(index) << 28 : batch.getSeats(index));
                        }
                        responses.onNext(results.build());
                    }
                }

                @Override
                public void onError(Throwable failure) {
                    // The client cancels its stream when it closes.
                }

                @Override
                public void onCompleted() {
                    responses.onCompleted();
                }
            };
        }
    }
}
