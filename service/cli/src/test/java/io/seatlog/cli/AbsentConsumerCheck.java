package io.seatlog.cli;

import static com.google.common.base.Preconditions.checkState;

import io.seatlog.api.ChangeBatch;
import io.seatlog.api.GetOwnershipRequest;
import io.seatlog.api.Operation;
import io.seatlog.api.Status;
import io.seatlog.client.BatchClient;
import io.seatlog.client.Changes;
import io.seatlog.client.ClientOptions;
import io.seatlog.client.Endpoint;
import io.seatlog.client.FeedQuery;
import io.seatlog.client.FeedSubscription;
import io.seatlog.client.SeatClient;
import io.seatlog.cluster.Fault;
import io.seatlog.cluster.LocalCluster;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Saves a cursor, and runs a load through a rolling restart, a power loss of all replicas and the loss of two disks. It then checks
 * that the feed after the cursor has exactly the successful commands, once each and in an order that is valid for every seat.
 * Arguments: the {@code cluster.toml} of a new local cluster, commands per second, and seconds.
 *
 * <p>Even commands hold 1 to 4 seats for 5 s, 30% of them among 2,000 hot seats. Odd ones end the hold of a second earlier.
 */
public final class AbsentConsumerCheck {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final int HOT_SEAT_COUNT = 2_000;
    private static final long TTL_MILLIS = 5_000;
    private static final long ID_MASK = (1L << 62) - 1;
    private static final long ID_FACTOR = 0x1E3779B97F4A7C15L;
    private static final long INVERSE_ID_FACTOR = BigInteger.valueOf(ID_FACTOR)
            .modInverse(BigInteger.ONE.shiftLeft(62))
            .longValue();

    private enum Outcome {
        PENDING,
        SUCCESSFUL,
        FAILED,
        REFUSED,
        UNKNOWN
    }

    private final LocalCluster cluster;
    private final List<String> names;
    private final int seatCount;
    private final int rate;
    /** The ordinal of each command's {@link Outcome}. */
    private final byte[] outcomes;

    private long startNanos;

    private AbsentConsumerCheck(LocalCluster cluster, int rate, int seconds) {
        this.cluster = cluster;
        this.rate = rate;
        names = cluster.getConfig().getReplicaNames();
        seatCount = cluster.getConfig().getSeatCount();
        outcomes = new byte[Math.multiplyExact(rate, seconds)];
    }

    public static void main(String[] arguments) throws Exception {
        ExecutorService threads =
                Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
        try (LocalCluster cluster = LocalCluster.attach(Path.of(arguments[0]))) {
            new AbsentConsumerCheck(cluster, Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]))
                    .runCheck(threads);
        }
    }

    private void runCheck(ExecutorService threads) throws Exception {
        String cursor;
        try (var feed = new FeedSubscription(createOptions(names))) {
            cursor = feed.pollChanges(TIMEOUT).orElseThrow().cursor();
        }
        List<String> shuffledNames = new ArrayList<>(names);
        Collections.shuffle(shuffledNames);
        startNanos = System.nanoTime();
        List<Future<?>> loads = IntStream.range(0, names.size())
                .<Future<?>>mapToObj(region -> threads.submit(() -> runLoad(region)))
                .toList();
        applyFaults(shuffledNames.subList(0, 2));
        for (Future<?> load : loads) {
            load.get();
        }
        long[] counts = new long[Outcome.values().length];
        for (byte outcome : outcomes) {
            counts[outcome]++;
        }
        Arrays.stream(Outcome.values())
                .forEach(outcome -> System.out.printf("%s %,d; ", outcome, counts[outcome.ordinal()]));
        System.out.println();
        printExecutedShares();
        checkState(counts[Outcome.SUCCESSFUL.ordinal()] > outcomes.length / 10, "too few commands have succeeded");

        cluster.awaitWarmup();
        long endMicros = (System.currentTimeMillis() + 2_000) * 1000;
        // The first two have lost their disks.
        List<Callable<BitSet>> reads = shuffledNames.subList(0, 3).stream()
                .<Callable<BitSet>>map(name -> () -> checkFeed(name, cursor, endMicros))
                .toList();
        List<Future<BitSet>> feeds = threads.invokeAll(reads);
        BitSet indexes = feeds.getFirst().get();
        for (Future<BitSet> feed : feeds) {
            checkState(feed.get().equals(indexes), "the feeds differ in commands with unknown outcomes");
        }
        System.out.println("each feed has every successful command once, in order");
        String name = shuffledNames.get(2);
        try (Stream<Path> files =
                Files.list(cluster.getConfigFile().resolveSibling(name).resolve("feed"))) {
            System.out.printf(
                    "%.1f bytes per change%n",
                    (double) files.mapToLong(file -> file.toFile().length()).sum() / indexes.cardinality());
        }
        measureHistories(name, endMicros);
    }

    /** Shows whether the cluster took the whole load between the faults. */
    private void printExecutedShares() {
        System.out.print("percent of the commands with an executed result, per 10 s:");
        for (int start = 0; start < outcomes.length; start += 10 * rate) {
            int end = Math.min(outcomes.length, start + 10 * rate);
            long executedCount = IntStream.range(start, end)
                    .filter(index -> outcomes[index] == Outcome.SUCCESSFUL.ordinal()
                            || outcomes[index] == Outcome.FAILED.ordinal())
                    .count();
            System.out.printf(" %d", 100 * executedCount / (end - start));
        }
        System.out.println();
    }

    private ClientOptions createOptions(List<String> replicaNames) {
        return new ClientOptions(replicaNames.stream()
                .map(cluster.getConfig()::getReplica)
                .map(replica -> new Endpoint(replica.host(), replica.grpcPort()))
                .toList());
    }

    private void applyFaults(List<String> wipedNames) throws Exception {
        waitForProgress(0.15);
        cluster.applyFault(Fault.of(Fault.Action.ROLLING_RESTART));
        printEvent("rolling restart");
        waitForProgress(0.5);
        restartAfterFault(Fault.Action.POWER_LOSS, names);
        waitForProgress(0.75);
        restartAfterFault(Fault.Action.WIPE, wipedNames);
    }

    private void waitForProgress(double ratio) throws InterruptedException {
        Thread.sleep(Math.max(
                0, (long) (ratio * 1000 * outcomes.length / rate) - (System.nanoTime() - startNanos) / 1_000_000));
    }

    private void restartAfterFault(Fault.Action action, List<String> targets) throws Exception {
        cluster.applyFault(new Fault(0, action, targets, 0));
        cluster.applyFault(new Fault(0, Fault.Action.RESTART, targets, 0));
        cluster.awaitReady(targets);
        printEvent(action + " of " + targets);
    }

    private void printEvent(String description) {
        System.out.printf("%d s: ready after the %s%n", (System.nanoTime() - startNanos) / 1_000_000_000, description);
    }

    private boolean runLoad(int region) throws InterruptedException {
        List<String> nearestFirst = new ArrayList<>(names);
        Collections.rotate(nearestFirst, -region);
        var resultCount = new AtomicLong();
        long submittedCount = 0;
        int[] seats = new int[4];
        try (var client = new BatchClient(createOptions(nearestFirst), (tag, status, _, _) -> {
            outcomes[(int) tag] = (byte) classifyStatus(status).ordinal();
            resultCount.incrementAndGet();
        })) {
            for (int index = region; index < outcomes.length; Thread.sleep(1)) {
                long dueIndex = Math.min(outcomes.length, (System.nanoTime() - startNanos) / 1000 * rate / 1_000_000);
                long requestIdHigh = System.currentTimeMillis() << 16 | 0x7000;
                for (; index < dueIndex; index += names.size(), submittedCount++) {
                    boolean isHold = index % 2 == 0;
                    var values = new SplittableRandom((isHold ? index : index - 1 - rate / 2 * 2) / 2);
                    long owner = values.nextLong(1, 1L << 32);
                    int firstSeat = values.nextInt(values.nextInt(10) < 3 ? HOT_SEAT_COUNT : seatCount - seats.length);
                    Arrays.setAll(seats, offset -> firstSeat + offset);
                    int count = values.nextInt(10) < 8 ? values.nextInt(1, 3) : values.nextInt(3, 5);
                    boolean isPurchase = firstSeat >= HOT_SEAT_COUNT + seats.length && values.nextInt(1000) == 0;
                    Operation operation = isHold ? Operation.HOLD : isPurchase ? Operation.PURCHASE : Operation.RELEASE;
                    client.submit(
                            index,
                            requestIdHigh,
                            Long.MIN_VALUE | (index * ID_FACTOR & ID_MASK),
                            operation,
                            seats,
                            count,
                            owner,
                            isHold ? TTL_MILLIS : 0);
                }
                client.flush();
            }
            while (resultCount.get() < submittedCount) {
                Thread.sleep(10);
            }
        }
        return true;
    }

    private static Outcome classifyStatus(Status status) {
        return switch (status) {
            case OK -> Outcome.SUCCESSFUL;
            case SEAT_UNAVAILABLE, NOT_HELD, ALREADY_PURCHASED -> Outcome.FAILED;
            case OVERLOADED, NO_QUORUM -> Outcome.REFUSED;
            default -> Outcome.UNKNOWN;
        };
    }

    /** Returns the indexes of the commands in the feed of the replica {@code name}. */
    private BitSet checkFeed(String name, String cursor, long endMicros) throws Exception {
        var indexes = new BitSet(outcomes.length);
        long[] ownersAndExpiries = new long[2 * seatCount];
        long readStartNanos = System.nanoTime();
        try (var feed = new FeedSubscription(
                createOptions(List.of(name)), FeedQuery.startAfter(cursor).withoutFailedCommands())) {
            for (long cursorMicros = 0; cursorMicros < endMicros; ) {
                Changes changes = feed.pollChanges(TIMEOUT).orElseThrow();
                changes.batches().forEach(batch -> checkBatch(batch, indexes, ownersAndExpiries));
                cursorMicros = changes.batches().getLast().getCursorMicros();
            }
        }
        System.out.printf(
                "%s: %,d changes at %,.0f per second%n",
                name, indexes.cardinality(), indexes.cardinality() * 1e9 / (System.nanoTime() - readStartNanos));
        for (int index = indexes.nextClearBit(0); index < outcomes.length; index = indexes.nextClearBit(index + 1)) {
            checkState(outcomes[index] != Outcome.SUCCESSFUL.ordinal(), "%s lacks command %s", name, index);
        }
        return indexes;
    }

    private void checkBatch(ChangeBatch batch, BitSet indexes, long[] ownersAndExpiries) {
        ByteBuffer requestIds = batch.getRequestIds().asReadOnlyByteBuffer();
        int seatOffset = 0;
        for (int entry = 0; entry < batch.getOperationsCount(); entry++) {
            int index = Math.toIntExact(requestIds.getLong(16 * entry + 8) * INVERSE_ID_FACTOR & ID_MASK);
            checkState(!indexes.get(index), "command %s arrives twice", index);
            checkState(
                    outcomes[index] == Outcome.SUCCESSFUL.ordinal() || outcomes[index] == Outcome.UNKNOWN.ordinal(),
                    "command %s has not succeeded",
                    index);
            indexes.set(index);
            Operation operation = batch.getOperations(entry);
            long timeMillis = batch.getTimestampsMicros(entry) / 1000;
            for (int end = seatOffset + batch.getSeatCounts(entry); seatOffset < end; seatOffset++) {
                int slot = 2 * batch.getSeats(seatOffset);
                checkState(
                        operation == Operation.HOLD
                                ? ownersAndExpiries[slot + 1] <= timeMillis
                                : ownersAndExpiries[slot] == batch.getOwners(entry),
                        "command %s is out of order on seat %s",
                        index,
                        slot / 2);
                ownersAndExpiries[slot] = operation == Operation.HOLD ? batch.getOwners(entry) : 0;
                ownersAndExpiries[slot + 1] =
                        operation == Operation.PURCHASE ? Long.MAX_VALUE : batch.getDetails(entry);
            }
        }
    }

    /** A third of the queries are on hot seats. The last seat never changes, so its query searches every segment. */
    private void measureHistories(String name, long endMicros) throws Exception {
        var random = new SplittableRandom(1);
        ClientOptions options = createOptions(List.of(name));
        try (var client = new SeatClient(options)) {
            printLatencies("ownership", 300, index -> {
                int seat = index % 3 == 0 ? seatCount - 1 : random.nextInt(index % 3 == 1 ? HOT_SEAT_COUNT : seatCount);
                long atMs =
                        endMicros / 1000 - 1 - (index % 2 == 0 ? 0 : random.nextLong(1000L * outcomes.length / rate));
                client.getOwnership(GetOwnershipRequest.newBuilder()
                                .setSeat(seat)
                                .setAtMs(atMs)
                                .build())
                        .join();
            });
        }
        printLatencies("all changes of a seat", 50, _ -> {
            FeedQuery query = FeedQuery.startAtOldest()
                    .withoutFailedCommands()
                    .withSeats(List.of(random.nextInt(HOT_SEAT_COUNT, seatCount)));
            try (var feed = new FeedSubscription(options, query)) {
                long cursorMicros = 0;
                while (cursorMicros < endMicros) {
                    cursorMicros = feed.pollChanges(TIMEOUT)
                            .orElseThrow()
                            .batches()
                            .getLast()
                            .getCursorMicros();
                }
            }
        });
    }

    private interface Query {
        void runQuery(int index) throws Exception;
    }

    private static void printLatencies(String description, int count, Query query) throws Exception {
        double[] latenciesMillis = new double[count];
        for (int index = 0; index < count; index++) {
            long queryStartNanos = System.nanoTime();
            query.runQuery(index);
            latenciesMillis[index] = (System.nanoTime() - queryStartNanos) / 1e6;
        }
        Arrays.sort(latenciesMillis, 1, count);
        System.out.printf(
                "%s: first %.0f ms, then median %.0f ms and maximum %.0f ms%n",
                description, latenciesMillis[0], latenciesMillis[count / 2], latenciesMillis[count - 1]);
    }
}
