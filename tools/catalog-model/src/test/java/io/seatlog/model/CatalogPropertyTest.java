package io.seatlog.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogKeys;
import io.seatlog.catalog.CatalogOperation;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.ResultCodec;
import io.seatlog.catalog.state.Catalog;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.BatchReader;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import io.seatlog.command.Epoch;
import io.seatlog.command.RecordChunks;
import io.seatlog.command.RecordParts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Random histories with decreasing timestamps. {@code -Dcatalog.seeds=N} runs more of them. */
@Tag("slow")
@ParameterizedClass
@ValueSource(ints = {Epoch.FIRST_CLUSTER_VERSION, Epoch.SECOND_CLUSTER_VERSION})
class CatalogPropertyTest {
    private static final int SEED_COUNT = Integer.getInteger("catalog.seeds", 60);
    private static final int COMMAND_COUNT = 1_200;

    /** A command, and the result of the model. */
    private record Step(CatalogCommand command, Set<Long> keys, long timestampMs, CatalogResult result) {}

    private final int clusterVersion;

    /** Version 1 does not rely on {@link Command#MAX_REORDERING_MICROS}. */
    private final long maxReorderingMs;

    CatalogPropertyTest(int clusterVersion) {
        this.clusterVersion = clusterVersion;
        maxReorderingMs =
                clusterVersion == Epoch.FIRST_CLUSTER_VERSION ? Long.MAX_VALUE : Command.MAX_REORDERING_MICROS / 1000;
    }

    @Test
    void historiesReachEveryOperationAndStatus() {
        Set<CatalogOperation> operations = EnumSet.noneOf(CatalogOperation.class);
        Set<CatalogStatus> statuses = EnumSet.noneOf(CatalogStatus.class);
        LongStream.range(0, 60)
                .mapToObj(this::drawHistory)
                .flatMap(List::stream)
                .forEach(step -> {
                    statuses.add(step.result().status());
                    if (step.result().status() == CatalogStatus.OK) {
                        operations.add(step.command().getOperation());
                    }
                });
        assertThat(operations).containsExactly(CatalogOperation.values());
        assertThat(EnumSet.complementOf(EnumSet.copyOf(statuses)))
                .containsExactly(CatalogStatus.INVALID, CatalogStatus.CART_TOO_LARGE, CatalogStatus.TOO_MANY_CHANNELS);
    }

    @Test
    void resultsMatchTheModelAndKeepThePromises() {
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            Catalog catalog = createCatalog();
            var ledger = new CatalogLedger();
            ledger.setClusterVersion(clusterVersion);
            long latestMs = 0;
            int stepCount = 0;
            for (Step step : drawHistory(seed)) {
                executeStep(catalog, step, seed);
                ledger.recordResult(step.command(), step.result());
                latestMs = Math.max(latestMs, step.timestampMs());
                if (++stepCount % 50 == 0) {
                    ledger.checkView(catalog, latestMs + stepCount % 700);
                }
            }
        }
    }

    @Test
    void freeingOnlyTheNeededExpiredHoldsChangesNoResult() {
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            Catalog catalog = createCatalog();
            catalog.setLaneRunner(new ShuffledLaneRunner(new SplittableRandom(seed)));
            for (Step step : drawHistory(seed)) {
                executeStep(catalog, step, seed);
            }
        }
    }

    @Test
    void reorderingCleanupGrowthAndRestoresChangeNoResult() {
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            var random = new SplittableRandom(seed);
            List<Step> steps = reorderSteps(drawHistory(seed), random);
            long[] watermarks = computeWatermarks(steps);
            Catalog catalog = createCatalog();
            for (int index = 0; index < steps.size(); index++) {
                if (random.nextInt(3) == 0) {
                    catalog.onWatermarkAdvanced(watermarks[index]);
                }
                if (random.nextInt(300) == 0) {
                    catalog.growTables(1L << random.nextInt(16, 23));
                }
                if (random.nextInt(150) == 0) {
                    List<byte[]> parts = catalog.captureSnapshot();
                    catalog = random.nextBoolean() ? catalog : createCatalog();
                    catalog.restoreSnapshot(parts);
                }
                executeStep(catalog, steps.get(index), seed);
            }
        }
    }

    /** The two replicas clean up at different times, so the image and the changes disagree on what is invisible. */
    @Test
    void anImageOfOneReplicaAndLaterChangesOfAnotherRestoreTheState() {
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            var random = new SplittableRandom(seed);
            List<Step> steps = drawHistory(seed);
            long[] watermarks = computeWatermarks(steps);
            List<Catalog> replicas = List.of(createCatalog(), createCatalog());
            List<byte[]> parts = new ArrayList<>();
            int imageIndex = random.nextInt(COMMAND_COUNT / 2);
            int restoreIndex = imageIndex + random.nextInt(1, COMMAND_COUNT / 3);
            for (int index = 0; index < restoreIndex; index++) {
                if (index == imageIndex) {
                    parts.addAll(replicas.get(0).captureSnapshot());
                    replicas.get(1).discardChanges();
                }
                for (int replica = 0; replica < 2; replica++) {
                    if (random.nextInt(seed % 2 == replica ? 2 : 200) == 0) {
                        replicas.get(replica).onWatermarkAdvanced(watermarks[index]);
                    }
                    executeStep(replicas.get(replica), steps.get(index), seed);
                }
                if (index >= imageIndex && (index == restoreIndex - 1 || random.nextInt(40) == 0)) {
                    parts.addAll(takeChanges(replicas.get(1)));
                }
            }
            Catalog restored = createCatalog();
            restored.restoreSnapshot(parts);
            for (Step step : steps.subList(restoreIndex, steps.size())) {
                executeStep(restored, step, seed);
            }
        }
    }

    @Test
    void aRestoreMayOmitTheChangesThatPrecedeEachPartitionsImage() {
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            var random = new SplittableRandom(seed);
            List<Step> steps = drawHistory(seed);
            long[] watermarks = computeWatermarks(steps);
            Catalog catalog = createCatalog();
            Catalog restored = createCatalog();
            catalog.growTables(1L << (16 + seed % 6));
            restored.growTables(1L << (16 + seed % 6));
            var images = new RecordChunks(catalog.getRecordTables());
            int[] imageSteps = random.ints(images.getPartitionCount(), 0, COMMAND_COUNT / 2)
                    .toArray();
            int[] imageIndexes = new int[imageSteps.length];
            List<byte[]> parts = new ArrayList<>();
            for (int index = 0; index < COMMAND_COUNT / 2; index++) {
                catalog.onWatermarkAdvanced(watermarks[index]);
                executeStep(catalog, steps.get(index), seed);
                for (int partition = 0; partition < imageSteps.length; partition++) {
                    if (imageSteps[partition] == index) {
                        imageIndexes[partition] = parts.size();
                        images.writePartition(partition);
                        parts.addAll(images.takeChunks());
                    }
                }
                if (index == COMMAND_COUNT / 2 - 1 || random.nextInt(40) == 0) {
                    parts.addAll(takeChanges(catalog));
                }
            }
            restored.restoreSnapshot(new RecordParts(parts, imageIndexes));
            for (Step step : steps.subList(COMMAND_COUNT / 2, steps.size())) {
                executeStep(restored, step, seed);
            }
        }
    }

    @Test
    void theSuccessfulChangesAloneGiveTheSameState() {
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            // A reader does not know the version of a change.
            var reader = new Catalog(RandomCommands.CATALOG_SEATS);
            reader.setClusterVersion(Epoch.FIRST_CLUSTER_VERSION + (int) (seed / 4 % 2));
            var ledger = new CatalogLedger();
            ledger.setClusterVersion(clusterVersion);
            long latestMs = 0;
            for (Step step : reorderSteps(drawHistory(seed), new SplittableRandom(seed))) {
                if (step.result() instanceof CatalogResult.Success success
                        && !step.command().getOperation().isRead()) {
                    reader.replayChange(step.command(), success);
                    ledger.recordResult(step.command(), success);
                    latestMs = Math.max(latestMs, success.timeMs());
                }
            }
            ledger.checkView(reader, latestMs);
        }
    }

    private Catalog createCatalog() {
        var catalog = new Catalog(RandomCommands.CATALOG_SEATS);
        catalog.setClusterVersion(clusterVersion);
        return catalog;
    }

    private static List<byte[]> takeChanges(Catalog catalog) {
        var chunks = new RecordChunks(catalog.getRecordTables());
        boolean isComplete = false;
        while (!isComplete) {
            isComplete = chunks.writeChanges();
        }
        return chunks.takeChunks();
    }

    /** The time scale ranges from holds that outlast the history to carts whose IDs can be reused within it. */
    private List<Step> drawHistory(long seed) {
        var random = new SplittableRandom(seed);
        long stepMs = new long[] {5, 100, 3_000, 1_000_000}[(int) (seed % 4)];
        var commands = new RandomCommands(random, stepMs * random.nextInt(10, 80)).withPartialExchanges();
        var model = new CatalogModel(RandomCommands.CATALOG_SEATS);
        model.setClusterVersion(clusterVersion);
        List<Step> steps = new ArrayList<>();
        long clockMs = 1_800_000_000_000L;
        while (steps.size() < COMMAND_COUNT) {
            clockMs += random.nextLong(2 * stepMs);
            long timestampMs =
                    clockMs - (random.nextInt(4) == 0 ? random.nextLong(Math.min(30 * stepMs, maxReorderingMs)) : 0);
            CatalogCommand command = commands.drawCommand(timestampMs);
            CatalogResult result = model.executeCommand(command, timestampMs, timestampMs);
            commands.recordResult(command, result);
            CatalogKeys keys = new CatalogKeys().load(command);
            Set<Long> keySet =
                    Arrays.stream(keys.getArray(), 0, keys.getCount()).boxed().collect(Collectors.toSet());
            steps.add(new Step(command, keySet, timestampMs, result));
        }
        return steps;
    }

    /** Returns a random order in which any two commands with a common key or distant timestamps keep theirs. */
    private List<Step> reorderSteps(List<Step> steps, SplittableRandom random) {
        List<Step> remaining = new ArrayList<>(steps);
        List<Step> reordered = new ArrayList<>();
        while (!remaining.isEmpty()) {
            Set<Long> earlierKeys = new HashSet<>();
            int chosenIndex = 0;
            int windowSize = Math.min(remaining.size(), random.nextInt(1, 80));
            long earliestMs = Long.MAX_VALUE;
            for (int index = 0; index < windowSize; index++) {
                Step step = remaining.get(index);
                earliestMs = Math.min(earliestMs, step.timestampMs());
                boolean canGoFirst = Collections.disjoint(earlierKeys, step.keys())
                        && step.timestampMs() - earliestMs < maxReorderingMs;
                chosenIndex = canGoFirst ? index : chosenIndex;
                earlierKeys.addAll(step.keys());
            }
            reordered.add(remaining.remove(chosenIndex));
        }
        return reordered;
    }

    /** Returns the highest watermark that is permitted before each step, in microseconds. */
    private static long[] computeWatermarks(List<Step> steps) {
        long[] watermarks = new long[steps.size()];
        long earliestMs = Long.MAX_VALUE;
        for (int index = steps.size() - 1; index >= 0; index--) {
            earliestMs = Math.min(earliestMs, steps.get(index).timestampMs());
            watermarks[index] = earliestMs * 1000 + 998;
        }
        return watermarks;
    }

    private static void executeStep(Catalog catalog, Step step, long seed) {
        var payload = new ByteWriter(64);
        CommandCodec.writePayload(payload, step.command());
        CatalogKeys keys = new CatalogKeys().load(step.command());
        var command = new BatchReader()
                .load(new BatchBuilder()
                        .addCommand(0, 0, keys.getArray(), keys.getCount(), payload)
                        .build());
        Set<Long> accessedKeys = new HashSet<>();
        catalog.setAccessListeners(_ -> accessedKeys::add);
        var output = new ByteWriter(64);

        catalog.execute(command.moveTo(0), step.timestampMs() * 1000 + 999, output);
        assertThat(output.getLength())
                .isLessThanOrEqualTo(
                        ResultCodec.computeMaxResultBytes(step.command().getOperation(), payload.getLength()));
        CatalogResult result = ResultCodec.readResult(ByteReader.wrap(output.toByteArray()));
        ByteReader summary = ByteReader.wrap(output.toByteArray());
        int firstByte = summary.readByte();
        assertThat(ResultCodec.getStatus(firstByte)).isEqualTo(result.status());
        assertThat(ResultCodec.countSeats(firstByte, summary))
                .isEqualTo(
                        result instanceof CatalogResult.CartResult cart
                                ? (cart.items().isEmpty() ? cart.freedItems() : cart.items())
                                        .stream().mapToInt(Item::count).sum()
                                : 0);
        if (!result.equals(step.result()) || !step.keys().containsAll(accessedKeys)) {
            assertThat(result).as("seed %d: %s", seed, step).isEqualTo(step.result());
            assertThat(accessedKeys).as("seed %d: %s", seed, step).isSubsetOf(step.keys());
        }
    }
}
