package io.seatlog.feed;

import io.seatlog.command.ByteReader;
import java.util.Arrays;
import java.util.function.LongConsumer;

/** Hashes the index terms of blocks. Not thread-safe. */
final class TermCollector implements LongConsumer {
    private static final int RECENT_HASH_COUNT = 4096;

    private final ChangeSchema schema;
    private final long salt;
    /** By their low bits. An event's term, or a hot seat's, occurs many times in a block. */
    private final int[] recentHashes = new int[RECENT_HASH_COUNT];

    private int[] hashes = new int[1024];
    private int hashCount;

    /** @param salt see {@link IndexFile#hashTerm} */
    TermCollector(ChangeSchema schema, long salt) {
        this.schema = schema;
        this.salt = salt;
    }

    /** Discards the terms so far. */
    void startBlock() {
        hashCount = 0;
        // No hash equals these, since its low bits are its index.
        Arrays.setAll(recentHashes, index -> ~index);
    }

    /** Returns the hash of every term since {@link #startBlock}, mostly once. */
    int[] listHashes() {
        return Arrays.copyOf(hashes, hashCount);
    }

    void addTerms(ChangeBlock block) {
        if (addStoredKeys(block)) {
            for (var reader = new BlockReader(block); reader.moveToNext(); ) {
                if (!reader.areKeysStored()) {
                    schema.listIndexTerms(reader.readPayload(), reader.readResult(), this);
                }
            }
        }
    }

    /** Reads one column only. Returns whether {@code block} also has changes without stored keys. */
    boolean addStoredKeys(ChangeBlock block) {
        int changeCount = 0;
        for (var keys = ByteReader.wrap(block.columns()[ChangeBlock.KEYS]); keys.getRemaining() > 0; changeCount++) {
            long key = 0;
            for (int keyCount = keys.readCount(); keyCount > 0; keyCount--) {
                key += keys.readSignedVarint();
                accept(key);
            }
        }
        return changeCount < block.changeCount();
    }

    @Override
    public void accept(long term) {
        if (hashCount == hashes.length) {
            hashes = Arrays.copyOf(hashes, 2 * hashCount);
        }
        int hash = IndexFile.hashTerm(term, salt);
        int index = hash & (RECENT_HASH_COUNT - 1);
        hashes[hashCount] = hash;
        // A comparison would be an unpredictable branch.
        hashCount += Integer.signum(recentHashes[index] ^ hash) & 1;
        recentHashes[index] = hash;
    }
}
