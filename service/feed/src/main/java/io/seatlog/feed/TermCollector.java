package io.seatlog.feed;

import io.seatlog.command.ByteReader;
import java.util.Arrays;
import java.util.List;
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

    /** Returns the hash of every term of {@code parts}, mostly once. */
    int[] collectHashes(List<ChangeBlock> parts) {
        hashCount = 0;
        // No hash equals these, since its low bits are its index.
        Arrays.setAll(recentHashes, index -> ~index);
        for (ChangeBlock part : parts) {
            if (addStoredKeys(part) < part.changeCount()) {
                addSchemaTerms(part);
            }
        }
        return Arrays.copyOf(hashes, hashCount);
    }

    /** Reads one column only. Returns the number of changes that it has. */
    private int addStoredKeys(ChangeBlock block) {
        int changeCount = 0;
        for (var keys = ByteReader.wrap(block.columns()[ChangeBlock.KEYS]); keys.getRemaining() > 0; changeCount++) {
            long key = 0;
            for (int keyCount = keys.readCount(); keyCount > 0; keyCount--) {
                key += keys.readSignedVarint();
                accept(key);
            }
        }
        return changeCount;
    }

    private void addSchemaTerms(ChangeBlock block) {
        for (var reader = new BlockReader(block); reader.moveToNext(); ) {
            if (!reader.areKeysStored()) {
                schema.listIndexTerms(reader, this);
            }
        }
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
