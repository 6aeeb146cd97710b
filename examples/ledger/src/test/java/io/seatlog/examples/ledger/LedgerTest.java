package io.seatlog.examples.ledger;

import static io.seatlog.examples.ledger.LedgerNode.createDeposit;
import static io.seatlog.examples.ledger.LedgerNode.createTransfer;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seatlog.command.LogStatus;
import io.seatlog.command.Outcome;
import io.seatlog.examples.ledger.Ledger.Status;
import io.seatlog.examples.ledger.LedgerNode.Receipt;
import io.seatlog.replica.Backup;
import io.seatlog.replica.Replica;
import io.seatlog.replica.ReplicaOptions;
import io.seatlog.replica.Request;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class LedgerTest {
    private static final int REPLICA_COUNT = 3;

    @TempDir
    Path directory;

    private final List<LedgerNode> nodes = new ArrayList<>();
    private final List<InetSocketAddress> peerAddresses = new ArrayList<>();
    private UUID clusterId;

    private ReplicaOptions createOptions(int index, Path dataDirectory) {
        return new ReplicaOptions(clusterId, REPLICA_COUNT, index, dataDirectory);
    }

    private void startCluster(Consumer<ReplicaOptions> initializer) throws IOException {
        clusterId = UUID.randomUUID();
        List<ServerSocket> sockets = new ArrayList<>();
        for (int index = 0; index < REPLICA_COUNT; index++) {
            sockets.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
            peerAddresses.add((InetSocketAddress) sockets.getLast().getLocalSocketAddress());
        }
        for (int index = 0; index < REPLICA_COUNT; index++) {
            ReplicaOptions options = createOptions(index, directory.resolve(clusterId + "-" + index));
            initializer.accept(options);
            sockets.get(index).close();
            nodes.add(LedgerNode.start(options, peerAddresses));
        }
    }

    @AfterEach
    void stopCluster() {
        nodes.forEach(LedgerNode::close);
        nodes.clear();
        peerAddresses.clear();
    }

    private Receipt submitRequest(int index, Request request) {
        return nodes.get(index).submitRequest(request).join();
    }

    private long readBalance(int index, long account) {
        return submitRequest(index, createDeposit(account, 0)).balance();
    }

    @Test
    void concurrentTransfersOnAllReplicasNeverOverdraw() throws IOException {
        startCluster(Replica::initializeDataDirectory);
        submitRequest(0, createDeposit(1, 100));
        List<CompletableFuture<Receipt>> transfers = IntStream.range(0, 300)
                .mapToObj(count -> nodes.get(count % REPLICA_COUNT).submitRequest(createTransfer(1, 2, 1)))
                .toList();
        assertThat(transfers.stream()
                        .map(CompletableFuture::join)
                        .filter(receipt -> receipt.status() == Status.OK)
                        .map(Receipt::balance))
                .hasSize(100)
                .doesNotHaveDuplicates();
        for (int index = 0; index < REPLICA_COUNT; index++) {
            assertThat(List.of(readBalance(index, 1), readBalance(index, 2))).containsExactly(0L, 100L);
        }
        for (Request invalid : List.of(
                createDeposit(2, Long.MAX_VALUE),
                createTransfer(2, 1, -1),
                Request.create(new byte[3], 2),
                Request.create(new byte[8]))) {
            assertThat(submitRequest(1, invalid).status()).isEqualTo(Status.INVALID);
        }
    }

    @Test
    void retryExecutesOnceAfterLostDiskAndAfterRestore() throws IOException {
        startCluster(Replica::initializeDataDirectory);
        Request deposit = createDeposit(1, 100);
        assertThat(submitRequest(0, deposit)).isEqualTo(new Receipt(Status.OK, 100));
        nodes.getFirst().close();
        nodes.set(0, LedgerNode.start(createOptions(0, directory.resolve("empty")), peerAddresses));
        assertThat(submitRequest(0, deposit)).isEqualTo(new Receipt(Status.OK, 100));
        submitRequest(1, createTransfer(1, 2, 30));

        Backup backup =
                nodes.getLast().replica().captureBackup(Duration.ofSeconds(60)).join();
        submitRequest(1, createTransfer(1, 2, 5));
        stopCluster();
        startCluster(options -> Replica.restoreDataDirectory(options, backup));
        assertThat(submitRequest(2, deposit)).isEqualTo(new Receipt(Status.OK, 100));
        assertThat(List.of(readBalance(0, 1), readBalance(1, 2))).containsExactly(70L, 30L);
    }

    @Test
    void minorityRefusesRequestsAndGivesOnlyLocalBackups() throws Exception {
        startCluster(Replica::initializeDataDirectory);
        submitRequest(0, createDeposit(1, 100));
        nodes.get(1).close();
        nodes.get(2).close();
        Replica replica = nodes.getFirst().replica();
        while (replica.getStatus().state() != LogStatus.State.NO_QUORUM) {
            Thread.sleep(10);
        }
        assertThat(replica.execute(createDeposit(1, 1), Duration.ofMillis(100))
                        .join()
                        .outcome())
                .isEqualTo(Outcome.NO_QUORUM);
        assertThatThrownBy(replica.captureBackup(Duration.ofMillis(200))::join)
                .hasCauseInstanceOf(TimeoutException.class);

        nodes.set(1, LedgerNode.start(createOptions(1, directory.resolve("empty")), peerAddresses));
        assertThatThrownBy(nodes.get(1).replica().captureLocalBackup(Duration.ofMillis(200))::join)
                .hasRootCauseMessage("the replica's disk has lost records");
        Backup backup = replica.captureLocalBackup(Duration.ofSeconds(60)).join();
        stopCluster();
        startCluster(options -> Replica.restoreDataDirectory(options, backup));
        assertThat(readBalance(2, 1)).isEqualTo(100);
    }

    @Test
    void documentedJavaLinesAreThoseOfThisExample() throws IOException {
        var source = new StringBuilder();
        try (var files = Files.walk(Path.of("src"))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                source.append(Files.readString(file));
            }
        }
        List<String> lines = Pattern.compile("```java\n(.*?)```", Pattern.DOTALL)
                .matcher(Files.readString(Path.of("../../docs/embedding.md")))
                .results()
                .flatMap(block -> block.group(1).lines())
                .map(String::strip)
                .toList();
        assertThat(lines).isNotEmpty().allMatch(source.toString()::contains);
    }
}
