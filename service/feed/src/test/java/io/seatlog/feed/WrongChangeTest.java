package io.seatlog.feed;

import static io.seatlog.feed.TestCommands.SECOND;
import static io.seatlog.feed.TestFeed.listExpectedIds;
import static io.seatlog.feed.TestFeed.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two feeds have the seconds 1 to 3. One has a wrong change in the last, which no quorum has confirmed. */
@Timeout(30)
class WrongChangeTest {
    @TempDir
    Path directory;

    private TestFeed correct;
    private TestFeed wrong;

    @BeforeEach
    void writeFeeds() throws Exception {
        correct = new TestFeed(directory.resolve("correct"));
        wrong = new TestFeed(directory.resolve("wrong"));
        correct.writeSeconds(1, 3);
        wrong.executeSeconds(1, 2);
        wrong.addWrongChange(3);
        wrong.writeSeconds(3, 3);
        wrong.confirmedMicros = 2 * SECOND;
    }

    @AfterEach
    void closeFeeds() {
        correct.close();
        wrong.close();
    }

    @Test
    void laggardReplacesItsCopyAlsoAfterARestart() throws Exception {
        try (var laggard = new TestFeed(directory.resolve("laggard"))) {
            laggard.restoreSnapshot(3);
            laggard.feed.setPeers(List.of(wrong), 2);
            waitForCoverage(laggard);
            assertThat(laggard.readSuccessfulIds(0)).contains(TestFeed.WRONG_ID);
            assertThat(laggard.feed.createReport(0).findLastConfirmedMicros()).isEqualTo(2 * SECOND);
        }
        requireCorrection("laggard");
    }

    @Test
    void snapshotThatEndsTheReplayEarlyDoesNotLeaveTheChange() throws Exception {
        wrong.close();
        try (var replica = new TestFeed(directory.resolve("wrong"))) {
            replica.restoreSnapshot(1);
            replica.executeSeconds(2, 2);
            replica.restoreSnapshot(3);
        }
        requireCorrection("wrong");
    }

    /** The replica may crash as soon as it has saved the snapshot. */
    @Test
    void peersSnapshotWaitsUntilTheResultsThatItSkipsAreListedAsUnconfirmed() throws Exception {
        correct.writeSeconds(4, 5);
        wrong.feed.setPeers(List.of(correct), 1);
        correct.refusesBlocks = true;

        waitUntil(() -> wrong.feed.requestHistory(3 * SECOND, 5 * SECOND));

        assertThat(new UnconfirmedRanges(directory.resolve("wrong")).getRanges().contains(3 * SECOND))
                .isTrue();
        correct.refusesBlocks = false;
        wrong.restoreSnapshot(5);
        waitUntil(() -> wrong.feed.getCompleteThroughMicros() >= 5 * SECOND
                && wrong.feed.createReport(0).unconfirmedRanges().isEmpty());
        assertThat(wrong.readSuccessfulIds(0)).isEqualTo(listExpectedIds(1, 5));
    }

    @Test
    void changeThatIsWrittenDuringTheInstallationStaysUnconfirmed() throws Exception {
        var disk = new FaultyDisk();
        try (var replica = new TestFeed(disk.wrapPath(directory.resolve("late")))) {
            replica.writeSeconds(1, 2);
            disk.usableBytes = 0;
            replica.addWrongChange(3);
            replica.executeSeconds(3, 3);
            replica.feed.setPeers(List.of(correct), 1);
            waitUntil(() -> replica.feed.requestHistory(3 * SECOND, 3 * SECOND));
            disk.usableBytes = FaultyDisk.TOTAL_BYTES;
            replica.feed.setPeers(List.of(), 1);
            waitForCoverage(replica);
        }
        requireCorrection("late");
    }

    @Test
    void replayThatOutrunsTheDiskStillReplacesTheLastResults() throws Exception {
        var disk = new FaultyDisk();
        Path feedDirectory = disk.wrapPath(directory.resolve("lone"));
        try (var replica = new TestFeed(feedDirectory)) {
            replica.writeSeconds(1, 1_000);
        }
        try (var replica = new TestFeed(feedDirectory)) {
            replica.waitUntilOpen();
            disk.syncDelay = Duration.ofMillis(200);
            replica.restoreSnapshot(1);
            replica.executeSeconds(2, 1_500);
            disk.syncDelay = Duration.ZERO;
            replica.writeSeconds(1_501, 1_501);

            assertThat(replica.feed.createReport(0).unconfirmedRanges().asRanges())
                    .isEmpty();
        }
    }

    @Test
    void feedThatOutlivesItsLogIsCorrected() throws Exception {
        wrong.close();
        try (var replica = new TestFeed(directory.resolve("wrong"))) {
            waitUntil(() -> replica.feed.requestHistory(0, 3 * SECOND));
            replica.restoreSnapshot(3);
        }
        requireCorrection("wrong");
    }

    @Test
    void separateDiskOfADisputedReplicaIsNotUsedWithANewDataDirectory() throws Exception {
        wrong.feed.setDisputed(true);
        wrong.close();
        Files.delete(DisputeMarker.getMarkerPath(directory.resolve("wrong")));

        requireCorrection("wrong");
    }

    private void requireCorrection(String name) throws Exception {
        try (var replica = new TestFeed(directory.resolve(name))) {
            replica.restoreSnapshot(3);
            replica.feed.setPeers(List.of(correct), 2);
            waitForCoverage(replica);
            waitUntil(() -> !replica.feed.createReport(0).unconfirmedRanges().contains(3 * SECOND));
            assertThat(replica.readSuccessfulIds(0)).isEqualTo(listExpectedIds(1, 3));
        }
    }

    private static void waitForCoverage(TestFeed replica) throws Exception {
        waitUntil(() -> replica.feed.getCompleteThroughMicros() >= 3 * SECOND);
    }
}
