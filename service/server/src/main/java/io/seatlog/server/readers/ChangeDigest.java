package io.seatlog.server.readers;

import static io.seatlog.command.CheckValues.addWord;

import io.seatlog.catalog.CommandCodec;
import io.seatlog.command.ByteReader;
import io.seatlog.command.CheckValues;
import io.seatlog.feed.BlockReader;
import io.seatlog.feed.Change;
import io.seatlog.feed.ChangeBlock;

/**
 * The digest of a range of the feed: the sum of the hashes of its successful changes. It is independent of the blocks and
 * of the order within a rank, so it is the same on all correct replicas. Voters and readers must use the same function.
 */
public final class ChangeDigest {
    private ChangeDigest() {}

    /** Returns the digest of the changes of {@code block} with ranks in {@code (afterMicros, throughMicros]}. */
    public static long computeDigest(ChangeBlock block, long afterMicros, long throughMicros) {
        long sum = 0;
        for (var change = new BlockReader(block); change.moveToNext() && change.getRankMicros() <= throughMicros; ) {
            if (change.isSuccessful() && change.getRankMicros() > afterMicros) {
                sum += hashChange(change);
            }
        }
        return sum;
    }

    private static long hashChange(Change change) {
        long hash = addWord(CheckValues.startCheck(change.getRankMicros()), change.getRequestIdHigh());
        hash = addBytes(addWord(hash, change.getRequestIdLow()), change.readPayload());
        // The disk has no keys of a catalog command, since they follow from its payload.
        int keyCount = CommandCodec.isCatalogCommand(change) ? 0 : change.getKeyCount();
        for (int index = 0; index < keyCount; index++) {
            hash = addWord(hash, change.getKey(index));
        }
        return addBytes(hash, change.readResult());
    }

    private static long addBytes(long hash, ByteReader bytes) {
        hash = addWord(hash, bytes.getRemaining());
        while (bytes.getRemaining() > 0) {
            hash = addWord(hash, bytes.readUnsigned(Math.min(Long.BYTES, bytes.getRemaining())));
        }
        return hash;
    }
}
