package io.seatlog.cli.imports;

import com.google.common.collect.Lists;
import io.seatlog.api.CatalogResponse;
import io.seatlog.api.EventInfo;
import io.seatlog.api.SectionInfo;
import io.seatlog.api.SectionLayout;
import io.seatlog.api.Status;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogLimits;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.cli.imports.ImportScanner.CartRecord;
import io.seatlog.client.CatalogClient;
import io.seatlog.mapping.ValueMapper;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.collections.LongHashSet;

/**
 * Creates the events closed, loads the carts, and then opens the events. Every step is safe to repeat, so running the same
 * import again resumes it.
 */
public final class Importer {
    /** The events or the carts of an import, by what became of them. */
    public static final class Counts {
        public long created;
        public long existing;
        public long failed;

        long getTotal() {
            return created + existing + failed;
        }
    }

    /** The cost of a command on an event, in carts. */
    private static final int EVENT_COST = 8;

    private static final int MAX_CONCURRENT_READS = 512;
    private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    public final Counts events = new Counts();
    public final Counts carts = new Counts();

    private final ImportPlan plan;
    private final CatalogClient client;
    private final PacedSender sender;
    private final Consumer<String> printNotice;
    /** Their carts are not sent, since the seats may mean something else there. */
    private final LongHashSet failedEvents = new LongHashSet();
    /** They are not opened, since a seat that was sold may be free. */
    private final LongHashSet incompleteEvents = new LongHashSet();

    private List<CartRecord> batch = new ArrayList<>();
    private int batchItemCount;
    private long openedCount;
    private long progressNanos = System.nanoTime();
    private long progressCartCount;

    /** @param printNotice receives the progress and each failure */
    public Importer(
            ImportPlan plan,
            CatalogClient client,
            RateRange rates,
            SalesDetector sales,
            Duration stallTimeout,
            Consumer<String> printNotice) {
        this.plan = plan;
        this.client = client;
        this.printNotice = printNotice;
        sender = new PacedSender(client::submit, rates, sales, stallTimeout, this::printProgressIfDue);
    }

    /** @throws ImportStalledException if the cluster stops executing */
    public void runImport() throws IOException {
        createEvents();
        ImportScanner.scanCarts(plan.files, this::addCart);
        sendBatch();
        sender.awaitAllCommands();
        openEvents();
    }

    public long getOpenedCount() {
        return openedCount;
    }

    private void createEvents() {
        List<EventDraft> existingEvents = new ArrayList<>();
        for (EventDraft event : plan.getEvents()) {
            sender.sendCommand(event.buildCommand(), EVENT_COST, response -> {
                switch (response.getStatus()) {
                    case OK -> events.created++;
                    case EVENT_EXISTS -> {
                        events.existing++;
                        existingEvents.add(event);
                    }
                    default -> failEvent(event, response.getStatus().name());
                }
            });
        }
        sender.awaitAllCommands();
        Lists.partition(existingEvents, MAX_CONCURRENT_READS).forEach(this::compareEvents);
    }

    private void compareEvents(List<EventDraft> drafts) {
        List<CompletableFuture<EventInfo>> reads =
                drafts.stream().map(event -> client.getEvent(event.eventId)).toList();
        for (int index = 0; index < drafts.size(); index++) {
            EventInfo existing = reads.get(index).join();
            CatalogCommand.CreateEvent expected = drafts.get(index).buildCommand();
            if (!Lists.transform(existing.getSectionsList(), Importer::convertSection)
                            .equals(expected.sections())
                    || existing.getLimitGroup() != expected.limitGroup()
                    || existing.getTicketLimit() != expected.ticketLimit()) {
                events.existing--;
                failEvent(drafts.get(index), "it is " + existing.getState() + " with other sections or limits");
            }
        }
    }

    private static Section convertSection(SectionInfo section) {
        return ValueMapper.toSection(SectionLayout.newBuilder()
                .setKind(section.getKind())
                .setCapacity(section.getCapacity())
                .setRowLength(section.getRowLength())
                .addAllRowLengths(section.getRowLengthsList())
                .build());
    }

    private void failEvent(EventDraft event, String reason) {
        events.failed++;
        failedEvents.add(event.eventId);
        printNotice.accept(event.describeLocation() + " failed, and its carts are skipped: " + reason);
    }

    private void addCart(CartRecord record) {
        List<Item> items = record.cart().items();
        if (!failedEvents.isEmpty() && items.stream().anyMatch(item -> failedEvents.contains(item.event()))) {
            recordFailure(record);
            return;
        }
        if (batch.size() == CatalogLimits.MAX_IMPORT_CARTS
                || batchItemCount + items.size() > CatalogLimits.MAX_IMPORT_ITEMS) {
            sendBatch();
        }
        batch.add(record);
        batchItemCount += items.size();
    }

    private void sendBatch() {
        List<CartRecord> records = batch;
        if (!records.isEmpty()) {
            batch = new ArrayList<>(CatalogLimits.MAX_IMPORT_CARTS);
            batchItemCount = 0;
            sender.sendCommand(
                    new CatalogCommand.ImportCarts(Lists.transform(records, CartRecord::cart)),
                    records.size(),
                    response -> countCarts(records, response));
        }
    }

    private void countCarts(List<CartRecord> records, CatalogResponse response) {
        for (int index = 0; index < records.size(); index++) {
            Status status = response.getStatus() == Status.OK ? response.getCartStatuses(index) : response.getStatus();
            switch (status) {
                case OK -> carts.created++;
                case ALREADY_PURCHASED -> carts.existing++;
                default -> {
                    recordFailure(records.get(index));
                    printNotice.accept(records.get(index).describeLocation() + " failed: " + status);
                }
            }
        }
    }

    private void recordFailure(CartRecord record) {
        carts.failed++;
        record.cart().items().forEach(item -> incompleteEvents.add(item.event()));
    }

    private void openEvents() {
        for (EventDraft event : plan.getEvents()) {
            if (!event.isOpening() || failedEvents.contains(event.eventId)) {
                continue;
            }
            if (incompleteEvents.contains(event.eventId)) {
                printNotice.accept(event.describeLocation() + " is not opened, because a cart in it failed");
                continue;
            }
            // At a later version, an earlier import has opened the event, or somebody has changed it since.
            sender.sendCommand(
                    new CatalogCommand.OpenEvent(event.eventId, 1, event.getOpensAtMs()),
                    EVENT_COST,
                    response -> openedCount += response.getStatus() == Status.OK ? 1 : 0);
        }
        sender.awaitAllCommands();
    }

    private void printProgressIfDue() {
        long elapsedNanos = System.nanoTime() - progressNanos;
        if (elapsedNanos >= PROGRESS_INTERVAL_NANOS) {
            printNotice.accept(String.format(
                    Locale.ROOT,
                    "%,d of %,d events, %,d of %,d carts (%,d/s), %,d events opened",
                    events.getTotal(),
                    plan.getEvents().size(),
                    carts.getTotal(),
                    plan.getCartCount(),
                    (carts.getTotal() - progressCartCount) * 1_000_000_000 / elapsedNanos,
                    openedCount));
            progressNanos += elapsedNanos;
            progressCartCount = carts.getTotal();
        }
    }
}
