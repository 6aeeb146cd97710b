package io.seatlog.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.seatlog.api.GetStatusRequest;
import io.seatlog.api.ReplicaStatus;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.api.history.HistoryChunk;
import io.seatlog.api.history.HistoryGrpc;
import io.seatlog.api.history.StateRequest;
import io.seatlog.client.ClientCredentials;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class HistoryFollowerTest {
    /** Without traffic from the follower, a machine that has lost power would never reset the stream. */
    @Test
    void sendsRequestsWhileStreamIsSilent() throws Exception {
        var probes = new CountDownLatch(2);
        Server server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(new SeatLogGrpc.SeatLogImplBase() {
                    @Override
                    public void getStatus(GetStatusRequest request, StreamObserver<ReplicaStatus> response) {
                        probes.countDown();
                    }
                })
                .addService(new HistoryGrpc.HistoryImplBase() {
                    @Override
                    public StreamObserver<StateRequest> follow(StreamObserver<HistoryChunk> chunks) {
                        return new StreamObserver<>() {
                            @Override
                            public void onNext(StateRequest request) {}

                            @Override
                            public void onError(Throwable cause) {}

                            @Override
                            public void onCompleted() {}
                        };
                    }
                })
                .build()
                .start();
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), server.getPort());
        HistoryChecker checker = new ScriptedRun(true).checker;
        try (var follower = new HistoryFollower(
                checker.histories.getFirst(), address, ClientCredentials.PLAINTEXT, checker.findings)) {
            follower.subscribeHistory();
            assertThat(probes.await(60, TimeUnit.SECONDS)).isTrue();
        } finally {
            server.shutdownNow();
        }
    }
}
