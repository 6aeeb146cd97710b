package io.seatlog.applier;

import io.seatlog.command.BatchProcessor;
import io.seatlog.command.BatchReader;
import io.seatlog.command.NewCommands;

/** The reusable part of a batch's work that needs neither the table nor the state. */
final class DecodedBatch {
    final BatchReader commands = new BatchReader();
    final NewCommands newCommands = new NewCommands(commands);
    final BatchProcessor processor;

    /** Becomes part of the results, unlike the following arrays. */
    int[] commandIndexes = {};

    long[] idHighs = {};
    long[] idLows = {};
    long[] requestHashes = {};
    long[] fingerprints = {};

    private final long hashSeed;

    DecodedBatch(BatchProcessor processor, long hashSeed) {
        this.processor = processor;
        this.hashSeed = hashSeed;
    }

    void decodeBatch(OrderedBatch batch) {
        // The executing thread would otherwise decode the keys.
        commands.load(batch.batch()).getAllKeys();
        int entryCount = batch.countCommands();
        commandIndexes = batch.listCommandIndexes();
        if (idHighs.length < entryCount) {
            idHighs = new long[2 * entryCount];
            idLows = new long[2 * entryCount];
            requestHashes = new long[2 * entryCount];
            fingerprints = new long[2 * entryCount];
        }
        for (int entry = 0; entry < entryCount; entry++) {
            int commandIndex = commandIndexes[entry];
            idHighs[entry] = commands.getRequestIdHigh(commandIndex);
            idLows[entry] = commands.getRequestIdLow(commandIndex);
            requestHashes[entry] = Hashes.hashRequestId(idHighs[entry], idLows[entry], hashSeed);
            fingerprints[entry] = Hashes.computeStoredFingerprint(commands, commandIndex);
        }
    }

    /** Decodes and prepares {@code batch} for the usual case, in which few of its commands are retries or have expired. */
    void prepareAllCommands(OrderedBatch batch) {
        decodeBatch(batch);
        newCommands.selectCommands(commandIndexes, batch.countCommands(), batch.timestampMicros());
        processor.prepareCommands(newCommands);
    }
}
