package io.seatlog.server.map;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.seatlog.seats.SeatInventory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;

/**
 * Scans the live inventory in chunks, and reuses each chunk for a while, so that the scan rate does not depend on the
 * number of readers. Ranges share the chunks' memory. Not thread-safe.
 */
final class SeatMapCache {
    static final int SEATS_PER_BYTE = 4;
    static final int SEATS_PER_CHUNK = 1 << 14;
    static final long MAX_AGE_NANOS = 100_000_000;

    /** States that reflect every command through the feed cursor {@code watermarkMicros}, and through the time {@code asOfMillis}. */
    record Range(ByteString states, long watermarkMicros, long asOfMillis) {}

    private record Chunk(
            ByteString states, int seatCount, long watermarkMicros, long asOfMillis, long scannedAtNanos) {}

    private final SeatInventory inventory;
    private final LongSupplier getWatermarkMicros;
    private final LongUnaryOperator findCompleteMillis;
    /** By first seat. Ranges that start at different positions within a byte need different chunks. */
    private final Map<Integer, Chunk> chunks = new HashMap<>();

    SeatMapCache(SeatInventory inventory, LongSupplier getWatermarkMicros, LongUnaryOperator findCompleteMillis) {
        this.findCompleteMillis = findCompleteMillis;
        this.inventory = inventory;
        this.getWatermarkMicros = getWatermarkMicros;
    }

    Range readRange(int firstSeat, int seatCount, long nowNanos) {
        int endSeat = firstSeat + seatCount;
        List<ByteString> parts = new ArrayList<>();
        long watermarkMicros = Long.MAX_VALUE;
        long asOfMillis = Long.MAX_VALUE;
        int firstChunkSeat = firstSeat - firstSeat % SEATS_PER_CHUNK + firstSeat % SEATS_PER_BYTE;
        for (int chunkSeat = firstChunkSeat; chunkSeat < endSeat; chunkSeat += SEATS_PER_CHUNK) {
            Chunk chunk = getChunk(chunkSeat, nowNanos);
            watermarkMicros = Math.min(watermarkMicros, chunk.watermarkMicros());
            asOfMillis = Math.min(asOfMillis, chunk.asOfMillis());
            int startOffset = Math.max(0, firstSeat - chunkSeat);
            int endOffset = Math.min(SEATS_PER_CHUNK, endSeat - chunkSeat);
            parts.add(chunk.states().substring(startOffset / SEATS_PER_BYTE, endOffset / SEATS_PER_BYTE));
            int trailingBitCount = 2 * (endOffset % SEATS_PER_BYTE);
            if (trailingBitCount > 0) {
                int lastByte = chunk.states().byteAt(endOffset / SEATS_PER_BYTE) & ((1 << trailingBitCount) - 1);
                parts.add(ByteString.copyFrom(new byte[] {(byte) lastByte}));
            }
        }
        return new Range(ByteString.copyFrom(parts), watermarkMicros, asOfMillis);
    }

    private Chunk getChunk(int firstSeat, long nowNanos) {
        Chunk chunk = chunks.get(firstSeat);
        int seatCount = Math.min(SEATS_PER_CHUNK, inventory.getSeatCount() - firstSeat);
        if (chunk == null || chunk.seatCount() < seatCount || nowNanos - chunk.scannedAtNanos() >= MAX_AGE_NANOS) {
            long watermarkMicros = getWatermarkMicros.getAsLong();
            long asOfMillis = findCompleteMillis.applyAsLong(watermarkMicros);
            byte[] states = inventory.packSeatStates(firstSeat, seatCount, asOfMillis);
            chunk = new Chunk(
                    UnsafeByteOperations.unsafeWrap(states), seatCount, watermarkMicros, asOfMillis, nowNanos);
            chunks.put(firstSeat, chunk);
        }
        return chunk;
    }
}
