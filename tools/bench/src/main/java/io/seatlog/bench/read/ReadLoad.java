package io.seatlog.bench.read;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.FullHttpResponse;
import io.seatlog.bench.check.SectionReadChecker;
import io.seatlog.bench.check.SectionReadChecker.SectionId;
import io.seatlog.bench.check.SectionReadChecker.SectionRead;
import io.seatlog.bench.client.Connector;
import io.seatlog.bench.load.RunClock;
import io.seatlog.bench.read.ReadConnection.Read;
import io.seatlog.bench.report.ReadReport;
import io.seatlog.bench.workload.PlatformCatalog;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Recorder;
import tools.jackson.databind.json.JsonMapper;

/** Open-loop HTTP reads of section maps, as skewed as the commands, and spread evenly over the readers. */
public final class ReadLoad implements AutoCloseable {
    private static final int CONNECTIONS_PER_READER = 8;
    private static final int READS_PER_SECOND_AND_LOOP = 100_000;
    private static final int MAX_LOOP_COUNT = 16;
    private static final long TICK_MICROS = 1_000;

    /** Each takes a kilobyte until the end of the run. */
    private static final int MAX_COMPARED_READS = 30_000;

    private static final Duration DRAIN_DURATION = Duration.ofMillis(500);

    private final PlatformCatalog catalog;
    private final SectionReadChecker checker;
    private final List<SectionId> comparableSections;
    private final double rate;
    private final long warmupMicros;
    private final long durationMicros;
    private final List<Connector> readers;
    private final EventLoopGroup loops;
    private final Recorder latencyMicros = new Recorder(3);
    private final Recorder ageMicros = new Recorder(3);
    private final LongAdder refusedCount = new LongAdder();
    private final LongAdder comparedCount = new LongAdder();
    private long offeredCount;

    public ReadLoad(
            PlatformCatalog catalog,
            SectionReadChecker checker,
            List<Connector> readers,
            double rate,
            long warmupMicros,
            long durationMicros) {
        this.catalog = catalog;
        this.checker = checker;
        this.readers = readers;
        this.rate = rate;
        this.warmupMicros = warmupMicros;
        this.durationMicros = durationMicros;
        comparableSections = checker.listSections();
        loops = Connector.createEventLoops(Math.min(MAX_LOOP_COUNT, 1 + (int) (rate / READS_PER_SECOND_AND_LOOP)));
    }

    /** Returns shortly after the end of the run. */
    public void runLoad(RunClock clock, long seed) throws InterruptedException {
        List<ReadConnection> connections = new ArrayList<>();
        for (int index = 0; index < CONNECTIONS_PER_READER * readers.size(); index++) {
            Connector reader = readers.get(index % readers.size());
            connections.add(new ReadConnection(
                    reader, loops.next(), (read, response) -> recordResponse(clock, reader.getName(), read, response)));
        }
        var random = new SplittableRandom(seed);
        double comparedShare = Math.min(0.5, MAX_COMPARED_READS / (rate * durationMicros / 1e6));
        double nextMicros = 0;
        for (long tickMicros = TICK_MICROS; tickMicros <= durationMicros; tickMicros += TICK_MICROS) {
            List<List<Read>> batches =
                    connections.stream().<List<Read>>map(_ -> new ArrayList<>()).toList();
            for (; nextMicros < tickMicros; nextMicros += random.nextExponential() * 1e6 / rate) {
                batches.get(random.nextInt(batches.size()))
                        .add(drawRead(random, (long) nextMicros, random.nextDouble() < comparedShare));
                offeredCount += nextMicros >= warmupMicros ? 1 : 0;
            }
            clock.sleepUntil(tickMicros);
            for (int index = 0; index < batches.size(); index++) {
                if (!batches.get(index).isEmpty()) {
                    connections.get(index).sendReads(batches.get(index));
                }
            }
        }
        Thread.sleep(DRAIN_DURATION);
    }

    /** Half of the reads go to the hot event, and the others follow Zipf's law. */
    private Read drawRead(SplittableRandom random, long offsetMicros, boolean isCompared) {
        SectionId section;
        if (isCompared) {
            section = comparableSections.get(random.nextInt(comparableSections.size()));
        } else {
            int eventCount = catalog.getEventCount();
            int rank = random.nextBoolean()
                    ? 0
                    : Math.min(eventCount - 1, (int) Math.pow(eventCount, random.nextDouble()));
            section = new SectionId(rank, random.nextInt(catalog.getSeatedSectionCount(rank)));
        }
        String path = "/v1/events/" + catalog.getEventId(section.rank()) + "/sections/" + section.section();
        return new Read(section, path, offsetMicros, isCompared);
    }

    private void recordResponse(RunClock clock, String reader, Read read, FullHttpResponse response) {
        boolean isMeasured = read.offsetMicros() >= warmupMicros;
        int code = response.status().code();
        if (code == 429 || code == 503) {
            refusedCount.add(isMeasured ? 1 : 0);
            return;
        }
        if (code != 200) {
            checker.addViolation("%s answered GET %s with %d %s"
                    .formatted(
                            reader,
                            read.path(),
                            code,
                            response.content().toString(StandardCharsets.UTF_8).strip()));
            return;
        }
        long asOfMillis = Long.parseLong(response.headers().get("seatlog-as-of-ms"));
        long stalenessMillis = Long.parseLong(response.headers().get("seatlog-staleness-ms"));
        if (isMeasured) {
            latencyMicros.recordValue(Math.max(0, clock.getOffsetMicros() - read.offsetMicros()));
            ageMicros.recordValue(Math.max(0, System.currentTimeMillis() - asOfMillis) * 1000);
        }
        String states = "";
        if (read.isCompared()) {
            states = JsonMapper.shared()
                    .readTree(ByteBufUtil.getBytes(response.content()))
                    .path("states")
                    .asString("?");
            comparedCount.increment();
        }
        long sentMillis = clock.startUnixMillis() + read.offsetMicros() / 1000;
        checker.addRead(
                new SectionRead(reader, read.section(), sentMillis, asOfMillis, asOfMillis + stalenessMillis, states));
    }

    /** Call once, after {@link #runLoad}. */
    public ReadReport finishLoad() {
        close();
        return ReadReport.summarizeReads(
                offeredCount,
                refusedCount.sum(),
                comparedCount.sum(),
                (durationMicros - warmupMicros) / 1e6,
                latencyMicros.getIntervalHistogram(),
                ageMicros.getIntervalHistogram());
    }

    @Override
    public void close() {
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
