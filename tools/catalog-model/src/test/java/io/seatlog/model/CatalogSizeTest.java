package io.seatlog.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.CreateEvent;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.CatalogKeys;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.catalog.EventState;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.catalog.state.Catalog;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.BatchReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Epoch;
import io.seatlog.command.RecordChunks;
import io.seatlog.model.ExtremeCommands.Shape;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Fills a catalog as admission would, and compares its reported size with the objects that it really has. */
@Tag("slow")
class CatalogSizeTest {
    private static final long LIMIT_BYTES = 8 << 20;

    /** The bounds are amortized over the pages of stacks and the segments of tables. */
    private static final long ROUNDING_BYTES = 64 << 10;

    /** The buffers of lanes, encoders and restorers, which belong to the heap's fixed part. */
    private static final long FIXED_BYTES = 3 << 20;

    private final Catalog catalog = createCatalog();

    /** Is never cleaned, compacted or restored, and must give the same results. */
    private final Catalog reference = createCatalog();

    private final List<byte[]> checkpoint = new ArrayList<>();
    private long nowMs = 1_800_000_000_000L;

    private static Catalog createCatalog() {
        var catalog = new Catalog(100_000);
        catalog.setCapacity(10_000_000);
        catalog.setClusterVersion(Epoch.SECOND_CLUSTER_VERSION);
        return catalog;
    }

    @ParameterizedTest
    @EnumSource(Shape.class)
    void heapFollowsTheSizeAndTheSizeKeepsItsLimit(Shape firstShape) {
        var commands = new ExtremeCommands(firstShape.ordinal());
        var random = new SplittableRandom(firstShape.ordinal());
        for (int round = 0; round < 2; round++) {
            commands.createEvents().forEach(this::requireSuccess);
            // The first cart brings the owners' buckets, whose size is fixed and in no command's bound.
            requireSuccess(commands.drawGrowingCommand(Shape.IMPORTS));
            for (int phase = 0; phase < 3; phase++) {
                fillCatalog(commands, phase == 0 ? firstShape : commands.drawShape());
                checkSize();
                endHolds(commands, 2);
                checkSize();
                // The next commands arrive in the middle of a cleanup or a compaction.
                passTime(59_000 + random.nextInt(3_000));
                saveChanges();
                if (random.nextBoolean()) {
                    catalog.restoreSnapshot(checkpoint);
                    checkSize();
                }
            }
            endHolds(commands, 1);
            checkSize();
            commands.archiveEvents().forEach(this::execute);
            passTime(90_000);
            saveChanges();
            checkSize();
            assertThat(catalog.getSize().getTotalBytes()).isLessThan(LIMIT_BYTES / 8);
        }
        catalog.restoreSnapshot(checkpoint);
        checkSize();
        assertThat(catalog.getSize().getTotalBytes()).isLessThan(LIMIT_BYTES / 8);
    }

    /** An expiry ends the precharge of an owner's index, but the carts stay in it until they are dropped. */
    @ParameterizedTest
    @CsvSource({"false,1", "true,1", "false,5", "true,5"})
    void smallHoldDoesNotIndexExpiredCartsOfManyEvents(boolean isRestored, int cartsPerOwner) {
        List<Item> items = LongStream.rangeClosed(1, 64)
                .mapToObj(eventId -> Item.ofCount(eventId, 0, 1))
                .toList();
        for (Item item : items) {
            requireSuccess(
                    new CreateEvent(item.event(), EventState.OPEN, 0, 0, 10, 0, List.of(Section.createGeneral(1_000))));
        }
        int ownerCount = 100;
        for (int cartId = 1; cartId <= cartsPerOwner * ownerCount; cartId++) {
            requireSuccess(new Hold(cartId, 1 + cartId % ownerCount, 1_000, items));
        }
        passTime(2_000);
        requireSuccess(new Hold(1_000, 1_000, 1_000, items));
        passTime(1);
        if (isRestored) {
            saveChanges();
            catalog.restoreSnapshot(checkpoint);
        }

        long maxBytes = catalog.getSize().getTotalBytes() + ROUNDING_BYTES;
        for (int owner = 1; owner <= ownerCount; owner++) {
            var hold = new Hold(1_000 + owner, owner, 1_000, items.subList(0, 1));
            maxBytes += computeMaxGrowthBytes(hold);
            requireSuccess(hold);
        }
        passTime(1);

        assertThat(catalog.getSize().getTotalBytes()).isLessThan(maxBytes);
    }

    /** Admits bursts, in which no command sees the growth of the others. */
    private void fillCatalog(ExtremeCommands commands, Shape shape) {
        for (int burst = 0; burst < 100; burst++) {
            List<CatalogCommand> admitted = new ArrayList<>();
            long startBytes = catalog.getSize().getTotalBytes();
            long freeBytes = LIMIT_BYTES - startBytes;
            for (int count = 0; count < 500 && freeBytes >= 0; count++) {
                CatalogCommand command = commands.drawGrowingCommand(shape);
                freeBytes -= computeMaxGrowthBytes(command);
                if (freeBytes >= 0) {
                    admitted.add(command);
                }
            }
            admitted.stream()
                    .filter(command -> execute(command).status() == CatalogStatus.OK)
                    .forEach(commands::recordSuccess);
            assertThat(catalog.getSize().getTotalBytes())
                    .isLessThan(Math.max(startBytes, LIMIT_BYTES) + ROUNDING_BYTES);
            passTime(1);
        }
    }

    private void endHolds(ExtremeCommands commands, int interval) {
        long startBytes = catalog.getSize().getTotalBytes();
        commands.endHolds(interval).forEach(sequence -> sequence.forEach(this::requireSuccess));
        assertThat(catalog.getSize().getTotalBytes()).isLessThan(startBytes + ROUNDING_BYTES);
    }

    private long computeMaxGrowthBytes(CatalogCommand command) {
        var payload = new ByteWriter(64);
        CommandCodec.writePayload(payload, command);
        CatalogKeys keys = new CatalogKeys().load(command);
        var batch = new BatchBuilder().addCommand(0, 0, keys.getArray(), keys.getCount(), payload);
        return catalog.computeMaxGrowthBytes(
                command.getOperation(), new BatchReader().load(batch.build()).moveTo(0));
    }

    private CatalogResult execute(CatalogCommand command) {
        CatalogResult result = catalog.executeCommand(command, nowMs, nowMs);
        assertThat(result).isEqualTo(reference.executeCommand(command, nowMs, nowMs));
        return result;
    }

    private void requireSuccess(CatalogCommand command) {
        assertThat(execute(command).status()).as(command::toString).isEqualTo(CatalogStatus.OK);
    }

    private void passTime(long millis) {
        for (long endMs = nowMs + millis; nowMs < endMs; ) {
            catalog.onWatermarkAdvanced(nowMs * 1000);
            nowMs = Math.min(endMs, nowMs + 50);
        }
    }

    private void saveChanges() {
        var chunks = new RecordChunks(catalog.getRecordTables());
        for (boolean isComplete = false; !isComplete; ) {
            isComplete = chunks.writeChanges();
        }
        checkpoint.addAll(chunks.takeChunks());
        passTime(1);
    }

    private void checkSize() {
        // A deleted cart has a tombstone and a free slot, before a compaction frees its cell.
        assertThat(catalog.getSize().getTotalBytes()).isLessThan(LIMIT_BYTES + LIMIT_BYTES / 4);
        assertThat(ObjectSizes.measureGraph(catalog))
                .isLessThan(catalog.getSize().getAllocatedBytes() * 33 / 32 + FIXED_BYTES);
    }
}
