package io.seatlog.transport;

import io.seatlog.transport.Transport.Lane;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Sends consensus-like traffic on every link and reports one-way delays.
 *
 * <p>Run it with ZGC, on the class path that {@code mvn test-compile dependency:copy-dependencies} prepares, with these
 * system properties:
 *
 * <ul>
 *   <li>{@code addresses}: every replica's host:port
 *   <li>{@code self}: runs only this replica, for separate machines
 *   <li>{@code credentials}: a directory of PEM files, which {@code generate=true} creates
 *   <li>{@code rate}, {@code seconds}: the bytes per second on each link, and the duration after the warm-up
 *   <li>{@code roundTripMillis}, {@code loss}: turn on the emulation
 *   <li>{@code carrier}: AUTO, TCP or UDP
 *   <li>{@code bulkWindowMib}: also sends catch-up traffic from replica 0 to replica 1
 * </ul>
 */
final class TransportBenchmark {
    private static final UUID CLUSTER_ID = new UUID(1, 1);
    private static final int BATCHES_PER_SECOND = 750;
    private static final int BULK_MESSAGE_BYTES = 1 << 20;
    private static final int WARMUP_SECONDS = 8;
    private static final long NOT_RECEIVED = Long.MAX_VALUE;

    private final int seconds = Integer.getInteger("seconds", 30);
    private final int bytesPerSecond = Integer.getInteger("rate", 2_500_000);
    private final int bulkWindowMib = Integer.getInteger("bulkWindowMib", 0);
    private final int messageCount = 2 * BATCHES_PER_SECOND * seconds;
    private final List<InetSocketAddress> addresses = Arrays.stream(
                    System.getProperty("addresses").split(",", -1))
            .map(text -> text.split(":", -1))
            .map(parts -> new InetSocketAddress(parts[0], Integer.parseInt(parts[1])))
            .toList();
    private final List<long[]> linkDelays = new ArrayList<>();
    private final Set<Integer> connectedPeers = ConcurrentHashMap.newKeySet();
    private final AtomicLong bulkBytes = new AtomicLong();

    public static void main(String[] arguments) throws Exception {
        TransportBenchmark benchmark = new TransportBenchmark();
        if (Boolean.getBoolean("generate")) {
            CertificateAuthority authority =
                    CertificateAuthority.create(CLUSTER_ID, Path.of(System.getProperty("credentials")));
            for (int replica = 0; replica < benchmark.addresses.size(); replica++) {
                authority.issueCredentials(replica, "replica-" + replica, List.of());
            }
        } else {
            benchmark.runReplicas();
        }
    }

    private void runReplicas() throws InterruptedException {
        Integer only = Integer.getInteger("self");
        int[] replicas = only == null ? IntStream.range(0, addresses.size()).toArray() : new int[] {only};
        List<Transport> transports =
                Arrays.stream(replicas).mapToObj(this::startTransport).toList();
        while (only != null && connectedPeers.size() < addresses.size() - 1) {
            sendToPeers(only, transports.getFirst(), new byte[1]);
            Thread.sleep(Duration.ofMillis(100));
        }
        Thread.sleep(Duration.ofSeconds(1));
        List<Thread> senders = IntStream.range(0, replicas.length)
                .mapToObj(index -> Thread.ofPlatform().start(() -> sendTraffic(replicas[index], transports.get(index))))
                .toList();
        Thread.sleep(Duration.ofSeconds(WARMUP_SECONDS));
        Duration startCpu = getCpuTime();
        long startBulkBytes = bulkBytes.get();
        Thread.sleep(Duration.ofSeconds(seconds));
        double cores = getCpuTime().minus(startCpu).toMillis() / 1e3 / seconds;
        double bulkRate = (bulkBytes.get() - startBulkBytes) / 1e6 / seconds;
        for (Thread sender : senders) {
            sender.join();
        }
        Thread.sleep(Duration.ofSeconds(4));
        transports.forEach(Transport::close);
        System.out.printf("%s cores=%.2f bulk=%.1fMB/s%n", formatDelays(only != null), cores, bulkRate);
    }

    private Transport startTransport(int self) {
        Transport transport = createTransport(self);
        long[][] delays = new long[addresses.size()][messageCount];
        for (int peer = 0; peer < addresses.size(); peer++) {
            Arrays.fill(delays[peer], NOT_RECEIVED);
            if (peer != self) {
                linkDelays.add(delays[peer]);
            }
        }
        transport.start((peer, message) -> {
            connectedPeers.add(peer);
            if (message.length == BULK_MESSAGE_BYTES) {
                bulkBytes.addAndGet(message.length);
                transport.send(peer, Lane.CONSENSUS, new byte[0]);
            } else if (message.length == 0) {
                transport.send(peer, Lane.BULK, new byte[BULK_MESSAGE_BYTES]);
            } else if (message.length > 1) {
                ByteBuffer fields = ByteBuffer.wrap(message);
                int index = fields.getInt();
                if (index >= 0 && delays[peer][index] == NOT_RECEIVED) {
                    delays[peer][index] = System.nanoTime() - fields.getLong();
                }
            }
        });
        return transport;
    }

    private Transport createTransport(int self) {
        String directory = System.getProperty("credentials");
        PeerCredentials credentials = directory == null
                ? null
                : new PeerCredentials(
                        Path.of(directory, "ca.pem"),
                        Path.of(directory, "replica-" + self + ".pem"),
                        Path.of(directory, "replica-" + self + "-key.pem"));
        TransportOptions options = new TransportOptions(CLUSTER_ID, 0, self, addresses, credentials);
        Carrier carrier = Carrier.valueOf(System.getProperty("carrier", "AUTO"));
        Integer roundTripMillis = Integer.getInteger("roundTripMillis");
        if (roundTripMillis == null) {
            return Transports.create(options, carrier);
        }
        int[][] matrix = new int[addresses.size()][addresses.size()];
        Arrays.stream(matrix).forEach(row -> Arrays.fill(row, roundTripMillis));
        NetworkEmulation emulation = new NetworkEmulation(matrix);
        emulation.setLossRatio(Double.parseDouble(System.getProperty("loss", "0")));
        return Transports.createEmulated(options, carrier, emulation);
    }

    /** Open loop with Poisson arrivals. Small messages and batches alternate, and 1% of the batches have 100 KB. */
    private void sendTraffic(int self, Transport transport) {
        SplittableRandom random = new SplittableRandom();
        int spreadBytes = Math.max(1, 2 * (bytesPerSecond / BATCHES_PER_SECOND - 3_130));
        long dueNanos = System.nanoTime();
        int firstIndex = -2 * BATCHES_PER_SECOND * WARMUP_SECONDS;
        for (int index = firstIndex; index < messageCount; index++) {
            dueNanos += (long) (random.nextExponential() * 1e9 / (2 * BATCHES_PER_SECOND));
            LockSupport.parkNanos(dueNanos - System.nanoTime());
            int batchBytes = random.nextInt(100) == 0 ? 100_000 : 2_000 + random.nextInt(spreadBytes);
            byte[] message = new byte[index % 2 == 0 ? random.nextInt(100, 200) : batchBytes];
            ByteBuffer.wrap(message).putInt(index).putLong(System.nanoTime());
            sendToPeers(self, transport, message);
            for (int sent = 0; self == 0 && index == firstIndex && sent < bulkWindowMib; sent++) {
                transport.send(1, Lane.BULK, new byte[BULK_MESSAGE_BYTES]);
            }
        }
    }

    private void sendToPeers(int self, Transport transport, byte[] message) {
        for (int peer = 0; peer < addresses.size(); peer++) {
            if (peer != self) {
                transport.send(peer, Lane.CONSENSUS, message);
            }
        }
    }

    /** Reports delay above the link's: the emulated one, or with separate clocks the least one that was seen. */
    private String formatDelays(boolean hasSeparateClocks) {
        double[] millis = linkDelays.stream()
                .flatMapToDouble(delays -> {
                    long baseNanos = hasSeparateClocks
                            ? Arrays.stream(delays).min().orElseThrow()
                            : Integer.getInteger("roundTripMillis", 0) * 500_000L;
                    return Arrays.stream(delays)
                            .mapToDouble(delay ->
                                    delay == NOT_RECEIVED ? Double.POSITIVE_INFINITY : (delay - baseNanos) / 1e6);
                })
                .sorted()
                .toArray();
        int count = millis.length;
        return "delivered=%.2f%% p50=%.2f p99=%.2f p99.9=%.2f max=%.2f ms"
                .formatted(
                        100.0 * Arrays.stream(millis).filter(Double::isFinite).count() / count,
                        millis[count / 2],
                        millis[(int) (count * 0.99)],
                        millis[(int) (count * 0.999)],
                        millis[count - 1]);
    }

    private static Duration getCpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }
}
