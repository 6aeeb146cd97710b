package io.seatlog.feed;

import io.seatlog.command.ByteReader;
import java.util.Arrays;

/** Hashes the index terms of blocks. Not thread-safe. */
final class TermCollector implements IndexTerms {
    private static final int RECENT_HASH_COUNT = 4096;
    private static final int MAX_BUFFERED_TERMS = 512;
    private static final int TERMS_PER_STEP = 4;

    private final ChangeSchema schema;
    private final long salt;
    /** By their low bits. An event's term, or a hot seat's, occurs many times in a block. */
    private final int[] recentHashes = new int[RECENT_HASH_COUNT];

    /** Hashing them in one loop is faster than between the changes. */
    private final long[] bufferedTerms = new long[MAX_BUFFERED_TERMS + TERMS_PER_STEP];

    private int bufferedCount;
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
        bufferedCount = 0;
        // No hash equals these, since its low bits are its index.
        Arrays.setAll(recentHashes, index -> ~index);
    }

    /** Returns the hash of every term since {@link #startBlock}, mostly once. */
    int[] listHashes() {
        hashBufferedTerms();
        return Arrays.copyOf(hashes, hashCount);
    }

    void addBlock(ChangeBlock block) {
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
                addTerm(key);
            }
        }
        return changeCount < block.changeCount();
    }

    @Override
    public void addTerm(long term) {
        bufferedTerms[bufferedCount++] = term;
        if (bufferedCount >= MAX_BUFFERED_TERMS) {
            hashBufferedTerms();
        }
    }

    @Override
    public void addTerms(long firstTerm, int count) {
        int addedCount = 0;
        // Most counts take one step, which avoids an unpredictable branch.
        do {
            for (int index = 0; index < TERMS_PER_STEP; index++) {
                bufferedTerms[bufferedCount + index] = firstTerm + addedCount + index;
            }
            bufferedCount += Math.min(TERMS_PER_STEP, count - addedCount);
            addedCount += TERMS_PER_STEP;
            if (bufferedCount >= MAX_BUFFERED_TERMS) {
                hashBufferedTerms();
            }
        } while (addedCount < count);
    }

    private void hashBufferedTerms() {
        if (hashes.length - hashCount < bufferedCount) {
            hashes = Arrays.copyOf(hashes, 2 * hashes.length + bufferedCount);
        }
        int[] output = hashes;
        int[] recent = recentHashes;
        long[] terms = bufferedTerms;
        int count = hashCount;
        for (int termIndex = 0; termIndex < bufferedCount; termIndex++) {
            int hash = IndexFile.hashTerm(terms[termIndex], salt);
            int index = hash & (RECENT_HASH_COUNT - 1);
            output[count] = hash;
            // A comparison would be an unpredictable branch.
            count += Integer.signum(recent[index] ^ hash) & 1;
            recent[index] = hash;
        }
        hashCount = count;
        bufferedCount = 0;
    }
}
