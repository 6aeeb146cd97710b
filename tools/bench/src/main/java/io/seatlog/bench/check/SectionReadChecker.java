package io.seatlog.bench.check;

import io.seatlog.bench.workload.PlatformCatalog;
import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CatalogResult.CartResult;
import io.seatlog.catalog.Item;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Compares read replicas' maps of some sections with the replayed history. A map must show the section exactly as it was after
 * some change, with every change through its {@code asOfMs}. Thread-safe.
 */
public final class SectionReadChecker {
    /** A read replica has a change a round trip after its time, so this only covers differences between clocks. */
    private static final long CLOCK_TOLERANCE_MILLIS = 50;

    private static final int HOT_SECTION_COUNT = 3;

    /** Like the deadline of a hold, these give a seat's state at any time. */
    private static final long FREE = 0;

    private static final long SOLD = Long.MAX_VALUE;

    /** @param rank that of the event in the {@link PlatformCatalog} */
    public record SectionId(int rank, int section) {}

    /**
     * @param answeredMillis the time at which the reader says that it has answered
     * @param states a letter per seat
     */
    public record SectionRead(
            String reader, SectionId section, long sentMillis, long asOfMillis, long answeredMillis, String states) {}

    /** @param maxRankMicros at least the change's rank, and never below that of an earlier change */
    private record SeatChange(
            long maxRankMicros, long timeMillis, List<Item> freedItems, List<Item> items, long deadlineMillis) {}

    private final PlatformCatalog catalog;
    private final Findings findings;
    private final List<SectionId> sections = new ArrayList<>();

    /** By event ID, and then by section. */
    private final Long2ObjectHashMap<List<SectionHistory>> histories = new Long2ObjectHashMap<>();

    SectionReadChecker(PlatformCatalog catalog, Findings findings) {
        this.catalog = catalog;
        this.findings = findings;
        for (int rank = 0; rank < catalog.getEventCount(); rank = Math.max(1, 2 * rank)) {
            List<SectionHistory> eventHistories = new ArrayList<>();
            for (int section = 0; section < (rank == 0 ? HOT_SECTION_COUNT : 1); section++) {
                sections.add(new SectionId(rank, section));
                eventHistories.add(new SectionHistory(sections.getLast()));
            }
            histories.put(catalog.getEventId(rank), eventHistories);
        }
    }

    /** Returns the sections whose maps it can check: some of the hot event, and one of ever less popular events. */
    public List<SectionId> listSections() {
        return List.copyOf(sections);
    }

    /** @param maxRankMicros the highest timestamp that the replay has seen so far */
    synchronized void addResult(CatalogCommand command, CatalogResult result, long maxRankMicros) {
        if (result instanceof CartResult cart && !(command instanceof CatalogCommand.ReadCart)) {
            var change = new SeatChange(
                    maxRankMicros,
                    cart.timeMs(),
                    cart.freedItems(),
                    cart.items(),
                    cart.state() == CartState.HELD ? cart.expiresAtMs() : SOLD);
            cart.freedItems().forEach(item -> addChange(item, change));
            cart.items().forEach(item -> addChange(item, change));
        }
    }

    @SuppressWarnings("ReferenceEquality") // The items of one change share the object.
    private void addChange(Item item, SeatChange change) {
        List<SectionHistory> eventHistories = histories.get(item.event());
        if (eventHistories != null && item.section() < eventHistories.size()) {
            List<SeatChange> changes = eventHistories.get(item.section()).changes;
            if (changes.isEmpty() || changes.getLast() != change) {
                changes.add(change);
            }
        }
    }

    /** Checks the age of any map, and keeps a map of {@link #listSections} for {@link #checkReads} if it has states. */
    public void addRead(SectionRead read) {
        if (read.answeredMillis < read.sentMillis - CLOCK_TOLERANCE_MILLIS) {
            addViolation("%s gave a map as of %d the age %d ms, but the request was sent at %d"
                    .formatted(read.reader, read.asOfMillis, read.answeredMillis - read.asOfMillis, read.sentMillis));
        }
        if (!read.states.isEmpty()) {
            synchronized (this) {
                Objects.requireNonNull(histories.get(catalog.getEventId(read.section.rank)))
                        .get(read.section.section)
                        .reads
                        .add(read);
            }
        }
    }

    public void addViolation(String description) {
        findings.addViolation(ViolationKind.WRONG_READ, () -> description);
    }

    /** Call once, when the replay is complete. */
    synchronized void checkReads() {
        histories.values().forEach(eventHistories -> eventHistories.forEach(SectionHistory::checkReads));
    }

    private final class SectionHistory {
        final List<SeatChange> changes = new ArrayList<>();
        final List<SectionRead> reads = new ArrayList<>();
        private final SectionId id;

        SectionHistory(SectionId id) {
            this.id = id;
        }

        void checkReads() {
            long[] deadlinesMillis = new long[catalog.getSectionCapacity(id.rank, id.section)];
            Arrays.fill(deadlinesMillis, 0, catalog.countSoldSeats(id.rank, id.section), SOLD);
            reads.sort(Comparator.comparingLong(SectionRead::asOfMillis));
            int requiredCount = 0;
            for (SectionRead read : reads) {
                while (requiredCount < changes.size()
                        && changes.get(requiredCount).maxRankMicros <= read.asOfMillis * 1000) {
                    applyChange(changes.get(requiredCount++), deadlinesMillis);
                }
                if (!isExplained(read, deadlinesMillis.clone(), requiredCount)) {
                    addViolation(
                            "%s has the map %s for section %d of event %d as of %d, which no state from then on has"
                                    .formatted(
                                            read.reader,
                                            read.states,
                                            id.section,
                                            catalog.getEventId(id.rank),
                                            read.asOfMillis));
                }
            }
        }

        private boolean isExplained(SectionRead read, long[] deadlinesMillis, int appliedCount) {
            long latestMillis = read.answeredMillis + CLOCK_TOLERANCE_MILLIS;
            while (read.states.length() != deadlinesMillis.length
                    || !IntStream.range(0, deadlinesMillis.length)
                            .allMatch(seat -> isPossible(read, seat, deadlinesMillis[seat], latestMillis))) {
                if (appliedCount == changes.size() || changes.get(appliedCount).timeMillis > latestMillis) {
                    return false;
                }
                applyChange(changes.get(appliedCount++), deadlinesMillis);
            }
            return true;
        }

        /** A later change of the event can have made a hold expire. */
        private static boolean isPossible(SectionRead read, int seat, long deadlineMillis, long latestMillis) {
            return switch (read.states.charAt(seat)) {
                case 'S' -> deadlineMillis == SOLD;
                case 'H' -> deadlineMillis != SOLD && deadlineMillis > read.asOfMillis;
                case 'F' -> deadlineMillis <= latestMillis;
                default -> false;
            };
        }

        private void applyChange(SeatChange change, long[] deadlinesMillis) {
            change.freedItems.forEach(item -> fillItem(item, deadlinesMillis, FREE));
            change.items.forEach(item -> fillItem(item, deadlinesMillis, change.deadlineMillis));
        }

        private void fillItem(Item item, long[] deadlinesMillis, long deadlineMillis) {
            if (item.event() == catalog.getEventId(id.rank) && item.section() == id.section) {
                Arrays.fill(deadlinesMillis, item.firstSeat(), item.firstSeat() + item.count(), deadlineMillis);
            }
        }
    }
}
