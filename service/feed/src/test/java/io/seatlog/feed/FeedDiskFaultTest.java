package io.seatlog.feed;

import static io.seatlog.feed.TestCommands.SECOND;
import static io.seatlog.feed.TestFeed.listExpectedIds;
import static io.seatlog.feed.TestFeed.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.seatlog.feed.TestCommands.TestCommand;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
@Tag("slow")
class FeedDiskFaultTest {
    /** That of a disk with {@link FaultyDisk#TOTAL_BYTES}. */
    private static final long RESERVED_BYTES = 1L << 30;

    @TempDir
    Path directory;

    private final FaultyDisk disk = new FaultyDisk();

    private TestFeed startFaultyFeed(String name) {
        return new TestFeed(disk.wrapPath(directory.resolve(name)));
    }

    /** Leaves a sealed segment with the seconds through 10, and an unsealed one through 20. */
    private void writeTwoSegments(String name) throws Exception {
        for (int firstSecond : List.of(1, 11)) {
            try (var replica = new TestFeed(directory.resolve(name))) {
                replica.restoreSnapshot(firstSecond - 1);
                replica.executeSeconds(firstSecond, firstSecond + 9);
            }
        }
    }

    private static void waitForChanges(TestFeed replica, int lastSecond) throws Exception {
        waitUntil(() -> catchThrowable(() -> replica.readSuccessfulIds(0)) == null);
        assertThat(replica.readSuccessfulIds(0)).isEqualTo(listExpectedIds(1, lastSecond));
    }

    private static CompletableFuture<?> startExecution(TestFeed replica, int lastSecond) {
        return CompletableFuture.supplyAsync(
                () -> {
                    replica.submitSeconds(1, lastSecond);
                    return true;
                },
                Thread::startVirtualThread);
    }

    @Test
    void replayWaitsForTheWriterInsteadOfEvictingChanges() throws Exception {
        disk.isReadOnly = true;
        try (TestFeed replica = startFaultyFeed("a")) {
            CompletableFuture<?> execution = startExecution(replica, 1000);
            waitUntil(replica.feed::isRefusing);
            Thread.sleep(500);
            assertThat(execution).isNotDone();

            disk.isReadOnly = false;
            waitUntil(() -> replica.feed.getDurableMicros() == 1000 * SECOND && !replica.feed.isRefusing());
            assertThat(replica.readSuccessfulIds(0)).isEqualTo(listExpectedIds(1, 1000));
        }
    }

    @Test
    void stopEndsTheWaitAndKeepsTheLog() throws Exception {
        disk.isReadOnly = true;
        try (TestFeed replica = startFaultyFeed("a")) {
            CompletableFuture<?> execution = startExecution(replica, 1000);
            waitUntil(replica.feed::isRefusingRetries);
            replica.feed.prepareStop();
            execution.get();
            replica.feed.captureState();

            disk.isReadOnly = false;
            long headMicros = replica.feed.getHeadMicros();
            waitUntil(() -> replica.feed.requestDurability(headMicros));
            assertThat(replica.feed.requestDurability(1000 * SECOND)).isFalse();
        }
    }

    @Test
    void unreadableIndexIsRebuiltAtTheStartAndLater() throws Exception {
        writeTwoSegments("a");
        disk.isUnreadable = name -> name.equals("000000000001.segment.index");
        disk.isReadOnly = true;
        try (TestFeed replica = startFaultyFeed("a")) {
            replica.restoreSnapshot(20);
            waitForChanges(replica, 20);
        }
        disk.isUnreadable = _ -> false;
        try (TestFeed replica = startFaultyFeed("a")) {
            replica.restoreSnapshot(20);
            waitForChanges(replica, 20);
            disk.isUnreadable = name -> name.endsWith(".index");
            waitForChanges(replica, 20);
        }
    }

    @Test
    void peerReplacesAnUnreadableSegment() throws Exception {
        writeTwoSegments("a");
        disk.isUnreadable = name -> name.equals("000000000001.segment");
        try (TestFeed replica = startFaultyFeed("a");
                var peer = new TestFeed(directory.resolve("b"))) {
            peer.writeSeconds(1, 20);
            replica.restoreSnapshot(20);
            replica.feed.setPeers(List.of(peer), 1);
            waitForChanges(replica, 20);
        }
    }

    @Test
    void temporaryReadErrorLosesNothingWithoutPeers() throws Exception {
        writeTwoSegments("a");
        disk.isUnreadable = name -> name.equals("000000000001.segment");
        try (TestFeed replica = startFaultyFeed("a")) {
            replica.feed.setPeers(List.of(), 1);
            replica.restoreSnapshot(20);
            replica.writeSeconds(21, 30);
            assertTemporarilyMissing(replica, 0);
            disk.isUnreadable = _ -> false;
            waitForChanges(replica, 30);

            disk.isUnreadable = _ -> true;
            assertTemporarilyMissing(replica, 20);
            disk.isUnreadable = _ -> false;
            waitForChanges(replica, 30);
            assertThat(replica.feed.findOldestCursorMicros()).isZero();
        }
    }

    /** The second read follows a round of reports. */
    private static void assertTemporarilyMissing(TestFeed replica, int second) throws Exception {
        for (int count = 0; count < 2; count++) {
            assertThat(catchThrowableOfType(
                            MissingChangesException.class, () -> replica.feed.readChanges(second * SECOND)))
                    .matches(MissingChangesException::isTemporary);
            Thread.sleep(400);
        }
    }

    @Test
    void fullDiskServesItsHistoryAtAStartAndALowerLimitFreesSpace() throws Exception {
        writeTwoSegments("a");
        disk.usableBytes = 0;
        long byteCount;
        try (TestFeed replica = startFaultyFeed("a")) {
            replica.restoreSnapshot(20);
            waitForChanges(replica, 20);
            byteCount = replica.feed.collectStatistics().diskBytes();
        }
        try (var replica = new TestFeed(disk.wrapPath(directory.resolve("a")), byteCount - 1, Duration.ofDays(1))) {
            waitUntil(() -> FeedStore.listSegmentFiles(directory.resolve("a")).size() == 1);
            replica.restoreSnapshot(20);
            assertThat(replica.feed.findOldestCursorMicros()).isEqualTo(10 * SECOND);
        }
    }

    @Test
    void laggardKeepsItsLogWhileTheSourceCannotOpenItsFeed() throws Exception {
        try (var source = new TestFeed(Files.createFile(directory.resolve("a")));
                var laggard = new TestFeed(directory.resolve("b"))) {
            source.restoreSnapshot(50);
            waitUntil(() -> source.feed.getWriteFailure() != null);
            laggard.feed.setPeers(List.of(source), 2);
            laggard.feed.requestDurability(50 * SECOND);
            Thread.sleep(600);
            assertThat(laggard.feed.requestDurability(50 * SECOND)).isFalse();
        }
    }

    @Test
    void fullDisksRefuseCommandsAndWriteWhatTheLogWaitsFor() throws Exception {
        disk.usableBytes = RESERVED_BYTES - 1;
        try (TestFeed replica = startFaultyFeed("a");
                TestFeed fullPeer = startFaultyFeed("b");
                var peer = new TestFeed(directory.resolve("c"))) {
            replica.feed.setPeers(List.of(fullPeer, peer), 2);
            for (TestFeed each : List.of(replica, fullPeer, peer)) {
                each.executeSeconds(1, 3);
            }
            waitUntil(() -> replica.feed.isRefusing() && replica.feed.requestDurability(3 * SECOND));
            assertThat(replica.feed.getWriteFailure()).contains("less than 1024 MiB free");

            disk.usableBytes = FaultyDisk.TOTAL_BYTES;
            waitUntil(() -> !replica.feed.isRefusing() && replica.feed.getWriteFailure() == null);
        }
    }

    @Test
    void oneFullDiskNeitherRefusesCommandsNorUsesItsReserve() throws Exception {
        disk.usableBytes = RESERVED_BYTES - 1;
        try (TestFeed replica = startFaultyFeed("a");
                var peer = new TestFeed(directory.resolve("b"));
                var otherPeer = new TestFeed(directory.resolve("c"))) {
            peer.writeSeconds(1, 30);
            otherPeer.writeSeconds(1, 30);
            replica.feed.setPeers(List.of(peer, otherPeer), 2);
            waitUntil(() -> replica.feed.getDurableMicros() >= 30 * SECOND);
            replica.executeSeconds(1, 30);
            Thread.sleep(4_000);
            assertThat(replica.feed.isRefusing()).isFalse();
            assertThat(replica.feed.collectStatistics().diskBytes()).isZero();
        }
    }

    @Test
    void writingResumesAfterTheDiskIsMountedAgain() throws Exception {
        try (TestFeed replica = startFaultyFeed("a")) {
            replica.writeSeconds(1, 10);

            disk.mountNumber = 1;
            replica.writeSeconds(11, 12);

            waitUntil(() -> replica.feed.getWriteFailure() == null);
            assertThat(replica.readSuccessfulIds(0)).isEqualTo(listExpectedIds(1, 12));
        }
    }

    @Test
    void writeIsAttemptedAlthoughTheSizeOfASegmentCannotBeRead() throws Exception {
        try (TestFeed replica = startFaultyFeed("a")) {
            replica.writeSeconds(1, 10);

            disk.failsAttributes = true;
            replica.executeSeconds(11, 12);

            waitUntil(() -> replica.feed.getDurableMicros() >= 12 * SECOND || replica.feed.getWriteFailure() != null);
            assertThat(replica.feed.getWriteFailure()).isNull();
        }
    }

    @Test
    void diskThatIsReplacedUnderARunningFeedCountsAsNoCopyUntilItHasTheHistory() throws Exception {
        try (TestFeed replica = startFaultyFeed("a");
                var peer = new TestFeed(directory.resolve("b"))) {
            peer.writeSeconds(1, 12);
            peer.refusesBlocks = true;
            replica.feed.setPeers(List.of(peer), 2);
            replica.writeSeconds(1, 10);
            replica.executeSeconds(11, 12);
            waitUntil(() ->
                    replica.feed.collectStatistics().gapCount() == 0 && replica.feed.requestDurability(12 * SECOND));

            disk.isUnmounted = true;
            Files.move(directory.resolve("a"), directory.resolve("old-disk"));
            Files.createDirectory(directory.resolve("a"));
            waitUntil(() -> replica.feed.getWriteFailure() != null);
            assertThat(directory.resolve("a")).isEmptyDirectory();
            assertIncomplete(replica);

            disk.isUnmounted = false;
            replica.executeSeconds(13, 13);
            waitUntil(() -> replica.feed.getWriteFailure() == null);
            assertIncomplete(replica);

            peer.refusesBlocks = false;
            waitUntil(() -> replica.feed.collectStatistics().gapCount() == 0);
        }
        try (TestFeed replica = startFaultyFeed("a")) {
            replica.restoreSnapshot(12);
            waitForChanges(replica, 12);
        }
    }

    private static void assertIncomplete(TestFeed replica) {
        assertThat(replica.feed.collectStatistics().gapCount()).isPositive();
        assertThat(replica.feed.getCompleteThroughMicros()).isZero();
        assertThat(replica.feed.createReport(0).durableRanges().contains(SECOND))
                .isFalse();
    }

    @Test
    void hungDiskIsReportedAndFailsOnlyTheReadsThatNeedIt() throws Exception {
        try (TestFeed replica = startFaultyFeed("a")) {
            replica.writeSeconds(1, 10);
            disk.isHung = true;
            replica.executeSeconds(11, 12);
            assertTemporarilyMissing(replica, 0);
            assertThat(replica.readSuccessfulIds(10 * SECOND)).isEqualTo(listExpectedIds(11, 12));
            waitUntil(() -> replica.feed.getWriteFailure() != null);

            disk.isHung = false;
            waitUntil(() -> replica.feed.getWriteFailure() == null);
            waitForChanges(replica, 12);
        }
    }

    @Test
    void replicaKeepsItsLogForChangesThatAPeerHasLostWithItsFeedDisk() throws Exception {
        disk.isReadOnly = true;
        try (TestFeed replica = startFaultyFeed("a");
                var peer = new TestFeed(directory.resolve("b"))) {
            replica.executeSeconds(1, 10);
            peer.waitUntilOpen();
            peer.restoreSnapshot(10);
            replica.feed.setPeers(List.of(peer), 2);
            Thread.sleep(600);
            assertThat(replica.feed.requestDurability(10 * SECOND)).isFalse();
        }
    }

    @Test
    void feedIsIncompleteOnceItsLogIsFreedForChangesThatOnlyAPeerHas() throws Exception {
        try (TestFeed replica = startFaultyFeed("a");
                var peer = new TestFeed(directory.resolve("b"))) {
            peer.writeSeconds(1, 12);
            replica.writeSeconds(1, 10);
            disk.isReadOnly = true;
            replica.executeSeconds(11, 12);
            replica.feed.setPeers(List.of(peer), 1);
            waitUntil(() -> replica.feed.requestDurability(12 * SECOND));
            assertThat(replica.feed.getCompleteThroughMicros()).isZero();
        }
    }

    @Test
    void feedThatHasAgreedToARemovalNoLongerCountsOnItsPeers() throws Exception {
        try (TestFeed replica = startFaultyFeed("a");
                var peer = new TestFeed(directory.resolve("b"))) {
            peer.writeSeconds(1, 12);
            replica.writeSeconds(1, 10);
            disk.isReadOnly = true;
            replica.executeSeconds(11, 12);
            replica.feed.setPeers(List.of(peer), 1);
            waitUntil(() -> replica.feed.getDurableMicros() >= 12 * SECOND);

            replica.feed.prepareRemoval();
            assertThat(replica.feed.getCompleteThroughMicros()).isGreaterThanOrEqualTo(10 * SECOND);
            assertThat(replica.feed.requestDurability(12 * SECOND)).isFalse();
        }
    }

    @Test
    void logOutlastsADisputeUntilTheReplayHasReplacedItsResults() throws Exception {
        try (TestFeed replica = startFaultyFeed("a")) {
            replica.executeSeconds(1, 1);
            TestCommands.executeCommands(replica.feed, 2 * SECOND, List.of(TestCommand.createSuccessful(7, 7)));
            replica.feed.onWatermarkAdvanced(2 * SECOND);
            replica.feed.setDisputed(true);
        }
        disk.usableBytes = 0;
        try (TestFeed replica = startFaultyFeed("a");
                var peer = new TestFeed(directory.resolve("b"))) {
            peer.writeSeconds(1, 3);
            replica.restoreSnapshot(1);
            replica.executeSeconds(2, 3);
            replica.feed.setDisputed(false);
            replica.feed.setPeers(List.of(peer), 1);
            replica.waitUntilOpen();
            assertThat(replica.feed.getSegmentMap().readBlock(SECOND)).isNull();
            assertThat(replica.feed.requestDurability(2 * SECOND)).isFalse();

            disk.usableBytes = FaultyDisk.TOTAL_BYTES;
            waitUntil(() -> {
                replica.feed.setDisputed(false);
                return Files.notExists(directory.resolve("a-disputed"));
            });
        }
        try (TestFeed replica = startFaultyFeed("a")) {
            replica.restoreSnapshot(3);
            waitForChanges(replica, 3);
        }
    }

    @Test
    void replicaThatHasLostItsLogAfterADisputeCopiesTheFeedAgain() throws Exception {
        try (TestFeed replica = startFaultyFeed("a")) {
            TestCommands.executeCommands(replica.feed, SECOND, List.of(TestCommand.createSuccessful(7, 7)));
            replica.feed.onWatermarkAdvanced(SECOND);
            replica.feed.setDisputed(true);
        }
        try (TestFeed replica = startFaultyFeed("a");
                var peer = new TestFeed(directory.resolve("b"))) {
            peer.writeSeconds(1, 3);
            replica.feed.setPeers(List.of(peer), 1);
            waitUntil(() -> replica.feed.requestDurability(3 * SECOND));
            replica.restoreSnapshot(3);
            waitForChanges(replica, 3);
        }
    }
}
