package io.seatlog.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.api.Status;
import io.seatlog.bench.check.CheckReport.Verdict;
import io.seatlog.bench.workload.PlatformCatalog;
import io.seatlog.bench.workload.PlatformWorkload;
import io.seatlog.bench.workload.RequestIds;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The submissions 0, 2, 4 and 6 are holds. The first three succeed, in that order, and only 4 is on another event. */
class FeedCheckerTest {
    private final PlatformCatalog catalog = new PlatformCatalog(5, 1);
    private final RequestIds requestIds = new RequestIds(1);
    private final RequestLedger ledger = new RequestLedger();
    private final Findings findings = new Findings();
    private final FeedChecker checker = new FeedChecker(
            new PlatformWorkload(catalog, 1, 100, Duration.ZERO, Duration.ofSeconds(1), 1),
            requestIds,
            ledger,
            findings);

    FeedCheckerTest() {
        for (int index = 0; index <= 6; index += 2) {
            ledger.recordSubmission(index);
            ledger.recordExecution(
                    index,
                    index + 1,
                    0,
                    RequestLedger.encodeResult(index < 6 ? Status.OK : Status.SEAT_UNAVAILABLE, 0));
        }
    }

    private CheckReport checkFeed(String indexes) {
        for (int index : indexes.chars().map(digit -> digit - '0').toArray()) {
            checker.addChange(
                    new UUID(requestIds.encodeHigh(index, 1), requestIds.encodeLow(index, 1)),
                    catalog.getEventId(index == 4 ? 1 : 0));
        }
        checker.checkChanges();
        return findings.createReport(0, List.of());
    }

    @Test
    void acceptsAnyOrderAmongEventsAndTheChangesOfOtherClients() {
        checker.addChange(new UUID(1, 2), catalog.getEventId(0));
        checker.markComplete();
        assertThat(checkFeed("402").verdict()).isEqualTo(Verdict.CLEAN);
    }

    @ParameterizedTest
    @CsvSource({
        "04, is not in the feed",
        "0224, twice",
        "0246, did not succeed",
        "0248, did not succeed",
        "204, after a later command"
    })
    void reportsAWrongFeed(String indexes, String finding) {
        checker.markComplete();
        assertThat(checkFeed(indexes).examples()).singleElement().asString().contains("WRONG_FEED", finding);
    }

    @Test
    void aConsumerThatStoppedEarlyMakesTheCheckIncomplete() {
        assertThat(checkFeed("0").verdict()).isEqualTo(Verdict.INCOMPLETE);
    }
}
