package io.seatlog.applier;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seatlog.command.Batch;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.CheckedParts;
import io.seatlog.command.CorruptedStateException;
import io.seatlog.seats.SeatCommands;
import io.seatlog.seats.SeatInventory;
import io.seatlog.seats.SeatOperation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Damages the memory of one applier, and compares all that it answers, maps and saves with an undamaged one. */
@Tag("slow")
class BitFlipTest {
    private static final int SEED_COUNT = 400;
    private static final int SEAT_COUNT = 1030;
    private static final int BATCH_COUNT = 12;
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final long STEP_MILLIS = 100;

    /** The object below which a fault is injected. */
    enum Target {
        SEATS(replica -> MemoryFaults.readField(replica.inventory, "pages"), "pages"),
        STORED_RESULTS(Replica::getTable, "chunks"),
        INDEX_SLOTS(Replica::getTable, "slots"),
        BUCKET_TIMES(Replica::getTable, "number", "bucketNumber"),
        TABLE_FIELDS(Replica::getTable, "hashSeed", "firstRetainedNumber", "depth");

        @SuppressWarnings("ImmutableEnumChecker")
        final Function<Replica, Object> getRoot;

        @SuppressWarnings("ImmutableEnumChecker")
        final List<String> fieldNames;

        Target(Function<Replica, Object> getRoot, String... fieldNames) {
            this.getRoot = getRoot;
            this.fieldNames = List.of(fieldNames);
        }
    }

    static final class Replica {
        final SeatInventory inventory = new SeatInventory(SEAT_COUNT);
        final CommandApplier applier = new CommandApplier(inventory, 60_000_000, 1, Helpers.NONE);

        Object getTable() {
            return MemoryFaults.readField(applier, "table");
        }

        List<Object> applyBatch(Batch batch, int step) {
            long nowMillis = START_MILLIS + step * STEP_MILLIS;
            var ordered = new OrderedBatch(batch, nowMillis * 1000, null);
            applier.findDuplicatesAndConflicts(ordered);
            List<Reply> replies = Reply.listReplies(applier.applyBatch(batch, nowMillis * 1000, null));
            applier.expireResults(nowMillis * 1000 - 1);
            return List.copyOf(replies);
        }

        String readSeatMap(int step) {
            return HexFormat.of().formatHex(inventory.packSeatStates(0, SEAT_COUNT, START_MILLIS + step * STEP_MILLIS));
        }

        /** Returns a copy, as the disk, a peer or a backup gets it. */
        List<byte[]> saveSnapshot() {
            List<byte[]> parts = applier.captureSnapshot();
            List<byte[]> copies = parts.stream().map(byte[]::clone).toList();
            CheckedParts.getVerifier(parts).verifyParts(parts.size());
            return copies;
        }
    }

    @ParameterizedTest
    @EnumSource
    void givesNoWrongAnswerAfterFlippedBitOrZeroedWord(Target target) {
        int detectionCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            detectionCount += runSeed(target, seed) ? 1 : 0;
        }
        assertThat(detectionCount).isGreaterThan(SEED_COUNT / 4);
    }

    /** Returns whether the fault was detected. The replica then restarts from its last snapshot, and replays its log. */
    private static boolean runSeed(Target target, int seed) {
        var random = new Random(seed * 7919L);
        List<Batch> log = generateLog(random);
        var reference = new Replica();
        var replica = new Replica();
        List<byte[]> savedParts = replica.saveSnapshot();
        int savedStepCount = 0;
        int faultStep = 1 + random.nextInt(BATCH_COUNT);
        boolean isDetected = false;
        for (int step = 0; step < log.size(); step++) {
            if (step == faultStep) {
                MemoryFaults.injectFault(target.getRoot.apply(replica), target.fieldNames, random);
            }
            List<Object> expected = reference.applyBatch(log.get(step), step);
            try {
                assertThat(replica.applyBatch(log.get(step), step))
                        .as("seed %d", seed)
                        .isEqualTo(expected);
                if (random.nextInt(8) == 0) {
                    assertThat(replica.readSeatMap(step)).as("seed %d", seed).isEqualTo(reference.readSeatMap(step));
                }
                if (random.nextInt(8) == 0) {
                    savedParts = replica.saveSnapshot();
                    savedStepCount = step + 1;
                }
            } catch (CorruptedStateException exception) {
                assertThat(step >= faultStep && !isDetected)
                        .as("seed %d: %s", seed, exception)
                        .isTrue();
                isDetected = true;
                replica = new Replica();
                replica.applier.restoreSnapshot(savedParts);
                for (int replayedStep = savedStepCount; replayedStep <= step; replayedStep++) {
                    replica.applyBatch(log.get(replayedStep), replayedStep);
                }
            }
        }
        return isDetected;
    }

    /** Returns new commands, then the retries of all, and then a read of every seat. */
    private static List<Batch> generateLog(Random random) {
        List<Batch> log = new ArrayList<>();
        var payload = new ByteWriter(16);
        for (int step = 0; step < BATCH_COUNT; step++) {
            var builder = new BatchBuilder();
            for (int index = 0; index < 30; index++) {
                SeatOperation operation = SeatOperation.values()[Math.max(0, random.nextInt(-3, 6))];
                SeatCommands.writePayload(payload, operation, 1 + random.nextInt(2), 1 + random.nextInt(2000));
                long idHigh = (START_MILLIS + step * STEP_MILLIS - random.nextInt(10)) << 16;
                long[] seats = {SEAT_COUNT - 1 - random.nextInt(40)};
                builder.addCommand(idHigh, random.nextLong(), seats, 1, payload);
            }
            log.add(builder.build());
        }
        log.addAll(List.copyOf(log));
        var reads = new BatchBuilder();
        SeatCommands.writePayload(payload, SeatOperation.READ, 0, 0);
        for (int seat = 0; seat < SEAT_COUNT; seat++) {
            reads.addCommand(START_MILLIS << 16, seat, new long[] {seat}, 1, payload);
        }
        log.add(reads.build());
        return log;
    }

    @Test
    void rejectsEveryFlippedBitOfHeadersAndEntriesInSnapshot() {
        var replica = new Replica();
        replica.applyBatch(generateLog(new Random(1)).getFirst(), 0);
        List<byte[]> parts = replica.applier.captureSnapshot();
        for (int partIndex = 0; partIndex < parts.size(); partIndex++) {
            byte[] part = parts.get(partIndex);
            int verifiedIndex = partIndex;
            // The end of a chunk is unused.
            for (int bit = 0; bit < 8 * Math.min(part.length, 16 + 23); bit++) {
                part[bit / 8] ^= (byte) (1 << (bit % 8));
                assertThatThrownBy(() -> CheckedParts.getVerifier(parts).verifyPart(verifiedIndex))
                        .isInstanceOf(CorruptedStateException.class);
                part[bit / 8] ^= (byte) (1 << (bit % 8));
            }
        }
    }

    @Test
    void rejectsZeroedPageAlsoAfterWriteToAnotherSeat() {
        var replica = new Replica();
        replica.applyBatch(createHold(0), 0);
        var pages = (byte[][]) MemoryFaults.readField(MemoryFaults.readField(replica.inventory, "pages"), "pages");
        Arrays.fill(pages[0], 0, 20, (byte) 0);

        replica.applyBatch(createHold(1), 1);

        assertThatThrownBy(() -> replica.inventory.getStoredSeat(0)).hasMessageContaining("seat 0 does not match");
        assertThatThrownBy(replica::saveSnapshot).hasMessageContaining("seat 0 does not match");
    }

    private static Batch createHold(long seat) {
        var payload = new ByteWriter(16);
        SeatCommands.writePayload(payload, SeatOperation.HOLD, 42, 1000);
        return new BatchBuilder()
                .addCommand(START_MILLIS << 16, seat, new long[] {seat}, 1, payload)
                .build();
    }
}
