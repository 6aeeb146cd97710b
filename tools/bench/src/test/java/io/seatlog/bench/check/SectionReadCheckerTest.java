package io.seatlog.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.bench.check.SectionReadChecker.SectionId;
import io.seatlog.bench.check.SectionReadChecker.SectionRead;
import io.seatlog.bench.workload.PlatformCatalog;
import io.seatlog.bench.workload.PlatformWorkload;
import io.seatlog.bench.workload.Workload;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CatalogView;
import io.seatlog.catalog.state.Catalog;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A second catalog follows the changes of the first like a read replica, with or without a planted bug. */
@Tag("slow")
class SectionReadCheckerTest {
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final long LAG_MILLIS = 300;
    private static final int COMMANDS_PER_READ = 40;

    enum Bug {
        NONE,
        /** The state is older than its time says. */
        CLAIMS_LATER_TIME,
        HIDES_AGE,
        SKIPS_PURCHASES
    }

    private record Change(CatalogCommand command, long timeMillis) {}

    private final PlatformCatalog layout = new PlatformCatalog(5, 1);
    private final Findings findings = new Findings();
    private final SectionReadChecker checker = new SectionReadChecker(layout, findings);

    @ParameterizedTest
    @EnumSource
    void reportsExactlyTheRunsWithABug(Bug bug) {
        Catalog voter = loadCatalog();
        Catalog reader = loadCatalog();
        var workload = new PlatformWorkload(layout, 1, 3_000, Duration.ZERO, Duration.ofSeconds(7), 1);
        Queue<Change> feed = new ArrayDeque<>();
        int commandCount = 0;
        for (Workload.Arrivals arrivals = workload.openArrivals(0); arrivals.advanceCursor(); commandCount++) {
            long nowMillis = START_MILLIS + arrivals.getOffsetMicros() / 1000;
            CatalogCommand command = workload.createCommand(arrivals.getIndex(), nowMillis);
            CatalogResult result = voter.executeCommand(command, nowMillis, nowMillis);
            checker.addResult(command, result, nowMillis * 1000);
            if (result instanceof CatalogResult.Success
                    && !(bug == Bug.SKIPS_PURCHASES && command instanceof CatalogCommand.Purchase)) {
                feed.add(new Change(command, nowMillis));
            }
            long asOfMillis = nowMillis - LAG_MILLIS;
            // Half of the time, the state has some changes after its time.
            while (!feed.isEmpty() && feed.element().timeMillis <= asOfMillis + (nowMillis / 1000 % 2) * 100) {
                Change change = feed.remove();
                var _ = reader.executeCommand(change.command, change.timeMillis, change.timeMillis);
            }
            if (commandCount % COMMANDS_PER_READ == 0) {
                checker.listSections().forEach(section -> readSection(reader, section, asOfMillis, bug));
            }
        }
        checker.checkReads();

        assertThat(findings.createReport(0, List.of()).violationCounts().keySet())
                .isEqualTo(bug == Bug.NONE ? Set.of() : Set.of(ViolationKind.WRONG_READ));
    }

    private void readSection(Catalog reader, SectionId section, long asOfMillis, Bug bug) {
        CatalogView.SectionMap map = reader.findSectionMap(
                        layout.getEventId(section.rank()), section.section(), asOfMillis)
                .orElseThrow();
        var letters = new StringBuilder();
        for (int seat = 0; seat < map.summary().layout().capacity(); seat++) {
            letters.append("FHSB".charAt((map.states()[seat / 4] >> (2 * (seat % 4))) & 3));
        }
        long nowMillis = asOfMillis + LAG_MILLIS;
        checker.addRead(new SectionRead(
                "reader",
                section,
                nowMillis,
                bug == Bug.CLAIMS_LATER_TIME ? nowMillis : asOfMillis,
                bug == Bug.HIDES_AGE ? asOfMillis : nowMillis,
                letters.toString()));
    }

    private Catalog loadCatalog() {
        var catalog = new Catalog(PlatformCatalog.computeNeededSeats(layout.getEventCount()));
        long timeMillis = START_MILLIS - 1_000;
        for (int rank = 0; rank < layout.getEventCount(); rank++) {
            var _ = catalog.executeCommand(layout.createEvent(rank), timeMillis, timeMillis);
            for (int cart = 0; cart < layout.countSoldCarts(rank); cart++) {
                var _ = catalog.executeCommand(
                        new CatalogCommand.ImportCarts(List.of(layout.createSoldCart(rank, cart))),
                        timeMillis,
                        timeMillis);
            }
        }
        return catalog;
    }
}
