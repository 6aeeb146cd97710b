package io.seatlog.cli.imports;

import com.google.common.collect.Lists;
import io.seatlog.api.CatalogRequest;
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
import io.seatlog.client.CatalogOutcome;
import io.seatlog.mapping.ValueMapper;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.agrona.collections.Long2ObjectHashMap;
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

    /** The carts of one command, which are all transferred or all not. */
    private static final class Batch {
        final List<CartRecord> records = new ArrayList<>();
        int itemCount;
    }

    private record EventVersion(EventDraft draft, long minVersion) {}

    /** The cost of a command on an event, in carts. */
    private static final int EVENT_COST = 8;

    private static final int MAX_CONCURRENT_READS = 512;
    private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    public final Counts events = new Counts();
    public final Counts carts = new Counts();

    private final ImportPlan plan;
    private final EventReader eventReader;
    private final PacedSender sender;
    private final Consumer<String> printNotice;
    /** Their carts are not sent, since the seats may mean something else there. */
    private final LongHashSet failedEvents = new LongHashSet();
    /** They are not opened, since a seat that was sold may be free. */
    private final LongHashSet incompleteEvents = new LongHashSet();

    private final LongHashSet createdEvents = new LongHashSet();
    /** The last known state of each event that has not failed, without its sections. */
    private final Long2ObjectHashMap<EventInfo> statesByEvent = new Long2ObjectHashMap<>();

    private final Batch boughtBatch = new Batch();
    private final Batch transferredBatch = new Batch();
    private long openedCount;
    private long progressNanos = System.nanoTime();
    private long progressCartCount;

    /** @param printNotice receives the progress and each failure */
    public Importer(
            ImportPlan plan,
            Function<CatalogRequest, CompletableFuture<CatalogOutcome>> submit,
            LongFunction<CompletableFuture<EventInfo>> getEvent,
            RateRange rates,
            SalesDetector sales,
            Duration stallTimeout,
            Consumer<String> printNotice) {
        this.plan = plan;
        eventReader = new EventReader(getEvent, stallTimeout);
        this.printNotice = printNotice;
        sender = new PacedSender(submit, rates, sales, stallTimeout, this::printProgressIfDue);
    }

    /** @throws ImportStalledException if the cluster stops executing */
    public void runImport() throws IOException {
        createEvents();
        ImportScanner.scanCarts(plan.files, this::addCart);
        sendBatch(boughtBatch);
        sendBatch(transferredBatch);
        sender.awaitAllCommands();
        openEvents();
    }

    public long getOpenedCount() {
        return openedCount;
    }

    private void createEvents() {
        List<EventVersion> existingEvents = new ArrayList<>();
        for (EventDraft event : plan.getEvents()) {
            sender.sendCommand(event.buildCommand(), EVENT_COST, response -> {
                switch (response.getStatus()) {
                    case OK -> {
                        events.created++;
                        EventInfo.Builder created = EventInfo.newBuilder()
                                .setState(response.getEventState())
                                .setVersion(response.getVersion());
                        statesByEvent.put(
                                event.eventId,
                                (response.hasOpensAtMs() ? created.setOpensAtMs(response.getOpensAtMs()) : created)
                                        .build());
                        createdEvents.add(event.eventId);
                    }
                    case EVENT_EXISTS -> {
                        events.existing++;
                        existingEvents.add(new EventVersion(event, response.getVersion()));
                    }
                    default -> skipEvent(event, response.getStatus().name());
                }
            });
        }
        sender.awaitAllCommands();
        readEvents(existingEvents, this::compareEvent);
    }

    /** The replica that answers a read may not yet have executed the command that has reported the version. */
    private void readEvents(List<EventVersion> versions, BiConsumer<EventDraft, EventInfo> onRead) {
        for (List<EventVersion> group : Lists.partition(versions, MAX_CONCURRENT_READS)) {
            List<EventInfo> infos = eventReader.readEvents(group.stream()
                    .map(event -> new EventReader.Request(event.draft.eventId, event.minVersion))
                    .toList());
            for (int index = 0; index < group.size(); index++) {
                onRead.accept(group.get(index).draft, infos.get(index));
            }
        }
    }

    private void compareEvent(EventDraft draft, EventInfo existing) {
        CatalogCommand.CreateEvent expected = draft.buildCommand();
        if (Lists.transform(existing.getSectionsList(), Importer::convertSection)
                        .equals(expected.sections())
                && existing.getLimitGroup() == expected.limitGroup()
                && existing.getTicketLimit() == expected.ticketLimit()) {
            statesByEvent.put(
                    draft.eventId, existing.toBuilder().clearSections().build());
        } else {
            events.existing--;
            skipEvent(draft, "it is " + existing.getState() + " with other sections or limits");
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

    private void skipEvent(EventDraft event, String reason) {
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
        Batch batch = record.isTransferred() ? transferredBatch : boughtBatch;
        if (batch.records.size() == CatalogLimits.MAX_IMPORT_CARTS
                || batch.itemCount + items.size() > CatalogLimits.MAX_IMPORT_ITEMS) {
            sendBatch(batch);
        }
        batch.records.add(record);
        batch.itemCount += items.size();
    }

    private void sendBatch(Batch batch) {
        List<CartRecord> records = List.copyOf(batch.records);
        if (!records.isEmpty()) {
            batch.records.clear();
            batch.itemCount = 0;
            sender.sendCommand(
                    new CatalogCommand.ImportCarts(
                            Lists.transform(records, CartRecord::cart),
                            records.getFirst().isTransferred()),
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
        List<EventVersion> changedEvents = new ArrayList<>();
        for (EventDraft event : plan.getEvents()) {
            EventInfo state = statesByEvent.get(event.eventId);
            if (state != null) {
                applyState(event, state, changedEvents);
            }
        }
        sender.awaitAllCommands();
        while (!changedEvents.isEmpty()) {
            List<EventVersion> versions = List.copyOf(changedEvents);
            changedEvents.clear();
            readEvents(versions, (event, state) -> applyState(event, state, changedEvents));
            sender.awaitAllCommands();
        }
    }

    /** @param changedEvents receives the event if somebody has changed it since {@code state} */
    private void applyState(EventDraft event, EventInfo state, List<EventVersion> changedEvents) {
        switch (EventOpener.decideChange(event, state, System.currentTimeMillis())) {
            case EventOpener.Unchanged _ -> {}
            case EventOpener.Difference difference -> {
                printNotice.accept(event.describeLocation() + " " + difference.description());
                if (difference.isFailure()) {
                    events.failed++;
                    events.created -= createdEvents.contains(event.eventId) ? 1 : 0;
                    events.existing -= createdEvents.contains(event.eventId) ? 0 : 1;
                }
            }
            case EventOpener.Change(CatalogCommand.EventCommand command) -> {
                boolean isOpening = command instanceof CatalogCommand.OpenEvent;
                if (isOpening && incompleteEvents.contains(event.eventId)) {
                    printNotice.accept(event.describeLocation() + " is not opened, because a cart in it failed");
                    return;
                }
                sender.sendCommand(command, EVENT_COST, response -> {
                    if (response.getStatus() != Status.OK) {
                        changedEvents.add(new EventVersion(event, command.version() + 1));
                    } else if (isOpening) {
                        openedCount++;
                    }
                });
            }
        }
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
