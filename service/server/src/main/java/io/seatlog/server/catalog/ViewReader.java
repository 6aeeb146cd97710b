package io.seatlog.server.catalog;

import com.google.protobuf.Message;
import io.grpc.Status;
import io.grpc.StatusException;
import io.seatlog.api.CartPage;
import io.seatlog.api.EventInfo;
import io.seatlog.api.GetEventRequest;
import io.seatlog.api.GetSectionMapRequest;
import io.seatlog.api.ListCartsRequest;
import io.seatlog.api.SectionMapInfo;
import io.seatlog.catalog.CatalogView;
import io.seatlog.catalog.ExpensiveReadException;
import io.seatlog.catalog.ReadBudget;
import io.seatlog.catalog.state.CatalogRestoringException;
import io.seatlog.command.CorruptedStateException;
import io.seatlog.server.catalog.ViewCache.Entry;
import io.seatlog.server.connection.ReadTurn;
import io.seatlog.server.submission.InvalidInputException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers stale reads from a {@link CatalogView}, on a voter or a read replica. All readers of an event or a section share
 * one message and its JSON until it changes. Thread-safe, and called on event loops.
 *
 * <p>A read throws {@link ExpensiveReadException} rather than delay the loop's commands; {@link #runRead} then repeats it on another thread.
 */
public final class ViewReader {
    record Answer<M extends Message>(ViewContent<M> content, long asOfMillis, long stalenessMillis) {
        ViewBody encodeBody(boolean acceptsGzip) {
            return content.encodeBody(asOfMillis, stalenessMillis, acceptsGzip);
        }
    }

    interface Read<T> {
        T readAnswer(ViewReader reader) throws InvalidInputException, StatusException;
    }

    private record Reading<M>(M message, long validUntilMillis) {}

    private interface Source<M> {
        Reading<M> readView(long eventId, int section, long asOfMillis) throws StatusException;
    }

    /** See {@link ReadBudget}. It covers the largest page. */
    static final long MAX_BOUNDED_WORK = 16_384;

    private static final int DEFAULT_PAGE_SIZE = 100;
    private static final int MAX_PAGE_SIZE = 1000;

    /** A page ends early with this many items, so that it stays well below gRPC's default limit of 4 MiB. */
    private static final int MAX_PAGE_ITEMS = 10_000;

    private static final long MAX_CACHE_BYTES = Runtime.getRuntime().maxMemory() / 64;

    /** What changes all the time is shared for this multiple of the time that building it took. */
    private static final int REUSE_PER_BUILD_TIME = 20;

    private static final long MAX_REUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** No check value covers an entry, so a flipped bit must not stay. */
    private static final long MAX_ENTRY_AGE_MILLIS = 10_000;

    private final CatalogView view;
    private final long minReuseNanos;
    private final StateClock clock;
    private final LongSupplier readNanos;
    private final ViewCache<EventInfo> events;
    private final ViewCache<SectionMapInfo> maps;
    private final long maxWork;

    // Two pools, so that no bounded read waits behind a scan.
    private final ReadPool boundedReads;
    private final ReadPool scans;

    private final Source<EventInfo> eventSource = this::buildEvent;
    private final Source<SectionMapInfo> mapSource = this::buildSectionMap;

    public ViewReader(CatalogView view, StateClock clock) {
        this(view, clock, System::nanoTime);
    }

    ViewReader(CatalogView view, StateClock clock, LongSupplier readNanos) {
        this.readNanos = readNanos;
        this.view = view;
        this.clock = clock;
        minReuseNanos = TimeUnit.MILLISECONDS.toNanos(clock.getMinReuseMillis());
        events = new ViewCache<>(MAX_CACHE_BYTES);
        maps = new ViewCache<>(MAX_CACHE_BYTES);
        maxWork = MAX_BOUNDED_WORK;
        boundedReads =
                new ReadPool("view-reader-", Math.max(1, Runtime.getRuntime().availableProcessors() / 4), readNanos);
        scans = new ReadPool("view-scanner-", 1, readNanos);
    }

    /** Shares the caches of {@code bounded}, and has no limit on a read's work. */
    private ViewReader(ViewReader bounded) {
        readNanos = bounded.readNanos;
        view = bounded.view;
        clock = bounded.clock;
        minReuseNanos = bounded.minReuseNanos;
        events = bounded.events;
        maps = bounded.maps;
        maxWork = Long.MAX_VALUE;
        boundedReads = bounded.boundedReads;
        scans = bounded.scans;
    }

    /** Runs {@code read} on this thread if it is cheap, and otherwise again on a pool, which may refuse it. */
    <T> CompletableFuture<T> runRead(Read<T> read) throws InvalidInputException, StatusException {
        try {
            return CompletableFuture.completedFuture(read.readAnswer(this));
        } catch (ExpensiveReadException _) {
            return ReadTurn.getCurrentTurn().hasTimeForStaleRead()
                    ? scans.submitTask(() -> new ViewReader(this).runRead(read))
                    : boundedReads.submitTask(() -> runRead(read));
        }
    }

    Answer<EventInfo> readEvent(GetEventRequest request) throws InvalidInputException, StatusException {
        return readEvent(request.getEventId(), selectBound(request.hasMaxStalenessMs(), request.getMaxStalenessMs()));
    }

    Answer<EventInfo> readEvent(long eventId, long maxStalenessMillis) throws InvalidInputException, StatusException {
        return readShared(events, eventSource, checkId("event_id", eventId), 0, maxStalenessMillis);
    }

    private Reading<EventInfo> buildEvent(long eventId, int unusedSection, long asOfMillis) throws StatusException {
        CatalogView.EventSummary event = buildView(budget -> view.findEvent(eventId, asOfMillis, budget))
                .orElseThrow(() -> createNotFound("event " + eventId));
        return new Reading<>(ViewMessages.convertEvent(event), event.validUntilMs());
    }

    Answer<SectionMapInfo> readSectionMap(GetSectionMapRequest request) throws InvalidInputException, StatusException {
        return readSectionMap(
                request.getEventId(),
                request.getSection(),
                selectBound(request.hasMaxStalenessMs(), request.getMaxStalenessMs()));
    }

    Answer<SectionMapInfo> readSectionMap(long eventId, int section, long maxStalenessMillis)
            throws InvalidInputException, StatusException {
        checkId("event_id", eventId);
        if (section < 0) {
            throw new InvalidInputException("section", section, "0 or more");
        }
        return readShared(maps, mapSource, eventId, section, maxStalenessMillis);
    }

    private Reading<SectionMapInfo> buildSectionMap(long eventId, int section, long asOfMillis) throws StatusException {
        CatalogView.SectionMap map = buildView(budget -> view.findSectionMap(eventId, section, asOfMillis, budget))
                .orElseThrow(() -> createNotFound("section " + section + " of event " + eventId));
        return new Reading<>(ViewMessages.convertMap(eventId, section, map), map.validUntilMs());
    }

    Answer<CartPage> listCarts(ListCartsRequest request) throws InvalidInputException, StatusException {
        long owner = checkId("owner", request.getOwner());
        if (request.getAfter() < 0) {
            throw new InvalidInputException("after", request.getAfter(), "0 or a cart ID");
        }
        int limit = request.hasLimit() ? request.getLimit() : DEFAULT_PAGE_SIZE;
        if (limit < 1 || limit > MAX_PAGE_SIZE) {
            throw new InvalidInputException("limit", limit, "1 to " + MAX_PAGE_SIZE);
        }
        long maxStalenessMillis = selectBound(request.hasMaxStalenessMs(), request.getMaxStalenessMs());
        long asOfMillis = startRead(maxStalenessMillis);
        var _ = clock.checkStaleness(asOfMillis, maxStalenessMillis);
        List<CatalogView.CartSummary> carts =
                buildView(budget -> view.listCarts(owner, request.getAfter(), limit + 1, asOfMillis, budget));
        CartPage.Builder page = CartPage.newBuilder();
        int itemCount = 0;
        long lastCartId = 0;
        for (CatalogView.CartSummary cart : carts) {
            // The next page starts above an ID, so this one needs all carts of that ID.
            if (cart.cartId() != lastCartId && (page.getCartsCount() >= limit || itemCount >= MAX_PAGE_ITEMS)) {
                break;
            }
            lastCartId = cart.cartId();
            itemCount += cart.items().size();
            page.addCarts(ViewMessages.convertCart(owner, cart));
        }
        if (carts.size() > Math.min(limit, page.getCartsCount())) {
            page.setNextAfter(lastCartId);
        }
        return createAnswer(new ViewContent<>(page.build()), asOfMillis, maxStalenessMillis);
    }

    private <M extends Message> Answer<M> readShared(
            ViewCache<M> cache, Source<M> source, long eventId, int section, long maxStalenessMillis)
            throws InvalidInputException, StatusException {
        // In this order, the content is at least as new as the time and the count that are stored with it.
        long asOfMillis = startRead(maxStalenessMillis);
        Entry<M> entry = cache.findEntry(eventId, section);
        long startNanos = readNanos.getAsLong();
        Answer<M> reused = reuseEntry(entry, startNanos, maxStalenessMillis);
        if (reused != null && minReuseNanos > 0) {
            return reused;
        }
        var _ = clock.checkStaleness(asOfMillis, maxStalenessMillis);
        long changeCount = callView(() -> view.getChangeCount(eventId));
        if (entry != null && entry.changeCount() == changeCount && asOfMillis < entry.validUntilMillis()) {
            if (minReuseNanos > 0) {
                cache.putEntry(new Entry<>(
                        eventId,
                        section,
                        entry.content(),
                        changeCount,
                        asOfMillis,
                        entry.validUntilMillis(),
                        startNanos + minReuseNanos));
            }
            return createAnswer(entry.content(), asOfMillis, maxStalenessMillis);
        }
        // The busiest events change most of the time, and one of the next reads will find a pause.
        if (reused == null && view.isChanging(changeCount)) {
            reused = reuseEntry(entry, startNanos - minReuseNanos, maxStalenessMillis);
        }
        if (reused != null) {
            return createAnswer(reused.content, reused.asOfMillis, maxStalenessMillis);
        }
        Reading<M> reading = source.readView(eventId, section, asOfMillis);
        var content = new ViewContent<>(reading.message);
        long endNanos = readNanos.getAsLong();
        long reuseNanos =
                Math.max(minReuseNanos, Math.min(REUSE_PER_BUILD_TIME * (endNanos - startNanos), MAX_REUSE_NANOS));
        long validUntilMillis = Math.min(reading.validUntilMillis, asOfMillis + MAX_ENTRY_AGE_MILLIS);
        cache.putEntry(new Entry<>(
                eventId, section, content, changeCount, asOfMillis, validUntilMillis, endNanos + reuseNanos));
        return createAnswer(content, asOfMillis, maxStalenessMillis);
    }

    private <M extends Message> @Nullable Answer<M> reuseEntry(
            @Nullable Entry<M> entry, long nowNanos, long maxStalenessMillis) {
        if (entry == null || nowNanos - entry.reuseEndNanos() >= 0) {
            return null;
        }
        long stalenessMillis = Math.max(0, clock.readCurrentMillis() - entry.asOfMillis());
        return stalenessMillis < maxStalenessMillis
                ? new Answer<>(entry.content(), entry.asOfMillis(), stalenessMillis)
                : null;
    }

    private <T> T buildView(Function<ReadBudget, T> read) throws StatusException {
        ReadTurn turn = ReadTurn.getCurrentTurn();
        if (!turn.hasTimeForStaleRead()) {
            throw new ExpensiveReadException();
        }
        long startNanos = System.nanoTime();
        try {
            return callView(() -> read.apply(new ReadBudget(maxWork)));
        } finally {
            turn.chargeStaleRead(System.nanoTime() - startNanos);
        }
    }

    private static <T> T callView(Supplier<T> read) throws StatusException {
        try {
            return read.get();
        } catch (CatalogRestoringException | CorruptedStateException exception) {
            throw Status.UNAVAILABLE.withDescription(exception.getMessage()).asException();
        }
    }

    /** Returns the time of the state. */
    private long startRead(long maxStalenessMillis) throws InvalidInputException, StatusException {
        if (maxStalenessMillis < 0) {
            throw new InvalidInputException("max_staleness_ms", maxStalenessMillis, "0 or more");
        }
        clock.yieldToUpdates();
        if (!ReadTurn.getCurrentTurn().admitCall()) {
            throw new ReadRefusal(Status.RESOURCE_EXHAUSTED, "OVERLOADED");
        }
        return clock.readStateMillis();
    }

    /** Returns the staleness bound of a read without one. */
    long getDefaultBound() {
        return clock.getDefaultMaxStalenessMillis();
    }

    private long selectBound(boolean isGiven, long givenMillis) {
        return isGiven ? givenMillis : getDefaultBound();
    }

    /** Checks the age again, since the process may have been paused during the read. */
    private <M extends Message> Answer<M> createAnswer(ViewContent<M> content, long asOfMillis, long maxStalenessMillis)
            throws StatusException {
        return new Answer<>(content, asOfMillis, clock.checkStaleness(asOfMillis, maxStalenessMillis));
    }

    private static long checkId(String field, long value) throws InvalidInputException {
        if (value <= 0) {
            throw new InvalidInputException(field, value, "a positive integer");
        }
        return value;
    }

    private static StatusException createNotFound(String subject) {
        return new ReadRefusal(Status.NOT_FOUND, "this replica has no " + subject);
    }
}
