package io.seatlog.feed;

import static io.seatlog.feed.TestCommands.SECOND;
import static io.seatlog.feed.TestFeed.listExpectedIds;
import static io.seatlog.feed.TestFeed.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.util.concurrent.Uninterruptibles;
import io.seatlog.feed.TestCommands.TestCommand;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
@Tag("slow")
class ChangeFeedTest {
    @TempDir
    Path directory;

    private TestFeed openFeed(String name) throws Exception {
        var replica = new TestFeed(directory.resolve(name));
        replica.waitUntilOpen();
        return replica;
    }

    /** A file in the place of its directory makes every write fail. */
    private TestFeed openFailingFeed(String name) throws Exception {
        return new TestFeed(Files.createFile(directory.resolve(name)));
    }

    private Path findFirstSegment(String name) throws Exception {
        return FeedStore.listSegmentFiles(directory.resolve(name)).getFirst();
    }

    private static MissingChangesException catchMissingChanges(TestFeed replica, long cursorMicros) {
        return catchThrowableOfType(MissingChangesException.class, () -> replica.readSuccessfulIds(cursorMicros));
    }

    private static void flipBit(Path file, long offset) throws Exception {
        try (var access = new RandomAccessFile(file.toFile(), "rw")) {
            access.seek(offset);
            int value = access.read();
            access.seek(offset);
            access.write(value ^ 1);
        }
    }

    @Test
    void restartThatReplaysWrittenChangesHasEachOnce() throws Exception {
        try (TestFeed replica = openFeed("a")) {
            replica.executeSeconds(1, 30);
        }
        try (TestFeed replica = openFeed("a")) {
            replica.restoreSnapshot(20);
            replica.writeSeconds(21, 40);
            assertThat(replica.readSuccessfulIds(0)).isEqualTo(listExpectedIds(1, 40));
            assertThat(replica.readSuccessfulIds(25 * SECOND)).isEqualTo(listExpectedIds(26, 40));
            assertThat(replica.feed.readChanges(0).hasFailedCommands()).isFalse();
            assertThat(TestCommands.listIds(replica.feed.readChanges(0).block()))
                    .doesNotContain(-1L);
        }
    }

    @Test
    void replayReplacesWhatAFaultInMemoryHadWritten() throws Exception {
        try (TestFeed replica = openFeed("a")) {
            replica.executeSeconds(1, 1);
            TestCommands.executeCommands(replica.feed, 2 * SECOND, List.of(TestCommand.createSuccessful(7, 7)));
            replica.feed.onWatermarkAdvanced(2 * SECOND);
        }
        try (TestFeed replica = openFeed("a")) {
            replica.restoreSnapshot(1);
            replica.executeSeconds(2, 3);
        }
        try (TestFeed replica = openFeed("a")) {
            replica.restoreSnapshot(3);
            assertThat(replica.readSuccessfulIds(0)).isEqualTo(listExpectedIds(1, 3));
        }
    }

    @Test
    void tornBlockIsNotDurable() throws Exception {
        try (TestFeed replica = openFeed("a")) {
            replica.writeSeconds(1, 10);
            replica.executeSeconds(11, 11);
        }
        try (var segment = new RandomAccessFile(findFirstSegment("a").toFile(), "rw")) {
            segment.setLength(segment.length() - 100);
        }
        try (TestFeed replica = openFeed("a")) {
            assertThat(replica.feed.getDurableMicros()).isBetween(10 * SECOND, 11 * SECOND - 1);
            replica.restoreSnapshot(10);
            replica.writeSeconds(11, 12);
            assertThat(replica.readSuccessfulIds(0)).isEqualTo(listExpectedIds(1, 12));
        }
    }

    @Test
    void gapIsAnErrorUntilItsOnlyHolderAnswers() throws Exception {
        try (TestFeed holder = openFeed("a");
                TestFeed wiped = openFeed("b");
                TestFeed otherWiped = openFeed("c")) {
            holder.writeSeconds(1, 50);
            holder.isReachable = false;
            otherWiped.restoreSnapshot(40);
            wiped.restoreSnapshot(40);
            wiped.writeSeconds(41, 50);
            wiped.feed.setPeers(List.of(holder, otherWiped), 2);
            Thread.sleep(600);
            assertThat(catchMissingChanges(wiped, 0).isTemporary()).isTrue();
            assertThat(catchThrowableOfType(MissingChangesException.class, wiped.feed::findOldestCursorMicros))
                    .matches(MissingChangesException::isTemporary);

            holder.isReachable = true;
            waitUntil(() -> wiped.feed.collectStatistics().gapCount() == 0);
            assertThat(wiped.readSuccessfulIds(wiped.feed.findOldestCursorMicros()))
                    .isEqualTo(listExpectedIds(1, 50));
        }
    }

    @Test
    void rebuiltReplicaDoesNotExpireTheTimeBeforeTheClusterExisted() throws Exception {
        int firstSecond = 1_700_000_000;
        try (TestFeed holder = openFeed("a");
                TestFeed wiped = openFeed("b")) {
            holder.writeSeconds(firstSecond, firstSecond + 5);
            wiped.restoreSnapshot(firstSecond + 5);
            wiped.feed.setPeers(List.of(holder), 1);
            waitUntil(() -> wiped.feed.collectStatistics().gapCount() == 0);
            // The writer applies the retention before it writes.
            wiped.writeSeconds(firstSecond + 6, firstSecond + 7);
            wiped.writeSeconds(firstSecond + 8, firstSecond + 9);

            assertThat(wiped.readSuccessfulIds(0)).isEqualTo(listExpectedIds(firstSecond, firstSecond + 9));
        }
    }

    @Test
    void rangeThatNoReplicaHasIsAPermanentError() throws Exception {
        try (TestFeed replica = openFeed("a");
                TestFeed peer = openFeed("b")) {
            for (TestFeed each : List.of(replica, peer)) {
                each.restoreSnapshot(5);
                each.writeSeconds(6, 10);
                each.restoreSnapshot(20);
                each.writeSeconds(21, 22);
            }
            replica.feed.setPeers(List.of(peer), 1);
            waitUntil(() -> replica.feed.collectStatistics().gapCount() == 1);

            assertThat(replica.feed.findOldestCursorMicros()).isEqualTo(5 * SECOND);
            assertThat(catchMissingChanges(replica, 0)).matches(error -> !error.isTemporary());
            assertThat(catchMissingChanges(replica, 5 * SECOND))
                    .matches(error -> !error.isTemporary())
                    .hasMessageContaining("continues after 1970-01-01T00:00:20Z");
        }
    }

    @Test
    void peerReplacesADamagedBlockAndADamagedIndexHidesNothing() throws Exception {
        try (TestFeed replica = openFeed("a")) {
            replica.executeSeconds(1, 30);
        }
        try (TestFeed replica = openFeed("a");
                TestFeed peer = openFeed("b")) {
            peer.writeSeconds(1, 30);
            replica.restoreSnapshot(30);
            Path segment = findFirstSegment("a");
            flipBit(segment, Files.size(segment) / 2);
            assertThat(catchMissingChanges(replica, 0).isTemporary()).isTrue();

            replica.feed.setPeers(List.of(peer), 1);
            waitUntil(() -> replica.feed.collectStatistics().gapCount() == 0);
            assertThat(replica.readSuccessfulIds(0)).isEqualTo(listExpectedIds(1, 30));

            Path index = Segment.getIndexPath(segment);
            for (long offset = Files.size(index) / 10; offset < Files.size(index); offset += 200) {
                flipBit(index, offset);
            }
            for (long id = 100; id < 110; id++) {
                assertThat(listScannedIds(replica, id)).contains(id);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readThatFindsDamageIsAnsweredWithThePeersCopy(boolean isBackward) throws Exception {
        try (TestFeed replica = openFeed("a")) {
            replica.executeSeconds(1, 30);
        }
        try (TestFeed replica = openFeed("a");
                TestFeed peer = openFeed("b")) {
            peer.writeSeconds(1, 30);
            replica.restoreSnapshot(30);
            replica.feed.setPeers(List.of(peer), 1);
            waitUntil(() -> replica.feed.collectStatistics().gapCount() == 0);
            flipBit(findFirstSegment("a"), Segment.HEADER_BYTES + 20);

            assertThat(isBackward ? listScannedIds(replica, 100) : replica.readSuccessfulIds(0))
                    .contains(100L);
        }
    }

    private static List<Long> listScannedIds(TestFeed replica, long key) throws Exception {
        List<Long> ids = new ArrayList<>();
        var scan = new BackwardScan(replica.feed, new long[] {key}, replica.feed.getHeadMicros());
        for (ChangeBlock block = scan.readPreviousBlock(); block != null; block = scan.readPreviousBlock()) {
            ids.addAll(TestCommands.listIds(block));
        }
        return ids;
    }

    @Test
    void onlyAnIndexWithoutTheMarkerIsSearchedForTheOldTerms() throws Exception {
        try (TestFeed replica = openFeed("a")) {
            replica.writeSeconds(1, 200);
            replica.writeSeconds(201, 350);
            long[] absentTerms = {-7};
            assertThat(new BackwardScan(replica.feed, absentTerms, SECOND)
                            .withOldIndexTerms(new long[] {100})
                            .readPreviousBlock())
                    .isNull();

            Path index = Segment.getIndexPath(findFirstSegment("a"));
            SegmentIndex.PageTable table = new IndexFile(index).readPageTable();
            int[] hashes = {IndexFile.hashTerm(100, table.ranks()[0])};
            Files.write(index, IndexFile.encodeIndex(table, Collections.nCopies(table.getPageCount(), hashes)));

            assertThat(new BackwardScan(replica.feed, absentTerms, SECOND)
                            .withOldIndexTerms(new long[] {100})
                            .readPreviousBlock())
                    .isNotNull();
        }
    }

    @Test
    void scansReadOnlyThePagesOfTheirTerm() throws Exception {
        try (TestFeed replica = openFeed("a")) {
            // Two sealed segments and an open one.
            replica.writeSeconds(1, 200);
            replica.writeSeconds(201, 350);
            for (long key : new long[] {100, 20_050, 35_099}) {
                assertThat(listScannedIds(replica, key)).contains(key).hasSizeLessThan(3_000);

                List<Long> ids = new ArrayList<>();
                var scan = new ForwardScan(replica.feed, new long[] {key}, false);
                for (long cursorMicros = 0; cursorMicros < replica.feed.getHeadMicros(); ) {
                    ChangeBlock block = scan.readChanges(cursorMicros).block();
                    ids.addAll(TestCommands.listIds(block));
                    cursorMicros = block.throughMicros();
                }
                assertThat(ids).containsOnlyOnce(key).hasSizeLessThan(3_000);
            }
            replica.executeSeconds(351, 351);
            assertThat(listScannedIds(replica, 35_100)).containsOnlyOnce(35_100L);
        }
    }

    @Test
    void oneSearchPassesTheSegmentsWithoutACandidate() throws Exception {
        try (TestFeed replica = openFeed("a")) {
            replica.writeSeconds(1, 200);
            replica.writeSeconds(201, 350);
            SegmentMap segments = replica.feed.getSegmentMap();
            long lastMicros = segments.getCoverage().span().upperEndpoint();
            long[] noTerms = {};

            SegmentMap.Candidates backward = segments.findCandidates(
                    lastMicros, SegmentMap.Direction.BACKWARD, new long[] {100}, noTerms, Long.MAX_VALUE);
            SegmentMap.Candidates forward = segments.findCandidates(
                    1, SegmentMap.Direction.FORWARD, new long[] {35_099}, noTerms, Long.MAX_VALUE);
            SegmentMap.Candidates limited =
                    segments.findCandidates(1, SegmentMap.Direction.FORWARD, new long[] {35_099}, noTerms, 0);

            assertThat(backward.searchedRange())
                    .isEqualTo(forward.searchedRange())
                    .isEqualTo(segments.getCoverage().span());
            assertThat(backward.ranges().contains(SECOND)).isTrue();
            assertThat(forward.ranges().contains(350 * SECOND)).isTrue();
            assertThat(limited.searchedRange().upperEndpoint()).isLessThan(lastMicros);
        }
    }

    @Test
    void failedDiskHoldsTheLogAndThenRefusesCommandsUntilItWorks() throws Exception {
        try (TestFeed replica = openFailingFeed("a");
                TestFeed peer = openFeed("b")) {
            replica.executeSeconds(1, 100);
            assertThat(replica.feed.isRefusing()).isFalse();
            replica.executeSeconds(101, 300);
            peer.writeSeconds(1, 300);
            // One other copy is too few.
            replica.feed.setPeers(List.of(peer), 2);
            peer.feed.setPeers(List.of(replica), 2);
            waitUntil(() -> replica.feed.isRefusing() && peer.feed.isRefusing());
            assertThat(replica.feed.getDurableMicros()).isZero();
            assertThat(replica.feed.getWriteFailure()).contains("FileAlreadyExistsException");

            Files.delete(directory.resolve("a"));
            waitUntil(() -> !replica.feed.isRefusing() && !peer.feed.isRefusing());
            waitUntil(() -> replica.feed.getDurableMicros() == 300 * SECOND && replica.feed.getWriteFailure() == null);
            assertThat(replica.readSuccessfulIds(0)).isEqualTo(listExpectedIds(1, 300));
        }
    }

    @Test
    void failedDiskDelaysNothingThatEnoughPeersHaveAndIsRefilled() throws Exception {
        try (TestFeed replica = openFailingFeed("a");
                TestFeed peer = openFeed("b");
                TestFeed otherPeer = openFeed("c")) {
            for (TestFeed each : List.of(peer, otherPeer)) {
                each.writeSeconds(1, 300);
                each.writeSeconds(301, 600);
            }
            replica.feed.setPeers(List.of(peer, otherPeer), 2);
            waitUntil(() -> replica.feed.getDurableMicros() >= 600 * SECOND);
            replica.executeSeconds(1, 600);
            assertThat(replica.feed.getRecentFloorMicros()).isPositive();
            assertThat(replica.feed.isRefusing()).isFalse();

            Files.delete(directory.resolve("a"));
            replica.waitUntilOpen();
            waitUntil(() -> replica.feed.collectStatistics().gapCount() == 0);
            assertThat(replica.readSuccessfulIds(0)).isEqualTo(listExpectedIds(1, 600));
        }
    }

    @Test
    void sizeAndAgeLimitsDeleteTheOldestSegmentsPermanently() throws Exception {
        for (int firstSecond = 1; firstSecond < 40; firstSecond += 10) {
            try (TestFeed replica = openFeed("a")) {
                replica.restoreSnapshot(firstSecond - 1);
                replica.executeSeconds(firstSecond, firstSecond + 9);
            }
        }
        long byteCount;
        try (TestFeed replica = openFeed("a")) {
            byteCount = replica.feed.collectStatistics().diskBytes();
        }
        assertRetainsAfter(10, new TestFeed(directory.resolve("a"), byteCount - 1, Duration.ofDays(1)));
        assertRetainsAfter(20, new TestFeed(directory.resolve("a"), byteCount, Duration.ofSeconds(15)));
        assertRetainsAfter(20, openFeed("a"));
    }

    private static void assertRetainsAfter(int second, TestFeed replica) throws Exception {
        try (replica) {
            replica.restoreSnapshot(40);
            replica.waitUntilOpen();
            waitUntil(() -> {
                MissingChangesException error = catchMissingChanges(replica, second * SECOND - 1);
                return error != null && !error.isTemporary();
            });
            assertThat(replica.readSuccessfulIds(replica.feed.findOldestCursorMicros()))
                    .isEqualTo(listExpectedIds(second + 1, 40));
        }
    }

    @Test
    void refusesCommandsOnceThoseAboveAStalledWatermarkExceedItsHeap() throws Exception {
        try (TestFeed replica = openFeed("a")) {
            // A random key takes at least 8 bytes.
            long[] keys = new Random(1).longs(4096).toArray();
            for (long id = 0; id * Long.BYTES * keys.length < replica.feed.getMaxRetainedBytes(); id++) {
                TestCommands.executeCommands(replica.feed, SECOND, List.of(TestCommand.createSuccessful(id, keys)));
            }
            waitUntil(replica.feed::isSequencerFull);

            replica.feed.onWatermarkAdvanced(SECOND);
            waitUntil(() -> !replica.feed.isSequencerFull());
        }
    }

    @Test
    void peersSnapshotWaitsUntilEnoughPeersHaveItsHistoryOrItIsCopied() throws Exception {
        try (TestFeed laggard = openFeed("a");
                TestFeed source = openFeed("b");
                TestFeed downPeer = openFeed("c")) {
            laggard.executeSeconds(1, 10);
            source.executeSeconds(1, 50);
            source.isReachable = false;
            downPeer.isReachable = false;
            laggard.feed.setPeers(List.of(source, downPeer), 2);
            assertThat(laggard.feed.requestDurability(50 * SECOND)).isFalse();
            Thread.sleep(300);
            assertThat(laggard.feed.requestDurability(50 * SECOND)).isFalse();
            assertThat(laggard.feed.isDelayingSnapshot()).isTrue();

            source.isReachable = true;
            waitUntil(() -> laggard.feed.requestDurability(50 * SECOND));
            source.isReachable = false;
            laggard.restoreSnapshot(50);
            assertThat(laggard.readSuccessfulIds(0)).isEqualTo(listExpectedIds(1, 50));
        }
    }

    @Test
    void peersSnapshotDoesNotWaitForWhatTheOnlyAnsweringPeerNeverHad() throws Exception {
        try (TestFeed laggard = openFeed("a");
                TestFeed source = openFeed("b");
                TestFeed downPeer = openFeed("c")) {
            source.restoreBackup(40);
            source.executeSeconds(41, 50);
            downPeer.isReachable = false;
            laggard.feed.setPeers(List.of(source, downPeer), 2);

            waitUntil(() -> laggard.feed.requestDurability(50 * SECOND));
            laggard.restoreSnapshot(50);
            assertThat(laggard.readSuccessfulIds(40 * SECOND)).isEqualTo(listExpectedIds(41, 50));
            // Otherwise the member that is down could never be replaced.
            waitUntil(() -> laggard.feed.getCompleteThroughMicros() == 50 * SECOND);
        }
    }

    @Test
    void feedThatHasNotReadItsDirectoryDoesNotClaimToLackItsHistory() throws Exception {
        try (TestFeed replica = openFeed("a")) {
            replica.executeSeconds(1, 2);
        }
        var canOpen = new CountDownLatch(1);
        Supplier<ChangeSchema> schemas = () -> {
            if (Thread.currentThread().getName().equals("feed-writer")) {
                Uninterruptibles.awaitUninterruptibly(canOpen);
            }
            return new TestCommands();
        };
        try (var feed = new ChangeFeed(new FeedOptions(
                directory.resolve("a"), TestFeed.CLUSTER_ID, schemas, 0, Long.MAX_VALUE, Duration.ofDays(1)))) {
            feed.onSnapshotRestored(2 * SECOND, 2 * SECOND);
            waitUntil(() -> feed.getHeadMicros() == 2 * SECOND);
            assertThat(feed.createReport(0).durableMicros()).isZero();

            canOpen.countDown();
            waitUntil(() -> feed.createReport(0).durableMicros() == 2 * SECOND);
        }
    }

    @Test
    void feedIsNoCompleteCopyWhileItIsUnopenedUninformedOrCopying() throws Exception {
        try (TestFeed failing = openFailingFeed("a");
                TestFeed newcomer = openFeed("b");
                TestFeed holder = openFeed("c")) {
            holder.writeSeconds(1, 50);
            failing.executeSeconds(1, 50);
            assertThat(failing.feed.getCompleteThroughMicros()).isZero();

            newcomer.restoreSnapshot(40);
            newcomer.writeSeconds(41, 50);
            assertThat(newcomer.feed.getCompleteThroughMicros()).isZero();

            holder.refusesBlocks = true;
            newcomer.feed.setPeers(List.of(holder, failing), 2);
            Thread.sleep(300);
            assertThat(newcomer.feed.getCompleteThroughMicros()).isZero();

            holder.refusesBlocks = false;
            waitUntil(() -> newcomer.feed.getCompleteThroughMicros() >= 50 * SECOND);
            assertThat(newcomer.readSuccessfulIds(0)).isEqualTo(listExpectedIds(1, 50));
        }
    }

    @Test
    void segmentsOfADivergedReplicaAreNotServedAgain() throws Exception {
        try (TestFeed replica = openFeed("a")) {
            replica.writeSeconds(1, 2);
            replica.feed.markDiverged();
        }
        try (TestFeed replica = openFeed("a")) {
            assertThat(replica.feed.createReport(0).durableRanges().isEmpty()).isTrue();
        }
    }

    @Test
    void segmentsOfAnotherClusterAreNeitherServedNorChanged() throws Exception {
        try (TestFeed replica = openFeed("a")) {
            replica.executeSeconds(1, 2);
        }
        var options = new FeedOptions(directory.resolve("a"), new UUID(3, 4), TestCommands::new, 0, 0, Duration.ZERO);
        try (var feed = new ChangeFeed(options)) {
            feed.startFeed();
            waitUntil(() -> feed.getWriteFailure() != null);
            assertThat(feed.getWriteFailure()).contains("belongs to the cluster " + TestFeed.CLUSTER_ID);
        }
        assertThat(FeedStore.listSegmentFiles(directory.resolve("a"))).hasSize(1);
    }
}
