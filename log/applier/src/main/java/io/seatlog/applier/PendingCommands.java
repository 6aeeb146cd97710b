package io.seatlog.applier;

import io.seatlog.command.BatchReader;

/**
 * The decoded batches in the pipeline. Until a command has a result, and so an entry, its index slot holds a pending
 * address, which refers to the command here.
 */
final class PendingCommands {
    /** Enough that neither thread waits for the other after one unusually large batch. */
    static final int BATCH_COUNT = 8;

    private static final long PENDING_FLAG = 1L << EntryArena.ADDRESS_BITS;

    private final BatchReader[] readers =
new BatchReader[BATCH_COUNT];

    static long createAddress(int batchIndex, int commandIndex) {
        return PENDING_FLAG | ((long) commandIndex * BATCH_COUNT + batchIndex);
    }

    static boolean isPending(long address) {
        return (address & PENDING_FLAG) != 0;
    }

    void setReader(int batchIndex, BatchReader reader) {
        readers[batchIndex] = reader;
    }

    boolean hasRequestId(long address, long idHigh, long idLow) {
        BatchReader reader = readers[(int) (address % BATCH_COUNT)];
        int commandIndex = (int) ((address & ~PENDING_FLAG) / BATCH_COUNT);
        return reader.getRequestIdLow(commandIndex) == idLow && reader.getRequestIdHigh(commandIndex) == idHigh;
    }
}
