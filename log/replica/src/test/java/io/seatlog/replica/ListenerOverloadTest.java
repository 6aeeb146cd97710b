package io.seatlog.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Batch;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.Results;
import io.seatlog.replica.StoppedReplicaCallTest.EmptyStateMachine;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ListenerOverloadTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(50);

    @Test
    void replicaWithListenerObservesCommandOfPeerWithoutOne(@TempDir Path directory) throws IOException {
        UUID clusterId = UUID.randomUUID();
        var plainOptions = new ReplicaOptions(clusterId, 2, 0, directory.resolve("plain"));
        var observerOptions = new ReplicaOptions(clusterId, 2, 1, directory.resolve("observer"));
        List.of(plainOptions, observerOptions).forEach(Replica::initializeDataDirectory);
        var observedCoordinator = new CompletableFuture<Integer>();
        var listener = new ExecutionListener() {
            @Override
            public void onExecuted(int coordinator, long timestampMicros, Batch batch, Results results) {
                observedCoordinator.complete(coordinator);
            }
        };
        List<InetSocketAddress> addresses = findFreeAddresses();
        try (Replica plain = Replica.start(plainOptions, new EmptyStateMachine(), addresses, null);
                var _ = Replica.start(observerOptions, new EmptyStateMachine(), addresses, null, listener)) {
            assertThat(plain.execute(Request.create(new byte[0], 1), TIMEOUT)).succeedsWithin(TIMEOUT);
            assertThat(observedCoordinator).succeedsWithin(TIMEOUT).isEqualTo(0);
        }
    }

    private static List<InetSocketAddress> findFreeAddresses() throws IOException {
        try (var first = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                var second = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return List.of((InetSocketAddress) first.getLocalSocketAddress(), (InetSocketAddress)
                    second.getLocalSocketAddress());
        }
    }
}
