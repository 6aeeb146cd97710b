package io.seatlog.seats;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.RecordTable;

/**
 * The seats as records for checkpoints. A partition is a range of seats, and its image omits the free ones.
 *
 * <p>A block is the seat count at its time and then the records, all in varints. A record starts with the signed distance from the previous
 * seat, shifted left by 2 and combined with its form. The ownership, rotated left by 1, and the signed difference from the previous
 * expiry follow as the form says.
 */
final class SeatTable implements RecordTable {
    /** A full partition has about 200 KB. */
    private static final int MAX_PARTITION_SEATS = 1 << 14;

    private static final int MIN_PARTITION_COUNT = 16;

    /** Reading the changed seats in groups overlaps their cache misses. */
    private static final int PREFETCH_SEAT_COUNT = 32;

    private static final int FREE_FORM = 0;
    private static final int REPEATED_FORM = 1;
    private static final int OWNERSHIP_FORM = 2;
    private static final int EXPIRY_FORM = 3;

    private final SeatPages pages;
    private final int firstSeatCount;
    private final int partitionSeatCount;
    private final int firstPartitionCount;
    private final ByteWriter block = new ByteWriter(256);
    private final int[] changedSeats = new int[PREFETCH_SEAT_COUNT];
    private int seatCount;
    private int previousSeat;
    private long previousOwnership;
    private long previousExpiry;
    private long lastNonzeroExpiry;

    @SuppressWarnings("UnusedVariable") // Java has no prefetch instruction; this store keeps the loads alive.
    private long prefetchSink;

    SeatTable(SeatPages pages, int seatCount) {
        this.pages = pages;
        this.seatCount = seatCount;
        partitionSeatCount = Math.clamp(Integer.highestOneBit(seatCount / MIN_PARTITION_COUNT), 1, MAX_PARTITION_SEATS);
        firstSeatCount = seatCount;
        firstPartitionCount = Math.ceilDiv(seatCount, partitionSeatCount);
    }

    /** The added seats get partitions of their own, so that every earlier image stays valid. */
    void growSeats(int newSeatCount) {
        seatCount = newSeatCount;
    }

    @Override
    public int getPartitionCount() {
        return firstPartitionCount + Math.ceilDiv(seatCount - firstSeatCount, MAX_PARTITION_SEATS);
    }

    private int findFirstSeat(int partition) {
        return partition < firstPartitionCount
                ? partition * partitionSeatCount
                : Math.min(seatCount, firstSeatCount + (partition - firstPartitionCount) * MAX_PARTITION_SEATS);
    }

    @Override
    public void writePartition(int partition, BlockSink sink) {
        int firstSeat = findFirstSeat(partition);
        int endSeat = findFirstSeat(partition + 1);
        for (int seat = pages.findTakenSeat(firstSeat, endSeat);
                seat < endSeat;
                seat = pages.findTakenSeat(seat + 1, endSeat)) {
            writeRecord(seat);
            if (block.getLength() >= BLOCK_BYTES) {
                endBlock(sink);
            }
        }
        endBlock(sink);
    }

    @Override
    public boolean writeChanges(BlockSink sink) {
        while (block.getLength() < BLOCK_BYTES && !pages.marks.isEmpty()) {
            int count = 0;
            while (count < changedSeats.length && !pages.marks.isEmpty()) {
                changedSeats[count++] = pages.marks.pollIndex();
            }
            prefetchSink = pages.prefetchSeats(changedSeats, 0, count, seatCount);
            for (int index = 0; index < count; index++) {
                pages.verifySeat(changedSeats[index]);
                writeRecord(changedSeats[index]);
            }
        }
        endBlock(sink);
        return pages.marks.isEmpty();
    }

    @Override
    public void discardChanges() {
        pages.marks.clearMarks();
    }

    @Override
    public void clearRecords() {
        pages.startRestore();
    }

    @Override
    public void restoreBlock(ByteReader input) {
        long blockSeatCount = input.readVarint();
        if (blockSeatCount > seatCount) {
            throw new IllegalArgumentException(
                    "seat snapshot seatCount is " + blockSeatCount + "; expected at most " + seatCount);
        }
        long seat = 0;
        long ownership = 0;
        long expiry = 0;
        long expiryBase = 0;
        while (input.getRemaining() > 0) {
            long start = input.readSignedVarint();
            int form = (int) start & 3;
            seat += start >> 2;
            if (seat < 0 || seat >= seatCount) {
                throw new IllegalArgumentException(
                        "seat snapshot has the seat " + seat + "; expected 0 to " + (seatCount - 1));
            }
            if (form != REPEATED_FORM) {
                ownership = form == FREE_FORM ? 0 : Long.rotateRight(input.readVarint(), 1);
                expiryBase += form == EXPIRY_FORM ? input.readSignedVarint() : 0;
                expiry = form == EXPIRY_FORM ? expiryBase : 0;
            }
            pages.restoreSeat((int) seat, ownership, expiry);
        }
    }

    private void writeRecord(int seat) {
        if (block.getLength() == 0) {
            block.writeVarint(seatCount);
            previousSeat = 0;
            previousOwnership = 0;
            previousExpiry = 0;
            lastNonzeroExpiry = 0;
        }
        long ownership = pages.getOwnership(seat);
        long expiry = pages.getExpiry(seat);
        int form = ownership == previousOwnership && expiry == previousExpiry
                ? REPEATED_FORM
                : expiry != 0 ? EXPIRY_FORM : ownership != 0 ? OWNERSHIP_FORM : FREE_FORM;
        block.writeSignedVarint(((long) seat - previousSeat) << 2 | form);
        if (form >= OWNERSHIP_FORM) {
            block.writeVarint(Long.rotateLeft(ownership, 1));
        }
        if (form == EXPIRY_FORM) {
            block.writeSignedVarint(expiry - lastNonzeroExpiry);
            lastNonzeroExpiry = expiry;
        }
        previousSeat = seat;
        previousOwnership = ownership;
        previousExpiry = expiry;
    }

    private void endBlock(BlockSink sink) {
        sink.addBlock(block);
        block.truncate(0);
    }
}
