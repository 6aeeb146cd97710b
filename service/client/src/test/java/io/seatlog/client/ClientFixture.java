package io.seatlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.api.Operation;
import io.seatlog.api.Status;
import io.seatlog.client.ScriptedReplica.Payload;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Three scripted replicas and a BatchClient. Closing it checks that each command had exactly one result. */
final class ClientFixture implements ResultHandler, AutoCloseable {
    record Result(Status status, long detail, int attemptCount) {}

    static final Duration TIMEOUT = Duration.ofSeconds(30);
    static final Duration SHORT_TIMEOUT = Duration.ofMillis(300);

    final ScriptedReplica first = new ScriptedReplica();
    final ScriptedReplica second = new ScriptedReplica();
    final ScriptedReplica third = new ScriptedReplica();
    final List<ScriptedReplica> replicas = List.of(first, second, third);
    final Map<Long, Result> results = new ConcurrentHashMap<>();
    final Map<Long, String> errors = new ConcurrentHashMap<>();
    BatchClient client;

    private final Queue<Long> duplicateTags = new ConcurrentLinkedQueue<>();
    private long lastTag;

    ClientFixture() {
        // Keeps the order of the fallbacks independent of the round trips that a slow machine measures.
        second.commitLatencyMicros = 1;
        third.commitLatencyMicros = TIMEOUT.toNanos() / 1_000;
    }

    /** Returns options whose timeouts never expire in a test, so that a slow machine causes no retry. */
    ClientOptions createOptions() {
        return new ClientOptions(
                        replicas.stream().map(ScriptedReplica::getEndpoint).toList())
                .withRequestTimeout(TIMEOUT.multipliedBy(2))
                .withSilenceTimeout(TIMEOUT.multipliedBy(2))
                .withAttemptTimeout(TIMEOUT.multipliedBy(2));
    }

    void connectClient() throws InterruptedException {
        connectClient(options -> options);
    }

    void connectClient(UnaryOperator<ClientOptions> customizer) throws InterruptedException {
        client = new BatchClient(customizer.apply(createOptions()), this);
        assertThat(client.awaitConnected(TIMEOUT)).isTrue();
        // A second ping shows that the client has the answer to the first.
        waitUntil(() -> replicas.stream().allMatch(replica -> replica.pongCount.get() > 1));
    }

    /** The command of a tag. Every field depends on the tag, and the owner equals it. */
    static Payload createPayload(long tag) {
        List<Integer> seats = IntStream.rangeClosed(0, (int) (tag % 4))
                .mapToObj(i -> (int) tag * 4 + i)
                .toList();
        return new Payload(new UUID(tag, -tag), Operation.forNumber(1 + (int) (tag % 5)), seats, tag, tag + 1_000);
    }

    long allocateTag() {
        return ++lastTag;
    }

    long bufferCommand() {
        long tag = allocateTag();
        Payload payload = createPayload(tag);
        int[] seats = payload.seats().stream().mapToInt(Integer::intValue).toArray();
        client.submit(tag, tag, -tag, payload.operation(), seats, seats.length, tag, payload.ttlMillis());
        return tag;
    }

    /** Sends {@code commandCount} commands and returns the last tag. */
    long sendCommands(int commandCount) {
        for (int i = 0; i < commandCount; i++) {
            bufferCommand();
        }
        client.flush();
        return lastTag;
    }

    Result awaitResult(long tag) throws InterruptedException {
        waitUntil(() -> results.containsKey(tag));
        return results.get(tag);
    }

    Result runCommand() throws InterruptedException {
        return awaitResult(sendCommands(1));
    }

    void awaitAllResults() throws InterruptedException {
        waitUntil(() -> results.size() == lastTag);
    }

    int countRequests() {
        return replicas.stream().mapToInt(replica -> replica.requests.size()).sum();
    }

    static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(TIMEOUT);
            Thread.sleep(2);
        }
    }

    @Override
    public void onResult(long tag, Status status, long detail, int attemptCount) {
        if (results.putIfAbsent(tag, new Result(status, detail, attemptCount)) != null) {
            duplicateTags.add(tag);
        }
    }

    @Override
    public void onInvalid(long tag, String message, int attemptCount) {
        errors.put(tag, message);
        ResultHandler.super.onInvalid(tag, message, attemptCount);
    }

    @Override
    public void close() {
        if (client != null) {
            client.close();
            assertThat(client.getInFlightCount()).isZero();
        }
        replicas.forEach(ScriptedReplica::close);
        assertThat(duplicateTags).isEmpty();
        assertThat(results).hasSize((int) lastTag);
    }
}
