package io.seatlog.server.metrics;

import io.prometheus.metrics.core.metrics.Info;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.seatlog.command.CommandLog;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** Renders the Prometheus text format. */
public final class MetricsExporter {
    public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;
    private static final String COUNTER_SUFFIX = "_total";
    private static final String MICROS_SUFFIX = "_micros";

    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final Executor executor;
    private CompletableFuture<byte[]> latestScrape = CompletableFuture.completedFuture(new byte[0]);

    /** @param executor renders the text, which takes too long for an event loop */
    public MetricsExporter(CommandLog log, LatencyHistogram latencies, Executor executor) {
        this.executor = executor;
        MultiCollector logCollector = () -> collectLogMetrics(log.getStatus());
        registry.register(logCollector);
        registry.register(latencies);
        JvmMemoryMetrics.builder().register(registry);
        JvmBufferPoolMetrics.builder().register(registry);
        JvmGarbageCollectorMetrics.builder().register(registry);
        ProcessMetrics.builder().register(registry);
        Info.builder()
                .name("seatlog_build_info")
                .help("The release that the replica runs")
                .labelNames("version")
                .register(registry)
                .setLabelValues(BuildInfo.getVersion());
    }

    /** Adds a counter if {@code name} ends in _total, and otherwise a gauge. */
    public void addMetric(String name, String description, LongSupplier getValue) {
        Collector collector = () -> createSnapshot(name, description, (double) getValue.getAsLong());
        registry.register(collector);
    }

    public void addCollector(MultiCollector collector) {
        registry.register(collector);
    }

    public static String getMetricName(Metric metric) {
        return metric.name().toLowerCase(Locale.ROOT);
    }

    /** Concurrent requests share one scrape, so at most one is queued. */
    public synchronized CompletableFuture<byte[]> scrapeMetrics() {
        if (latestScrape.isDone()) {
            latestScrape = CompletableFuture.supplyAsync(this::renderText, executor);
        }
        return latestScrape;
    }

    private byte[] renderText() {
        var output = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(output, registry.scrape());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return output.toByteArray();
    }

    private static MetricSnapshots collectLogMetrics(LogStatus status) {
        var snapshots = MetricSnapshots.builder();
        status.metrics()
                .forEach((metric, value) -> snapshots.metricSnapshot(
                        createSnapshot(getMetricName(metric), metric.getDescription(), value)));
        return snapshots
                .metricSnapshot(createSnapshot(
                        "ready",
                        "1 while the replica accepts commands",
                        status.state() == LogStatus.State.SERVING ? 1 : 0))
                .metricSnapshot(createSnapshot(
                        "suspected_replicas",
                        "Peers that this replica suspects",
                        status.suspectedReplicas().size()))
                .build();
    }

    private static MetricSnapshot createSnapshot(String name, String description, double value) {
        // Prometheus uses base units.
        if (name.endsWith(MICROS_SUFFIX)) {
            return createSnapshot(name.replace(MICROS_SUFFIX, "_seconds"), description, value / 1e6);
        }
        String prefixedName = "seatlog_" + name;
        if (name.endsWith(COUNTER_SUFFIX)) {
            return CounterSnapshot.builder()
                    .name(prefixedName.substring(0, prefixedName.length() - COUNTER_SUFFIX.length()))
                    .help(description)
                    .dataPoint(CounterDataPointSnapshot.builder().value(value).build())
                    .build();
        }
        return GaugeSnapshot.builder()
                .name(prefixedName)
                .help(description)
                .dataPoint(GaugeDataPointSnapshot.builder().value(value).build())
                .build();
    }
}
