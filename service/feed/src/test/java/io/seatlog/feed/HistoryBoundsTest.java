package io.seatlog.feed;

import static io.seatlog.feed.TestCommands.SECOND;
import static io.seatlog.feed.TestFeed.listExpectedIds;
import static io.seatlog.feed.TestFeed.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Where the history starts, and when a feed counts as a complete copy. */
@Timeout(60)
@Tag("slow")
class HistoryBoundsTest {
    @TempDir
    Path directory;

    private TestFeed openFeed(String name) throws Exception {
        return openFeed(name, Duration.ofDays(1));
    }

    private TestFeed openFeed(String name, Duration retention) throws Exception {
        var replica = new TestFeed(directory.resolve(name), Long.MAX_VALUE, retention);
        replica.waitUntilOpen();
        return replica;
    }

    private TestFeed openSilentFeed(String name) throws Exception {
        TestFeed replica = openFeed(name);
        replica.isReachable = false;
        return replica;
    }

    /** Writes a segment per restart, so that the segments end at {@code lastSeconds}. */
    private void writeSegments(String name, int... lastSeconds) throws Exception {
        int previousSecond = 0;
        for (int lastSecond : lastSeconds) {
            try (TestFeed replica = openFeed(name)) {
                replica.restoreSnapshot(previousSecond);
                replica.executeSeconds(previousSecond + 1, lastSecond);
            }
            previousSecond = lastSecond;
        }
    }

    /** Returns a feed through the second 60, whose retention has deleted the changes through {@code floorSecond}. */
    private TestFeed openAgedFeed(String name, int floorSecond) throws Exception {
        writeSegments(name, floorSecond, 60);
        TestFeed replica = openFeed(name, Duration.ofSeconds(10));
        replica.restoreSnapshot(60);
        waitForStart(replica, floorSecond);
        return replica;
    }

    private static void waitForStart(TestFeed replica, int second) throws Exception {
        waitUntil(() -> {
            try {
                return replica.feed.findOldestCursorMicros() == second * SECOND;
            } catch (MissingChangesException _) {
                return false;
            }
        });
    }

    private static void assertComplete(TestFeed replica, int startSecond, int lastSecond) throws Exception {
        waitForStart(replica, startSecond);
        waitUntil(() -> replica.feed.collectStatistics().gapCount() == 0);
        waitUntil(() -> replica.feed.getCompleteThroughMicros() >= lastSecond * SECOND);
        assertThat(replica.readSuccessfulIds(startSecond * SECOND))
                .isEqualTo(listExpectedIds(startSecond + 1, lastSecond));
    }

    @Test
    void restoredClusterKnowsItsStartWhileAPeerIsDownAndAfterARestart() throws Exception {
        try (TestFeed peer = openFeed("b");
                TestFeed downPeer = openSilentFeed("c")) {
            peer.restoreBackup(40);
            peer.executeSeconds(41, 50);
            try (TestFeed replica = openFeed("a")) {
                replica.restoreBackup(40);
                replica.executeSeconds(41, 50);
                replica.feed.setPeers(List.of(peer, downPeer), 2);
                assertComplete(replica, 40, 50);
            }
            try (TestFeed replica = openFeed("a")) {
                replica.restoreSnapshot(50);
                assertThat(replica.feed.findOldestCursorMicros()).isEqualTo(40 * SECOND);
            }
        }
    }

    @Test
    void fragmentThatALaggardReplaysAtTheUpgradeLeavesNoGap() throws Exception {
        try (TestFeed laggard = openFeed("a");
                TestFeed early = openFeed("b");
                TestFeed late = openFeed("c")) {
            laggard.restoreBackup(10);
            laggard.writeSeconds(11, 20);
            laggard.restoreSnapshot(50);
            early.restoreBackup(30);
            early.executeSeconds(31, 50);
            late.restoreBackup(40);
            late.executeSeconds(41, 50);
            laggard.feed.setPeers(List.of(early, late), 2);
            early.feed.setPeers(List.of(laggard, late), 2);
            late.feed.setPeers(List.of(laggard, early), 2);
            for (TestFeed replica : List.of(laggard, early, late)) {
                assertComplete(replica, 30, 50);
            }
            FeedArchive.Update archive = FeedArchive.updateArchive(
                    directory.resolve("archive"),
                    TestFeed.CLUSTER_ID,
                    TestCommands::new,
                    List.of(laggard, early, late),
                    false,
                    _ -> 0);
            assertThat(archive.missingRanges().asRanges()).isEmpty();
            assertThat(archive.coverage().span().lowerEndpoint()).isEqualTo(30 * SECOND);
        }
    }

    @Test
    void newCopyStartsAfterThePeersRetentionDespiteAStaleSegmentAndASilentPeer() throws Exception {
        writeSegments("stale", 10);
        try (TestFeed aged = openAgedFeed("aged", 30);
                TestFeed stale = openFeed("stale");
                TestFeed downPeer = openSilentFeed("down");
                TestFeed wiped = openFeed("wiped")) {
            stale.restoreSnapshot(60);
            stale.feed.setPeers(List.of(aged, downPeer), 2);
            assertComplete(stale, 30, 60);
            assertThat(stale.feed.readChanges(0).block().changeCount()).isPositive();

            wiped.restoreSnapshot(60);
            wiped.feed.setPeers(List.of(aged, stale, downPeer), 2);
            assertComplete(wiped, 30, 60);
        }
    }

    @Test
    void startMovesBackWhenAReturningPeerHasOlderChanges() throws Exception {
        try (TestFeed aged = openAgedFeed("aged", 30);
                TestFeed holder = openSilentFeed("holder");
                TestFeed wiped = openFeed("wiped")) {
            holder.writeSeconds(1, 60);
            wiped.restoreSnapshot(60);
            wiped.feed.setPeers(List.of(aged, holder), 2);
            assertComplete(wiped, 30, 60);

            holder.isReachable = true;
            assertComplete(wiped, 0, 60);
        }
    }

    @Test
    void replicaWithoutAFeedDiskInstallsASnapshotAlthoughItsPeersSegmentsEndAtDifferentRanks() throws Exception {
        try (TestFeed peer = openAgedFeed("a", 20);
                TestFeed otherPeer = openAgedFeed("b", 30);
                var wiped = new TestFeed(Files.createFile(directory.resolve("c")))) {
            wiped.feed.setPeers(List.of(peer, otherPeer), 2);
            // The first report alone must not decide it.
            Thread.sleep(300);
            waitUntil(() -> wiped.feed.requestDurability(60 * SECOND));
        }
    }

    @Test
    void twoLaggardsDoNotWaitForEachOthersExpiredChanges() throws Exception {
        try (TestFeed aged = openAgedFeed("a", 30);
                TestFeed laggard = openFeed("b");
                TestFeed otherLaggard = openFeed("c")) {
            laggard.writeSeconds(1, 10);
            otherLaggard.writeSeconds(1, 10);
            laggard.feed.setPeers(List.of(aged, otherLaggard), 2);
            waitUntil(() -> laggard.feed.requestDurability(60 * SECOND));
        }
    }

    @Test
    void sizeLimitAppliesToACopyBeforeTheFirstSnapshot() throws Exception {
        long maxDiskBytes = 1 << 20;
        try (TestFeed holder = openFeed("a");
                var learner = new TestFeed(directory.resolve("b"), maxDiskBytes, Duration.ofDays(1))) {
            holder.writeSeconds(1, 100);
            assertThat(holder.feed.collectStatistics().diskBytes()).isGreaterThan(2 * maxDiskBytes);
            learner.waitUntilOpen();
            learner.feed.setPeers(List.of(holder), 2);

            waitUntil(() -> learner.feed.requestDurability(100 * SECOND));
            waitUntil(() -> learner.feed.collectStatistics().diskBytes() <= maxDiskBytes);
        }
    }

    @Test
    void emptyDiskHasAGapUntilItHasWhatItsPeersHad() throws Exception {
        try (TestFeed holder = openSilentFeed("a");
                TestFeed wiped = openFeed("b")) {
            holder.writeSeconds(1, 50);
            wiped.feed.setPeers(List.of(holder), 1);
            assertThat(wiped.feed.collectStatistics().gapCount()).isEqualTo(1);

            holder.isReachable = true;
            wiped.writeSeconds(1, 10);
            assertThat(wiped.feed.collectStatistics().gapCount()).isEqualTo(1);

            wiped.executeSeconds(11, 50);
            assertComplete(wiped, 0, 50);
        }
    }

    @Test
    void feedIsIncompleteWhileASilentPeerMayHaveItsGap() throws Exception {
        try (TestFeed holder = openSilentFeed("a");
                TestFeed newcomer = openFeed("b");
                TestFeed otherNewcomer = openFeed("c")) {
            holder.writeSeconds(1, 50);
            for (TestFeed replica : List.of(newcomer, otherNewcomer)) {
                replica.restoreSnapshot(40);
                replica.writeSeconds(41, 50);
            }
            newcomer.feed.setPeers(List.of(holder, otherNewcomer), 2);
            Thread.sleep(600);
            assertThat(newcomer.feed.getCompleteThroughMicros()).isZero();

            holder.isReachable = true;
            assertComplete(newcomer, 0, 50);
        }
    }

    @Test
    void rangeThatAllReplicasHaveLackedDoesNotPreventTheReplacementOfADeadOne() throws Exception {
        writeSegments("a", 10);
        writeSegments("b", 10);
        try (TestFeed replica = openFeed("a");
                TestFeed peer = openFeed("b")) {
            for (TestFeed each : List.of(replica, peer)) {
                each.restoreSnapshot(20);
                each.writeSeconds(21, 30);
            }
            replica.feed.setPeers(List.of(peer), 1);
            waitUntil(() -> replica.feed.getCompleteThroughMicros() >= 30 * SECOND);
        }
        try (TestFeed replica = openFeed("a");
                TestFeed deadPeer = openSilentFeed("b")) {
            replica.restoreSnapshot(30);
            replica.feed.setPeers(List.of(deadPeer), 1);
            assertThat(replica.feed.getCompleteThroughMicros()).isGreaterThanOrEqualTo(30 * SECOND);
            assertThat(replica.feed.collectStatistics().gapCount()).isEqualTo(1);
        }
    }

    @Test
    void feedIsCompleteWhenRetentionDeletesChangesThatAreStillInMemory() throws Exception {
        long daySeconds = 86_400;
        var options = new FeedOptions(
                directory.resolve("a"),
                TestFeed.CLUSTER_ID,
                TestCommands::new,
                1 << 20,
                Long.MAX_VALUE,
                Duration.ofDays(1));
        try (var feed = new ChangeFeed(options)) {
            for (long micros : new long[] {10 * SECOND, 2 * daySeconds * SECOND, 4 * daySeconds * SECOND}) {
                feed.onWatermarkAdvanced(micros);
                waitUntil(() -> feed.getDurableMicros() == micros);
            }
            waitUntil(() -> feed.findOldestCursorMicros() > 0);
            assertThat(feed.getCompleteThroughMicros()).isEqualTo(4 * daySeconds * SECOND);
        }
    }
}
