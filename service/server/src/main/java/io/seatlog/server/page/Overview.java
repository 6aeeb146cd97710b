package io.seatlog.server.page;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.server.access.Access;
import io.seatlog.server.access.Scope;
import io.seatlog.server.http.CachePolicy;
import io.seatlog.server.http.Response;
import io.seatlog.server.http.Route;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** The JSON document that the live page polls: this replica's view of the cluster, and its recent rates. */
public final class Overview {
    public static final long SAMPLE_INTERVAL_MILLIS = 1000;
    static final int MAX_SAMPLE_COUNT = 120;

    /**
     * Totals since the start of the process, and the busiest events since the previous reading.
     *
     * @param commandCounts executed commands, by coordinator
     * @param latencies of the executed commands that clients sent to this replica
     */
    public record Reading(
            long unixMillis,
            long monotonicNanos,
            LogStatus status,
            List<Long> commandCounts,
            ClassicHistogramBuckets latencies,
            List<BusyEvents.Event> events) {}

    /** @param suspected null if unknown, since a replica without a quorum starts no suspicion */
    record Region(
            int id, String name, String address, @Nullable Boolean suspected) {}

    /** @param eventId a string, since JavaScript would round a large number */
    record Event(String eventId, @Nullable Long commandsPerSecond) {}

    record EpochSummary(long number, int clusterVersion) {}

    /** The interval between two readings. A quantile or ratio is null if this replica executed no client's command. The rates are null if it did not keep up with the cluster. */
    record Sample(
            long timeMs,
            @Nullable List<Long> commandsPerSecond,
            @Nullable Long p50Ms,
            @Nullable Long p99Ms,
            @Nullable Double fastPathRatio) {}

    /** @param epoch null until this replica knows that it is a member */
    record Document(
            String name,
            LogStatus.State state,
            int seatCount,
            @Nullable EpochSummary epoch,
            List<Region> regions,
            List<Event> events,
            List<Sample> samples) {}

    private static final long MAX_CURRENT_LAG_MICROS = 1_000_000;

    private final String name;
    private final IntSupplier getSeatCount;
    private final Queue<Sample> samples = new ArrayDeque<>();
    private SortedMap<Integer, ReplicaConfig> membersById;
    private @Nullable EpochSummary epoch;
    private @Nullable Reading previous;
    private volatile Document document;
    private @Nullable Document renderedDocument;
    private ByteString json = ByteString.EMPTY;

    public Overview(String name, SortedMap<Integer, ReplicaConfig> membersById, IntSupplier getSeatCount) {
        this.name = name;
        this.membersById = membersById;
        this.getSeatCount = getSeatCount;
        document = createDocument(LogStatus.State.STARTING, List.of(), List.of());
    }

    /** Drops the samples, whose rates are by index. Call it from the thread that adds readings. */
    public void setEpoch(long number, int clusterVersion, SortedMap<Integer, ReplicaConfig> newMembersById) {
        epoch = new EpochSummary(number, clusterVersion);
        membersById = newMembersById;
        samples.clear();
        previous = null;
    }

    /** Call from one thread. */
    public void addReading(Reading reading) {
        if (previous != null) {
            samples.add(computeSample(previous, reading));
            if (samples.size() > MAX_SAMPLE_COUNT) {
                samples.remove();
            }
        }
        List<Event> events = reading.events().stream()
                .map(event -> new Event(Long.toString(event.id()), computeRate(event, reading)))
                .toList();
        previous = reading;
        document = createDocument(reading.status().state(), reading.status().suspectedReplicas(), events);
    }

    private @Nullable Long computeRate(BusyEvents.Event event, Reading end) {
        return previous != null && isCurrent(previous.status()) && isCurrent(end.status())
                ? Long.valueOf(
                        Math.round(event.commandCount() * 1e9 / (end.monotonicNanos() - previous.monotonicNanos())))
                : null;
    }

    private Document createDocument(LogStatus.State state, List<Integer> suspectedReplicas, List<Event> events) {
        List<Region> regions = membersById.entrySet().stream()
                .map(member -> new Region(
                        member.getKey(),
                        member.getValue().name(),
                        HostAndPort.fromParts(
                                        member.getValue().host(),
                                        member.getValue().httpPort())
                                .toString(),
                        suspectedReplicas.contains(member.getKey())
                                ? Boolean.TRUE
                                : state.isServing() ? Boolean.FALSE : null))
                .toList();
        return new Document(name, state, getSeatCount.getAsInt(), epoch, regions, events, List.copyOf(samples));
    }

    private static Sample computeSample(Reading start, Reading end) {
        double seconds = (end.monotonicNanos() - start.monotonicNanos()) / 1e9;
        List<Long> rates = IntStream.range(0, end.commandCounts().size())
                .mapToObj(index ->
                        end.commandCounts().get(index) - start.commandCounts().get(index))
                .map(count -> Math.round(count / seconds))
                .toList();
        long fastCount = computeIncrease(start, end, Metric.FAST_PATH_COMMANDS_TOTAL);
        long totalCount = fastCount + computeIncrease(start, end, Metric.SLOW_PATH_COMMANDS_TOTAL);
        return new Sample(
                end.unixMillis(),
                isCurrent(start.status()) && isCurrent(end.status()) ? rates : null,
                estimateQuantileMillis(start.latencies(), end.latencies(), 0.5),
                estimateQuantileMillis(start.latencies(), end.latencies(), 0.99),
                totalCount == 0 ? null : Double.valueOf((double) fastCount / totalCount));
    }

    private static boolean isCurrent(LogStatus status) {
        return status.state().isServing()
                && status.metrics().getOrDefault(Metric.EXECUTION_LAG_MICROS, 0L) <= MAX_CURRENT_LAG_MICROS;
    }

    private static long computeIncrease(Reading start, Reading end, Metric metric) {
        return end.status().metrics().getOrDefault(metric, 0L)
                - start.status().metrics().getOrDefault(metric, 0L);
    }

    /** Interpolates within the bucket, as Prometheus does. */
    private static @Nullable Long estimateQuantileMillis(
            ClassicHistogramBuckets start, ClassicHistogramBuckets end, double quantile) {
        long[] counts = IntStream.range(0, end.size())
                .mapToLong(bucket -> end.getCount(bucket) - start.getCount(bucket))
                .toArray();
        double remainingCount = quantile * Arrays.stream(counts).sum();
        for (int bucket = 0; bucket < counts.length && remainingCount > 0; bucket++) {
            if (remainingCount <= counts[bucket]) {
                double lowerSeconds = bucket == 0 ? 0 : end.getUpperBound(bucket - 1);
                double widthSeconds = bucket == counts.length - 1 ? 0 : end.getUpperBound(bucket) - lowerSeconds;
                return Math.round(1000 * (lowerSeconds + widthSeconds * remainingCount / counts[bucket]));
            }
            remainingCount -= counts[bucket];
        }
        return null;
    }

    public Route createRoute() {
        // The first rendering loads the JSON mapper, which takes too long for an event loop.
        return Route.createGet(
                "/v1/overview",
                List.of(),
                CachePolicy.NO_STORE,
                Access.allowScopes(Scope.METRICS),
                _ -> CompletableFuture.supplyAsync(() -> Response.createContent("application/json", renderDocument())));
    }

    @SuppressWarnings("ReferenceEquality") // A document is rendered once, however many pages poll it.
    synchronized ByteString renderDocument() {
        if (renderedDocument != document) {
            renderedDocument = document;
            json = ByteString.copyFrom(JsonMapper.shared().writeValueAsBytes(renderedDocument));
        }
        return json;
    }
}
