package io.seatlog.bench.load;

import io.seatlog.api.CatalogResponse;
import io.seatlog.api.Status;
import io.seatlog.bench.workload.PlatformCatalog;
import io.seatlog.bench.workload.RequestIds;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.ArchiveEvent;
import io.seatlog.catalog.CatalogCommand.CreateEvent;
import io.seatlog.catalog.CatalogCommand.ImportCarts;
import io.seatlog.catalog.CatalogCommand.OpenEvent;
import io.seatlog.catalog.CatalogCommand.ReadEvent;
import io.seatlog.catalog.CatalogLimits;
import io.seatlog.catalog.EventState;
import io.seatlog.catalog.Section;
import io.seatlog.client.CatalogBatchClient;
import io.seatlog.client.ClientOptions;
import io.seatlog.client.Statuses;
import io.seatlog.mapping.RequestMapper;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Loads a {@link PlatformCatalog} through the public API. One thread uses it. */
public final class CatalogLoader implements AutoCloseable {
    private static final int MAX_EVENTS_IN_FLIGHT = 10_000;
    private static final int MAX_IMPORTS_IN_FLIGHT = 1_000;
    private static final Duration STALL_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

    private static final Duration LOCK_POLL_INTERVAL = Duration.ofMillis(200);
    private static final long FIRST_LOCK_EVENT_ID = 1L << 52;

    /** The version of a run's marker while its catalog is complete and unused. */
    private static final long PREPARED_VERSION = 2;

    private record Reply(long tag, CatalogResponse response) {}

    private final BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();
    private final Map<Long, CatalogCommand> pendingCommands = new HashMap<>();
    private final RequestIds requestIds = new RequestIds(new SecureRandom().nextLong());
    private final CatalogBatchClient client;
    private final Consumer<String> progress;
    private long submittedCount;
    private CatalogResponse lastResponse = CatalogResponse.getDefaultInstance();

    public CatalogLoader(ClientOptions options, Consumer<String> progress) {
        this.progress = progress;
        client = new CatalogBatchClient(options, (tag, response, _) -> replies.add(new Reply(tag, response)));
    }

    /** Loads a catalog for the next {@link #loadCatalog}, which may be on a copy of the data directories. */
    public void prepareCatalog(int eventCount) throws IOException, InterruptedException {
        long markerId = loadCatalog(eventCount, false).getEventId(0) - 1;
        executeCommand(new OpenEvent(markerId, PREPARED_VERSION - 1, CatalogLimits.MAX_TIME_MS - eventCount));
    }

    /** Takes a prepared catalog of this size. Otherwise archives the previous run's events, and loads new ones under unused IDs. */
    public PlatformCatalog loadCatalog(int eventCount) throws IOException, InterruptedException {
        return loadCatalog(eventCount, true);
    }

    /** A run marks its range of IDs with an event of one seat, whose opening time gives the number of its events. */
    private PlatformCatalog loadCatalog(int eventCount, boolean takesPrepared)
            throws IOException, InterruptedException {
        long runNumber = 0;
        long previousCount = 0;
        long previousMarkerId = 0;
        while (true) {
            long markerId = ++runNumber * PlatformCatalog.EVENT_IDS_PER_RUN;
            CatalogResponse marker = executeCommand(new ReadEvent(markerId));
            long markedCount = CatalogLimits.MAX_TIME_MS - marker.getOpensAtMs();
            if (markedCount <= PlatformCatalog.MAX_EVENT_COUNT) {
                previousCount = markedCount;
                previousMarkerId = markerId;
            } else if (marker.getStatus() == Status.EVENT_NOT_FOUND) {
                break;
            }
        }
        if (takesPrepared && previousCount == eventCount) {
            var take = new OpenEvent(previousMarkerId, PREPARED_VERSION, CatalogLimits.MAX_TIME_MS - eventCount);
            if (executeCommand(take).getStatus() == Status.OK) {
                progress.accept("Using the prepared catalog");
                return new PlatformCatalog(eventCount, previousMarkerId / PlatformCatalog.EVENT_IDS_PER_RUN);
            }
        }
        executeCommands(
                "Archiving the events of the previous run",
                LongStream.rangeClosed(previousMarkerId + 1, previousMarkerId + previousCount)
                        .mapToObj(id -> new ArchiveEvent(id, 0)),
                MAX_EVENTS_IN_FLIGHT,
                (_, _) -> true);
        var catalog = new PlatformCatalog(eventCount, runNumber);
        var marker = new CreateEvent(
                runNumber * PlatformCatalog.EVENT_IDS_PER_RUN,
                EventState.CLOSED,
                CatalogLimits.MAX_TIME_MS - eventCount,
                0,
                0,
                0,
                List.of(Section.createGeneral(1)));
        executeCommands(
                "Creating %,d events".formatted(eventCount),
                Stream.concat(Stream.of(marker), IntStream.range(0, eventCount).mapToObj(catalog::createEvent)),
                MAX_EVENTS_IN_FLIGHT,
                (response, isRepeat) ->
                        response.getStatus() == Status.OK || (isRepeat && response.getStatus() == Status.EVENT_EXISTS));
        executeCommands(
                "Importing %,d sold carts"
                        .formatted(IntStream.range(0, eventCount)
                                .mapToLong(catalog::countSoldCarts)
                                .sum()),
                IntStream.range(0, eventCount).boxed().flatMap(rank -> streamImports(catalog, rank)),
                MAX_IMPORTS_IN_FLIGHT,
                (response, isRepeat) -> response.getStatus() == Status.OK
                        && response.getCartStatusesList().stream()
                                .allMatch(status ->
                                        status == Status.OK || (isRepeat && status == Status.ALREADY_PURCHASED)));
        return catalog;
    }

    /**
     * Like {@link #loadCatalog}, for one of several generators. The first to create the run's own event loads the catalog, and the
     * others wait. That event's opening time names the loader's region, and after the loading the number of the run.
     */
    public PlatformCatalog loadSharedCatalog(int eventCount, long startUnixMillis, int region)
            throws IOException, InterruptedException {
        long lockId = FIRST_LOCK_EVENT_ID + startUnixMillis;
        long ownOpeningMs = CatalogLimits.MAX_TIME_MS - region;
        executeCommand(
                new CreateEvent(lockId, EventState.CLOSED, ownOpeningMs, 0, 0, 0, List.of(Section.createGeneral(1))));
        CatalogResponse lock = executeCommand(new ReadEvent(lockId));
        if (lock.getVersion() == 1 && lock.getOpensAtMs() == ownOpeningMs) {
            PlatformCatalog catalog = loadCatalog(eventCount);
            long runNumber = catalog.getEventId(0) / PlatformCatalog.EVENT_IDS_PER_RUN;
            executeCommand(new OpenEvent(lockId, 1, CatalogLimits.MAX_TIME_MS - runNumber));
            return catalog;
        }
        progress.accept("Waiting for another generator to load the catalog");
        while (lock.getVersion() < 2) {
            if (System.currentTimeMillis() > startUnixMillis) {
                throw new IOException(
                        "--start-at is " + startUnixMillis + ", but no generator had loaded the catalog by then");
            }
            Thread.sleep(LOCK_POLL_INTERVAL);
            lock = executeCommand(new ReadEvent(lockId));
        }
        return new PlatformCatalog(eventCount, CatalogLimits.MAX_TIME_MS - lock.getOpensAtMs());
    }

    private static Stream<CatalogCommand> streamImports(PlatformCatalog catalog, int rank) {
        int cartCount = catalog.countSoldCarts(rank);
        return IntStream.iterate(0, start -> start < cartCount, start -> start + CatalogLimits.MAX_IMPORT_CARTS)
                .mapToObj(start -> new ImportCarts(
                        IntStream.range(start, Math.min(cartCount, start + CatalogLimits.MAX_IMPORT_CARTS))
                                .mapToObj(index -> catalog.createSoldCart(rank, index))
                                .toList()));
    }

    private CatalogResponse executeCommand(CatalogCommand command) throws IOException, InterruptedException {
        executeCommands("", Stream.of(command), 1, (_, _) -> true);
        return lastResponse;
    }

    /** Sends a command again until it has executed, under a negative tag. {@code isExpected} learns of that. */
    private void executeCommands(
            String description,
            Stream<? extends CatalogCommand> stream,
            int maxInFlight,
            BiPredicate<CatalogResponse, Boolean> isExpected)
            throws IOException, InterruptedException {
        Iterator<? extends CatalogCommand> commands = stream.iterator();
        long executedCount = 0;
        long progressNanos = System.nanoTime();
        long reportNanos = progressNanos;
        if (!description.isEmpty() && commands.hasNext()) {
            progress.accept(description);
        }
        while (commands.hasNext() || !pendingCommands.isEmpty()) {
            while (commands.hasNext() && pendingCommands.size() < maxInFlight) {
                submitCommand(commands.next(), 1);
            }
            client.flush();
            List<Reply> received = new ArrayList<>(List.of(replies.take()));
            replies.drainTo(received);
            for (Reply reply : received) {
                CatalogCommand command = Objects.requireNonNull(pendingCommands.remove(reply.tag));
                lastResponse = reply.response;
                Status status = lastResponse.getStatus();
                if (Statuses.isRefused(status) || status == Status.OUTCOME_UNKNOWN) {
                    if (System.nanoTime() - progressNanos > STALL_TIMEOUT.toNanos()) {
                        throw new IOException("the cluster has answered the loading with " + status + " for "
                                + STALL_TIMEOUT.toSeconds() + " s");
                    }
                    submitCommand(command, -1);
                } else if (isExpected.test(lastResponse, reply.tag < 0)) {
                    executedCount++;
                    progressNanos = System.nanoTime();
                } else {
                    throw createFailure(command, status);
                }
            }
            if (progressNanos - reportNanos > PROGRESS_INTERVAL.toNanos()) {
                reportNanos = progressNanos;
                progress.accept("%s: %,d commands have executed".formatted(description, executedCount));
            }
        }
    }

    private IOException createFailure(CatalogCommand command, Status status) {
        return new IOException(
                status == Status.CATALOG_FULL
                        ? "the events do not fit the cluster's catalog_seats: lower --events, or raise that setting"
                        : "loading failed: " + command.getOperation() + " has the result "
                                + lastResponse.toString().replace('\n', ' '));
    }

    private void submitCommand(CatalogCommand command, int tagSign) {
        long nowMillis = System.currentTimeMillis();
        long index = ++submittedCount;
        pendingCommands.put(tagSign * index, command);
        client.submit(
                tagSign * index,
                requestIds.encodeHigh(index, nowMillis),
                requestIds.encodeLow(index, nowMillis),
                RequestMapper.toRequest(command));
    }

    @Override
    public void close() {
        client.close();
    }
}
