package io.seatlog.cli;

import static io.seatlog.cli.InProcessCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.api.Seat;
import io.seatlog.api.SeatState;
import io.seatlog.client.Change;
import io.seatlog.client.FeedSubscription;
import io.seatlog.client.SeatClient;
import io.seatlog.client.SeatCommand;
import io.seatlog.client.SeatResult;
import java.io.ByteArrayOutputStream;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs examples/seat-copy on real replicas, and compares it with {@code get}. */
@Timeout(180)
@Tag("slow")
class SeatCopyTest {
    private static final Path SOURCE_FILE = Path.of("../../examples/seat-copy/SeatCopy.java");
    private static final int SEAT_COUNT = 60;
    private static final int FIRST_RANDOM_SEAT = 10;
    private static final Duration SHORT_TTL = Duration.ofMinutes(10);
    private static final Duration LONG_TTL = Duration.ofHours(1);

    @TempDir
    Path directory;

    @AutoClose
    private URLClassLoader loader;

    private Object copy;
    private final AtomicBoolean isLoadRunning = new AtomicBoolean(true);

    @BeforeEach
    void compileExample() throws Exception {
        var messages = new ByteArrayOutputStream();
        String[] arguments = {
            "--release",
            "17",
            "-proc:none",
            "-cp",
            System.getProperty("java.class.path"),
            "-d",
            directory.toString(),
            SOURCE_FILE.toString()
        };
        int exitCode = ToolProvider.getSystemJavaCompiler().run(null, messages, messages, arguments);
        assertThat(exitCode).as(messages.toString(UTF_8)).isZero();
        loader = new URLClassLoader(new URL[] {directory.toUri().toURL()}, SeatClient.class.getClassLoader());
        copy = loader.loadClass("SeatCopy").getConstructor().newInstance();
    }

    @Test
    void copyFromSeatMapEqualsGet() throws Exception {
        try (var cluster = new InProcessCluster(directory, SEAT_COUNT, 64, "sydney", "tokyo", "frankfurt")) {
            CompletableFuture<Void> load = startLoad(cluster);
            String cursor = (String) callCopy("loadSeatMap", cluster.client, 0, SEAT_COUNT);
            try (var feed = new FeedSubscription(cluster.createClientOptions(), cursor)) {
                assertCopyEqualsGet(cluster.client, feed, load);
            }
        }
    }

    @Test
    void copyFromBackupAndEarlierSubscriptionEqualsGet() throws Exception {
        try (var cluster = new InProcessCluster(directory, SEAT_COUNT, 64, "sydney", "tokyo", "frankfurt");
                var feed = new FeedSubscription(cluster.createClientOptions())) {
            CompletableFuture<Void> load = startLoad(cluster);
            assertThat(feed.pollChanges(TIMEOUT)).isPresent();
            Path file = directory.resolve("tour.backup");
            TestDeployment.requireSuccess(CliResult.runCommand("backup", file, "--config", directory));
            callCopy("loadExport", CliResult.runCommand("export-backup", file).output());
            assertCopyEqualsGet(cluster.client, feed, load);
        }
    }

    /** Sets seats 0 to 4 before the copy starts, and keeps changing the seats from {@link #FIRST_RANDOM_SEAT} on. */
    private CompletableFuture<Void> startLoad(InProcessCluster cluster) throws InterruptedException {
        SeatClient client = cluster.client;
        runSuccessfully(client, SeatCommand.hold(7, SHORT_TTL, 0, 3, 4));
        runSuccessfully(client, SeatCommand.hold(7, LONG_TTL, 1));
        runSuccessfully(client, SeatCommand.purchase(7, 4));
        cluster.waitForCurrentSeatMap(0);
        var random = new Random(1);
        return CompletableFuture.runAsync(
                () -> {
                    while (isLoadRunning.get()) {
                        IntStream.range(0, 20)
                                .mapToObj(_ -> client.submit(createRandomCommand(random)))
                                .toList()
                                .forEach(result -> assertThat(result.join()).isInstanceOf(SeatResult.Executed.class));
                    }
                },
                task -> Thread.ofPlatform().daemon().start(task));
    }

    private static SeatCommand createRandomCommand(Random random) {
        int firstSeat = random.nextInt(FIRST_RANDOM_SEAT, SEAT_COUNT - 1);
        int[] seats =
                IntStream.rangeClosed(firstSeat, firstSeat + random.nextInt(2)).toArray();
        Duration ttl = random.nextInt(4) == 0
                ? Duration.ofMillis(1 + random.nextInt(20))
                : SHORT_TTL.plusSeconds(random.nextInt(3000));
        return switch (random.nextInt(7)) {
            case 0, 1 -> SeatCommand.hold(1, ttl, seats);
            case 2, 3 -> SeatCommand.extend(1, ttl, seats);
            case 4 -> SeatCommand.purchase(1, seats);
            case 5 -> SeatCommand.release(1, seats);
            default -> SeatCommand.refund(1, seats);
        };
    }

    private static void runSuccessfully(SeatClient client, SeatCommand command) {
        SeatResult result = client.submit(command).join();
        assertThat(result instanceof SeatResult.Executed executed && executed.isSuccessful())
                .as("%s", result)
                .isTrue();
    }

    private void assertCopyEqualsGet(SeatClient client, FeedSubscription feed, CompletableFuture<Void> load)
            throws Exception {
        runSuccessfully(client, SeatCommand.hold(7, SHORT_TTL, 2));
        runSuccessfully(client, SeatCommand.extend(7, SHORT_TTL, 1, 2, 3));
        isLoadRunning.set(false);
        load.join();
        // Every hold of a few milliseconds expires. The last command names every seat, so it is last in the feed.
        Thread.sleep(100);
        SeatResult lastResult =
                client.release(99, IntStream.range(0, SEAT_COUNT).toArray()).join();
        long nowMillis = 0;
        while (nowMillis == 0) {
            for (Change change : feed.pollChanges(TIMEOUT).orElseThrow().listChanges()) {
                callCopy("applyChange", change);
                nowMillis =
                        change.result().equals(lastResult) ? change.timestamp().toEpochMilli() : nowMillis;
            }
        }

        for (int seatNumber = 0; seatNumber < SEAT_COUNT; seatNumber++) {
            Seat seat = client.getSeat(seatNumber).join();
            if (seat.getState() == SeatState.HELD) {
                assertThat(callCopy("getState", seatNumber, seat.getExpiresAtMs() - 1))
                        .as("%s", seat)
                        .isEqualTo(SeatState.HELD);
                assertThat(callCopy("getState", seatNumber, seat.getExpiresAtMs()))
                        .as("%s", seat)
                        .isEqualTo(SeatState.FREE);
            } else {
                assertThat(callCopy("getState", seatNumber, nowMillis))
                        .as("%s", seat)
                        .isEqualTo(seat.getState());
            }
        }
    }

    private Object callCopy(String methodName, Object... arguments) throws Exception {
        Method method = Arrays.stream(copy.getClass().getMethods())
                .filter(candidate -> candidate.getName().equals(methodName))
                .findFirst()
                .orElseThrow();
        return method.invoke(copy, arguments);
    }
}
