package io.seatlog.server.feed;

import io.seatlog.catalog.CatalogKeys;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.feed.BlockReader;
import io.seatlog.feed.Change;
import io.seatlog.feed.ChangeBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.agrona.collections.LongHashSet;

/** Among the changes whose ranks follow a time, selects those with timestamps up to that time, and all that they depend on. */
final class EarlyChanges {
    private final long timeMicros;
    private final List<ChangeBlock> blocks = new ArrayList<>();

    EarlyChanges(long timeMicros) {
        this.timeMicros = timeMicros;
    }

    /** The blocks must be adjacent, and reach a rank that is complete through the time. */
    void addBlock(ChangeBlock block) {
        blocks.add(block);
    }

    /** Passes the selected changes in their order, and returns the highest rank among them, or else the time. */
    long visitChanges(Consumer<Change> visitor) {
        var neededKeys = new LongHashSet();
        BitSet[] selections = new BitSet[blocks.size()];
        for (int index = blocks.size() - 1; index >= 0; index--) {
            selections[index] = selectChanges(blocks.get(index), neededKeys);
        }
        long maxRankMicros = timeMicros;
        for (int index = 0; index < blocks.size(); index++) {
            var change = new BlockReader(blocks.get(index));
            for (int position = 0; position < selections[index].length() && change.moveToNext(); position++) {
                if (selections[index].get(position)) {
                    visitor.accept(change);
                    maxRankMicros = change.getRankMicros();
                }
            }
        }
        return maxRankMicros;
    }

    /** @param neededKeys those of the selected later changes; it receives those of this block's */
    private BitSet selectChanges(ChangeBlock block, LongHashSet neededKeys) {
        var selection = new BitSet();
        var change = new BlockReader(block);
        for (int position = 0; change.moveToNext(); position++) {
            selection.set(position, change.getTimestampMicros() <= timeMicros);
        }
        if (selection.isEmpty() && neededKeys.isEmpty()) {
            return selection;
        }
        List<long[]> keysByPosition = new ArrayList<>();
        var catalogKeys = new CatalogKeys();
        for (change = new BlockReader(block); change.moveToNext(); ) {
            keysByPosition.add(listKeys(change, catalogKeys));
        }
        for (int position = keysByPosition.size() - 1; position >= 0; position--) {
            long[] keys = keysByPosition.get(position);
            if (selection.get(position) || Arrays.stream(keys).anyMatch(neededKeys::contains)) {
                selection.set(position);
                Arrays.stream(keys).forEach(neededKeys::add);
            }
        }
        return selection;
    }

    /** A segment stores no keys of catalog commands. */
    static long[] listKeys(Change change, CatalogKeys catalogKeys) {
        if (!CommandCodec.isCatalogCommand(change)) {
            return IntStream.range(0, change.getKeyCount())
                    .mapToLong(change::getKey)
                    .toArray();
        }
        catalogKeys.load(CommandCodec.readPayload(change.readPayload()));
        return Arrays.copyOf(catalogKeys.getArray(), catalogKeys.getCount());
    }
}
