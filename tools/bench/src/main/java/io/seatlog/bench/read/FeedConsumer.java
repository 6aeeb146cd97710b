package io.seatlog.bench.read;

import io.seatlog.api.CartChange;
import io.seatlog.api.CartItem;
import io.seatlog.api.CatalogChange;
import io.seatlog.api.ChangeBatch;
import io.seatlog.bench.check.FeedChecker;
import io.seatlog.bench.report.FeedReport;
import io.seatlog.client.Changes;
import io.seatlog.client.ClientOptions;
import io.seatlog.client.CursorExpiredException;
import io.seatlog.client.FeedQuery;
import io.seatlog.client.FeedSubscription;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.HdrHistogram.Histogram;

/** Follows the successful changes of a run, as a shop's database would. */
public final class FeedConsumer implements AutoCloseable {
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(60);

    private final FeedSubscription subscription;
    private final FeedChecker checker;
    private final Histogram lagMicros = new Histogram(3);
    private final Thread thread =
            Thread.ofPlatform().name("feed-consumer").daemon().unstarted(this::consumeChanges);
    private volatile long endMicros = Long.MAX_VALUE;

    /** Returns once it has a cursor, so that it misses no later change. */
    public FeedConsumer(ClientOptions options, FeedChecker checker) throws IOException, InterruptedException {
        this.checker = checker;
        subscription = new FeedSubscription(options, FeedQuery.startNow().withoutFailedCommands());
        try {
            var _ = subscription.pollChanges(STALL_TIMEOUT).orElseThrow(() -> new IOException(describeStall()));
        } catch (IOException | CursorExpiredException exception) {
            subscription.close();
            throw new IOException("the feed's consumer cannot start: " + exception.getMessage(), exception);
        }
        thread.start();
    }

    /** Waits for every change through {@code unixMicros}. */
    public FeedReport finishConsumption(long unixMicros) throws InterruptedException {
        endMicros = unixMicros;
        thread.join();
        return FeedReport.summarizeChanges(lagMicros);
    }

    /** Until the end is known, it waits through an outage of any length. */
    private void consumeChanges() {
        try (subscription) {
            for (long cursorMicros = 0; cursorMicros < endMicros; ) {
                boolean isEndKnown = endMicros != Long.MAX_VALUE;
                Changes changes = subscription.pollChanges(STALL_TIMEOUT).orElse(null);
                if (changes != null) {
                    cursorMicros = changes.batches().getLast().getCursorMicros();
                    addChanges(changes);
                    lagMicros.recordValueWithCount(
                            Math.max(0, System.currentTimeMillis() * 1000 - cursorMicros), changes.getCommandCount());
                } else if (isEndKnown) {
                    checker.recordFailure(describeStall());
                    return;
                }
            }
            checker.markComplete();
        } catch (CursorExpiredException | InterruptedException | RuntimeException exception) {
            checker.recordFailure(exception.toString());
        }
    }

    private void addChanges(Changes changes) {
        for (CartChange change : changes.listCartChanges()) {
            List<CartItem> items = change.items().isEmpty() ? change.freedItems() : change.items();
            checker.addChange(
                    change.requestId(),
                    items.isEmpty() ? FeedChecker.NO_EVENT : items.getFirst().getEvent());
        }
        for (ChangeBatch batch : changes.batches()) {
            for (CatalogChange change : batch.getCatalogChangesList()) {
                checker.addChange(UUID.fromString(change.getRequest().getRequestId()), FeedChecker.NO_EVENT);
            }
        }
    }

    private String describeStall() {
        return "the feed did not advance within %d s; %s"
                .formatted(STALL_TIMEOUT.toSeconds(), subscription.getLastFailure());
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
