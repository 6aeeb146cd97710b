package io.seatlog.feed;

import static io.seatlog.feed.TestCommands.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import io.seatlog.command.Epoch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica has the seconds 1 to 6, and its archive has them in two segments. */
@Timeout(60)
@Tag("slow")
class FeedArchiveTest {
    enum Damage {
        FLIPPED_HEADER,
        FLIPPED_FIRST_BLOCK,
        FLIPPED_LAST_BLOCK,
        TRUNCATED,
        EMPTIED;

        void damageFile(Path file) throws IOException {
            byte[] bytes = Files.readAllBytes(file);
            switch (this) {
                case FLIPPED_HEADER -> bytes[10] ^= 1;
                case FLIPPED_FIRST_BLOCK -> bytes[Segment.HEADER_BYTES] ^= 1;
                case FLIPPED_LAST_BLOCK -> bytes[bytes.length - 1] ^= 1;
                case TRUNCATED -> bytes = Arrays.copyOf(bytes, bytes.length - 1);
                case EMPTIED -> bytes = new byte[0];
            }
            Files.write(file, bytes);
        }
    }

    @TempDir
    Path directory;

    private TestFeed replica;
    private Path archive;

    @BeforeEach
    void createArchive() throws Exception {
        archive = directory.resolve("archive");
        replica = new TestFeed(directory.resolve("feed"));
        for (int second = 1; second <= 6; second++) {
            replica.writeSeconds(second, second);
            if (second % 3 == 0) {
                assertThat(updateArchive().missingRanges().asRanges()).isEmpty();
            }
        }
    }

    @AfterEach
    void closeReplica() {
        replica.close();
    }

    @ParameterizedTest
    @EnumSource
    void damagedSegmentIsReportedUntilItIsCopiedAgain(Damage damage) throws Exception {
        damage.damageFile(findLastSegment(archive));
        assertThatIllegalArgumentException().isThrownBy(() -> readAllIds(archive));

        replica.isReachable = false;
        for (int run = 0; run < 2; run++) {
            assertThat(updateArchive().missingRanges().asRanges()).isNotEmpty();
            assertThatIllegalArgumentException().isThrownBy(() -> readAllIds(archive));
        }

        replica.isReachable = true;
        assertThat(updateArchive().missingRanges().asRanges()).isEmpty();
        assertThat(readAllIds(archive)).isEqualTo(TestFeed.listExpectedIds(1, 6));
    }

    @ParameterizedTest
    @EnumSource
    void archiveOfAnEarlierReleaseIsRepaired(Damage damage) throws Exception {
        Files.delete(archive.resolve("archive.span"));
        damage.damageFile(findLastSegment(archive));
        assertThatIllegalArgumentException().isThrownBy(() -> readAllIds(archive));

        assertThat(updateArchive().repairedRanges().asRanges()).isNotEmpty();
        assertThat(readAllIds(archive)).isEqualTo(TestFeed.listExpectedIds(1, 6));
        assertThat(updateArchive().repairedRanges().asRanges()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void damageInALastSegmentWithoutIndexIsNotTheEnd(Damage damage) throws Exception {
        Path segment = findLastSegment(archive);
        Files.delete(archive.resolve("archive.span"));
        Files.delete(Segment.getIndexPath(segment));
        assertThat(readAllIds(archive)).isEqualTo(TestFeed.listExpectedIds(1, 6));

        damage.damageFile(segment);

        assertThatIllegalArgumentException()
                .isThrownBy(() -> readAllIds(archive))
                .withMessageContaining(segment + " is damaged");
    }

    @Test
    void deletedLastSegmentIsNotTheEnd() throws Exception {
        Path segment = findLastSegment(archive);
        Files.delete(segment);
        Files.delete(Segment.getIndexPath(segment));

        assertThatIllegalArgumentException()
                .isThrownBy(() -> readAllIds(archive))
                .withMessageContaining("lacks the changes after");
    }

    @Test
    void rangeThatNoReplicaHasIsMissing() throws Exception {
        replica.close();
        replica = new TestFeed(directory.resolve("new-feed"));
        replica.restoreSnapshot(8);
        replica.writeSeconds(9, 9);

        assertThat(updateArchive().missingRanges().encloses(Range.openClosed(7 * SECOND, 8 * SECOND)))
                .isTrue();
    }

    @Test
    void newArchiveStartsAfterARangeThatNoReplicaHas() throws Exception {
        replica.restoreSnapshot(8);
        replica.writeSeconds(9, 9);
        archive = directory.resolve("new-archive");
        for (int run = 0; run < 2; run++) {
            FeedArchive.Update update = updateArchive();
            assertThat(update.missingRanges().asRanges()).isEmpty();
            assertThat(update.skippedRanges().encloses(Range.openClosed(7 * SECOND, 8 * SECOND)))
                    .isTrue();
            assertThat(update.coverage().contains(SECOND)).isTrue();
        }

        replica.isReachable = false;
        for (Path segment : FeedStore.listSegmentFiles(archive)) {
            Damage.EMPTIED.damageFile(segment);
        }
        assertThat(updateArchive().missingRanges())
                .matches(ranges -> ranges.contains(SECOND) && ranges.contains(9 * SECOND));
    }

    @Test
    void newArchiveLacksOnlyWhatIsStillOffered() throws Exception {
        replica.close();
        replica = new TestFeed(directory.resolve("new-feed"));
        replica.restoreSnapshot(8);
        replica.writeSeconds(9, 9);
        var outdatedReportCount = new AtomicInteger(Integer.MAX_VALUE);
        // Retention has deleted the second 8 after such a report.
        var source = new FeedPeer() {
            @Override
            public CompletableFuture<Report> requestReport(long neededMicros) {
                return outdatedReportCount.getAndDecrement() <= 0
                        ? replica.requestReport(neededMicros)
                        : CompletableFuture.completedFuture(new Report(
                                ImmutableRangeSet.of(Range.openClosed(7 * SECOND, 9 * SECOND)),
                                9 * SECOND,
                                9 * SECOND,
                                false,
                                0,
                                false,
                                false));
            }

            @Override
            public void fetchBlocks(Range<Long> range, BlockSink sink) throws IOException {
                replica.fetchBlocks(range, sink);
            }
        };
        archive = directory.resolve("new-archive");
        assertThat(updateArchive(source).missingRanges().contains(8 * SECOND)).isTrue();

        outdatedReportCount.set(1);
        FeedArchive.Update update = updateArchive(source);
        assertThat(update.missingRanges().asRanges()).isEmpty();
        assertThat(update.coverage().encloses(Range.openClosed(8 * SECOND, 9 * SECOND)))
                .isTrue();
    }

    @Test
    void changeThatNoQuorumHasConfirmedIsNotCopied() throws Exception {
        writeUnconfirmedWrongChange();

        assertThat(updateArchive().missingRanges().asRanges()).isEmpty();

        assertThat(readAllIds(archive)).isEqualTo(TestFeed.listExpectedIds(1, 6));
    }

    @Test
    void changeOfAReplicaThatLaterDivergesIsReplaced() throws Exception {
        writeUnconfirmedWrongChange();
        for (int run = 0; run < 2; run++) {
            assertThat(updateArchive(replica, true).unconfirmedRanges().contains(7 * SECOND))
                    .isTrue();
            assertThat(readAllIds(archive)).contains(TestFeed.WRONG_ID);
        }
        replica.close();
        replica = new TestFeed(directory.resolve("correct-feed"));
        replica.writeSeconds(1, 8);
        replica.refusesBlocks = true;
        assertThat(updateArchive().unconfirmedRanges().contains(7 * SECOND)).isTrue();

        replica.refusesBlocks = false;
        assertThat(updateArchive().unconfirmedRanges().asRanges()).isEmpty();

        assertThat(readAllIds(archive)).isEqualTo(TestFeed.listExpectedIds(1, 8));
    }

    private void writeUnconfirmedWrongChange() throws Exception {
        replica.confirmedMicros = 6 * SECOND + SECOND / 2;
        replica.addWrongChange(7);
        replica.writeSeconds(7, 7);
    }

    @Test
    void directoryOfARunningReplicaIsReadUnlessItHasDiverged() throws Exception {
        Path feedDirectory = directory.resolve("feed");
        assertThat(readAllIds(feedDirectory)).isEqualTo(TestFeed.listExpectedIds(1, 6));

        replica.feed.markDiverged();
        TestFeed.waitUntil(() -> Files.exists(feedDirectory.resolve(FeedStore.DIVERGED_FILE)));

        assertThatIllegalArgumentException()
                .isThrownBy(() -> readAllIds(feedDirectory))
                .withMessageContaining("diverged");
    }

    /** From second 4, the replay starts the last segment below the end of the previous one. */
    @ParameterizedTest
    @ValueSource(ints = {4, 6})
    void deletedLastSegmentOfAReplicaIsNotTheEnd(int checkpointSecond) throws Exception {
        Path feedDirectory = directory.resolve("feed");
        replica.close();
        replica = new TestFeed(feedDirectory);
        replica.restoreSnapshot(checkpointSecond);
        for (int second = checkpointSecond + 1; second <= 7; second++) {
            replica.writeSeconds(second, second);
        }
        replica.close();
        assertThat(readAllIds(feedDirectory)).isEqualTo(TestFeed.listExpectedIds(1, 7));

        Path segment = findLastSegment(feedDirectory);
        Files.delete(segment);
        Files.deleteIfExists(Segment.getIndexPath(segment));

        assertThatIllegalArgumentException()
                .isThrownBy(() -> readAllIds(feedDirectory))
                .withMessageContaining("lacks the changes after");
    }

    @Test
    void retentionDoesNotHideOrFeignALostLastSegment() throws Exception {
        Path feedDirectory = directory.resolve("feed");
        replica.close();
        replica = new TestFeed(feedDirectory, Long.MAX_VALUE, Duration.ofSeconds(3));
        replica.restoreSnapshot(6);
        replica.writeSeconds(7, 12);
        replica.close();
        assertThat(FeedStore.listSegmentFiles(feedDirectory)).hasSize(1);
        assertThat(FeedDirectory.loadDirectory(feedDirectory, TestFeed.CLUSTER_ID, new TestCommands())
                        .requireEndMicros())
                .isGreaterThanOrEqualTo(12 * SECOND);

        Files.delete(findLastSegment(feedDirectory));

        assertThatIllegalArgumentException()
                .isThrownBy(() -> readAllIds(feedDirectory))
                .withMessageContaining("lacks the changes after");
    }

    @Test
    void directoryOfAReplicaIsNotReadDuringADispute() throws Exception {
        Path feedDirectory = directory.resolve("feed");

        replica.feed.setDisputed(true);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> readAllIds(feedDirectory))
                .withMessageContaining("are disputed");

        TestFeed.waitUntil(() -> Files.exists(feedDirectory.resolve(DisputeMarker.INNER_FILE)));
        Path otherMountPoint = Files.createSymbolicLink(directory.resolve("mounted"), feedDirectory);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> readAllIds(otherMountPoint))
                .withMessageContaining("are disputed");

        TestFeed.waitUntil(() -> {
            replica.feed.setDisputed(false);
            return Files.notExists(DisputeMarker.getMarkerPath(feedDirectory));
        });
        assertThat(readAllIds(feedDirectory)).isEqualTo(TestFeed.listExpectedIds(1, 6));
    }

    @Test
    void capacitiesReachANewReplicaAndReplaceADamagedFileInTheArchive() throws Exception {
        Epoch raised = Epoch.createFirst(1, 0, 0)
                .createSuccessor()
                .withCapacity("seats", 50)
                .withStartMicros(2 * SECOND);
        replica.feed.onEpochStarted(raised);
        try (var newcomer = new TestFeed(directory.resolve("newcomer"))) {
            newcomer.feed.onEpochStarted(raised.createSuccessor().withStartMicros(5 * SECOND));
            newcomer.feed.startFeed();
            newcomer.feed.setPeers(List.of(replica), 1);
            TestFeed.waitUntil(
                    () -> newcomer.feed.createReport(0).capacities().findCapacity("seats", 2 * SECOND) == 50);
            Files.write(archive.resolve(CapacityHistory.FILE_NAME), new byte[3]);
            var content = FeedDirectory.loadDirectory(archive, TestFeed.CLUSTER_ID, new TestCommands());
            assertThatIllegalArgumentException()
                    .isThrownBy(content::readCapacities)
                    .withMessageContaining("is damaged");

            updateArchive(newcomer);

            assertThat(content.readCapacities().findCapacity("seats", 2 * SECOND))
                    .isEqualTo(50);
            assertThat(content.readCapacities().findCapacity("seats", 2 * SECOND - 1))
                    .isZero();
        }
    }

    private FeedArchive.Update updateArchive() throws IOException {
        return updateArchive(replica);
    }

    private FeedArchive.Update updateArchive(FeedPeer source) throws IOException {
        return updateArchive(source, false);
    }

    private FeedArchive.Update updateArchive(FeedPeer source, boolean copiesUnconfirmedEnd) throws IOException {
        return FeedArchive.updateArchive(
                archive, TestFeed.CLUSTER_ID, TestCommands::new, List.of(source), copiesUnconfirmedEnd, _ -> 0);
    }

    private static Path findLastSegment(Path feedDirectory) throws IOException {
        return FeedStore.listSegmentFiles(feedDirectory).getLast();
    }

    /** Reads to the end, as a restore does. */
    private static List<Long> readAllIds(Path feedDirectory) throws IOException {
        var content = FeedDirectory.loadDirectory(feedDirectory, TestFeed.CLUSTER_ID, new TestCommands());
        List<Long> ids = new ArrayList<>();
        for (long cursorMicros = 0; cursorMicros < content.requireEndMicros(); ) {
            ChangeBlock block = content.getSegments().readBlock(cursorMicros);
            if (block == null) {
                throw new IllegalArgumentException("no segment has the ranks after " + cursorMicros);
            }
            ids.addAll(TestCommands.listIds(block));
            cursorMicros = block.throughMicros();
        }
        return ids;
    }
}
