package io.seatlog.core.checkpoint;

import static com.google.common.base.Preconditions.checkArgument;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.RecordParts;
import io.seatlog.command.chunk.Chunk;
import io.seatlog.command.chunk.ChunkContents;
import io.seatlog.command.chunk.ChunkReader;
import io.seatlog.core.execution.CapturePlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;

/**
 * The records of an incremental state machine: images that cover all partitions, and the deltas since the oldest image.
 *
 * <p>Applying all images and then the deltas in order yields the state at the end of the last delta, whenever and wherever
 * each was written: a record that has changed since the first delta began has its final value in the last delta that contains it,
 * and any other has that value in each image.
 *
 * @param partitionCount 0 for a state machine that is not incremental
 * @param images oldest first
 */
public record RecordLog(int partitionCount, List<Image> images, List<Delta> deltas) {
    public static final RecordLog EMPTY = new RecordLog(0, List.of(), List.of());

    /** A command adds about this much to a delta and to the images that are renewed for it. */
    private static final int INCREMENTAL_BYTES_PER_COMMAND = 16;

    /** Under a light load, each capture still renews the images' size divided by this. */
    private static final int MAX_DELTA_COUNT = 2048;
    /** A busy executor postpones the images, two thirds of its capture time, until the deltas have this multiple of their size. */
    private static final int MAX_DELTA_FACTOR = 2;

    /** The partitions' records in a state with every command through {@code watermark}, and none above {@code horizon}. */
    public record Image(int firstPartition, int endPartition, long watermark, long horizon, List<Chunk> chunks) {}

    /**
     * The records that changed between a state without any command above {@code startHorizon}, and one with every command through
     * {@code watermark} and none above {@code horizon}.
     */
    public record Delta(long startHorizon, long watermark, long horizon, List<Chunk> chunks) {}

    /** Omits the images that newer ones replace, and the deltas that precede all others. */
    static RecordLog createPruned(int partitionCount, List<Image> images, List<Delta> deltas) {
        var covered = new BitSet();
        List<Image> neededImages = new ArrayList<>();
        for (Image image : images.reversed()) {
            if (covered.nextClearBit(image.firstPartition) < image.endPartition) {
                covered.set(image.firstPartition, image.endPartition);
                neededImages.add(image);
            }
        }
        checkArgument(
                covered.nextClearBit(0) == partitionCount,
                "the images cover the partitions below %s, expected %s",
                covered.nextClearBit(0),
                partitionCount);
        long oldestWatermark =
                neededImages.stream().mapToLong(Image::watermark).min().orElse(0);
        int firstDelta = Math.max(0, findLastDeltaFrom(deltas, oldestWatermark));
        return new RecordLog(
                partitionCount,
                List.copyOf(neededImages.reversed()),
                List.copyOf(deltas.subList(firstDelta, deltas.size())));
    }

    /** Returns the index of the last delta that can continue a state with every command through {@code watermark}, or -1. */
    static int findLastDeltaFrom(List<Delta> deltas, long watermark) {
        int index = deltas.size() - 1;
        while (index >= 0 && deltas.get(index).startHorizon > watermark) {
            index--;
        }
        return index;
    }

    /**
     * Returns the chunks in the order of their time: each image precedes the deltas with later changes. A restore then passes through
     * the earlier states, which fitted the heap. With all images first, it would hold old and new records together.
     */
    public List<Chunk> listChunksForRestore() {
        return orderChunks((_, _) -> {});
    }

    /** Returns the contents of {@link #listChunksForRestore}, which are read on demand. */
    RecordParts loadParts(ChunkReader reader) {
        int[] imageIndexes = new int[partitionCount];
        Arrays.fill(imageIndexes, Integer.MAX_VALUE);
        List<Chunk> chunks = orderChunks((image, chunkIndex) -> {
            for (int partition = image.firstPartition; partition < image.endPartition; partition++) {
                imageIndexes[partition] = Math.min(imageIndexes[partition], chunkIndex);
            }
        });
        return new RecordParts(new ChunkContents(chunks, reader), imageIndexes);
    }

    /** @param onImage also receives the index of the image's first chunk */
    private List<Chunk> orderChunks(ObjIntConsumer<Image> onImage) {
        Map<Integer, List<Image>> imagesByDelta = images.stream()
                .collect(Collectors.groupingBy(image -> Math.max(0, findLastDeltaFrom(deltas, image.watermark))));
        List<Chunk> chunks = new ArrayList<>();
        for (int index = 0; index < Math.max(1, deltas.size()); index++) {
            for (Image image : imagesByDelta.getOrDefault(index, List.of())) {
                onImage.accept(image, chunks.size());
                chunks.addAll(image.chunks);
            }
            chunks.addAll(deltas.isEmpty() ? List.of() : deltas.get(index).chunks);
        }
        return chunks;
    }

    /** Returns the chunks in an order in which the first to arrive stay useful longest. */
    public List<Chunk> listChunks() {
        List<Chunk> chunks = new ArrayList<>();
        images.reversed().forEach(image -> chunks.addAll(image.chunks));
        deltas.forEach(delta -> chunks.addAll(delta.chunks));
        return chunks;
    }

    /**
     * Renews as many bytes of images as the last delta has. The deltas then add up to about the size of the images, and a
     * command costs twice its records, whatever the size of the state. A state that is smaller than that is captured whole.
     */
    public CapturePlan planCapture(long captureId, long newCommandCount) {
        long stateBytes =
                images.stream().mapToLong(image -> Chunk.sumBytes(image.chunks)).sum();
        if (stateBytes <= newCommandCount * INCREMENTAL_BYTES_PER_COMMAND) {
            return CapturePlan.createFull(captureId, stateBytes);
        }
        var renewed = new BitSet();
        images.subList(1, images.size()).forEach(image -> renewed.set(image.firstPartition, image.endPartition));
        long minImageBytes = Math.ceilDiv(stateBytes, MAX_DELTA_COUNT);
        long imageBytes = Math.max(Chunk.sumBytes(deltas.getLast().chunks), minImageBytes);
        long deltaBytes =
                deltas.stream().mapToLong(delta -> Chunk.sumBytes(delta.chunks)).sum();
        return new CapturePlan(
                captureId,
                partitionCount,
                renewed.nextClearBit(images.getFirst().firstPartition),
                imageBytes,
                deltaBytes + imageBytes < MAX_DELTA_FACTOR * stateBytes ? minImageBytes : imageBytes,
                stateBytes,
                CapturePlan.TableMode.WHOLE);
    }

    void encodeLog(ByteWriter output) {
        output.writeVarint(partitionCount);
        output.writeVarint(images.size());
        for (Image image : images) {
            output.writeVarint(image.firstPartition);
            output.writeVarint(image.endPartition - image.firstPartition);
            output.writeVarint(image.watermark);
            output.writeVarint(image.horizon - image.watermark);
            Chunk.encodeChunks(image.chunks, output);
        }
        output.writeVarint(deltas.size());
        for (Delta delta : deltas) {
            output.writeVarint(delta.startHorizon);
            output.writeVarint(delta.watermark);
            output.writeVarint(delta.horizon);
            Chunk.encodeChunks(delta.chunks, output);
        }
    }

    static RecordLog decodeLog(ByteReader input) {
        int partitionCount = (int) input.readVarint();
        List<Image> images = new ArrayList<>();
        for (int remaining = input.readCount(); remaining > 0; remaining--) {
            int firstPartition = (int) input.readVarint();
            int endPartition = firstPartition + (int) input.readVarint();
            long watermark = input.readVarint();
            long horizon = watermark + input.readVarint();
            images.add(new Image(firstPartition, endPartition, watermark, horizon, Chunk.decodeChunks(input)));
        }
        List<Delta> deltas = new ArrayList<>();
        for (int remaining = input.readCount(); remaining > 0; remaining--) {
            deltas.add(
                    new Delta(input.readVarint(), input.readVarint(), input.readVarint(), Chunk.decodeChunks(input)));
        }
        return new RecordLog(partitionCount, List.copyOf(images), List.copyOf(deltas));
    }
}
