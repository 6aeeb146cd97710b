package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogKeys;
import java.util.Arrays;

/**
 * Assigns the commands of one window to lanes that share no memory. Commands that have an event in common, or the shard of a cart or of an
 * owner, form a component, which stays in one lane. Uses no state of the catalog. See journal/catalog-lanes.md.
 */
final class LaneScheduler {
    /** In a longer window, carts with two events join more events to the busiest one. */
    static final int MAX_WINDOW_SIZE = 512;

    private static final int INDEX_BITS = 10;
    private static final int EVENT_BITS = 19;

    /** The most that a cart command has. */
    private static final int MAX_COMMAND_KEYS = 131;

    private final int shardMask;

    /** Open addressing: an event or a shard, and below it the index of its first command. */
    private final int[] firstUses;

    /** A union-find forest, in which each parent precedes its children. */
    private final int[] parents;

    private int commandCount;
    private int keyCount;

    /** @param shardMask see {@link CatalogTables#getShardMask} */
    LaneScheduler(int shardMask, int windowSize) {
        this.shardMask = shardMask;
        parents = new int[windowSize];
        firstUses = new int[Integer.highestOneBit(8 * windowSize + 4 * MAX_COMMAND_KEYS)];
    }

    boolean isFull() {
        return commandCount == parents.length || keyCount + MAX_COMMAND_KEYS > 3 * firstUses.length / 4;
    }

    void addCommand(CatalogKeys keys) {
        int index = commandCount++;
        parents[index] = index;
        int root = index;
        for (int keyIndex = 0; keyIndex < keys.getCount(); keyIndex++) {
            int otherIndex = recordUse(identifyResource(keys.getArray()[keyIndex]), index);
            if (otherIndex != index) {
                int otherRoot = findRoot(otherIndex);
                parents[Math.max(root, otherRoot)] = Math.min(root, otherRoot);
                root = Math.min(root, otherRoot);
            }
        }
    }

    /** Returns a positive number. Events that share one only add a conflict. */
    private int identifyResource(long key) {
        return CatalogKeys.isEventKey(key)
                ? ((int) key & ((1 << EVENT_BITS) - 1)) << 2 | 1
                : (CatalogKeys.getIdHash(key) & shardMask) << 2 | (CatalogKeys.isOwnerKey(key) ? 2 : 3);
    }

    /** Returns the index of the first command that uses {@code resource}. */
    private int recordUse(int resource, int index) {
        int mask = firstUses.length - 1;
        for (int position = ((resource * 0x9E3779B9) >>> 16) & mask; ; position = (position + 1) & mask) {
            int entry = firstUses[position];
            if (entry == 0) {
                firstUses[position] = resource << INDEX_BITS | index;
                keyCount++;
                return index;
            }
            if (entry >>> INDEX_BITS == resource) {
                return entry & ((1 << INDEX_BITS) - 1);
            }
        }
    }

    private int findRoot(int index) {
        while (parents[index] != index) {
            parents[index] = parents[parents[index]];
            index = parents[index];
        }
        return index;
    }

    /**
     * Writes the lane of each command to {@code lanes}, returns their count, and starts an empty window. The largest component gets lane 0, and each other one the
     * shortest lane.
     */
    int assignLanes(int minLaneSize, byte[] lanes, int offset) {
        int[] sizes = new int[commandCount];
        int largestRoot = 0;
        for (int index = 0; index < commandCount; index++) {
            int root = parents[parents[index]];
            parents[index] = root;
            largestRoot = ++sizes[root] > sizes[largestRoot] ? root : largestRoot;
        }
        int[] laneSizes = new int[Math.min(Lane.COUNT, 1 + (commandCount - sizes[largestRoot]) / minLaneSize)];
        laneSizes[0] = sizes[largestRoot];
        for (int index = 0; index < commandCount; index++) {
            if (parents[index] != index || index == largestRoot) {
                lanes[offset + index] = index == largestRoot ? 0 : lanes[offset + parents[index]];
                continue;
            }
            int shortestLane = 0;
            for (int lane = 1; lane < laneSizes.length; lane++) {
                shortestLane = laneSizes[lane] < laneSizes[shortestLane] ? lane : shortestLane;
            }
            laneSizes[shortestLane] += sizes[index];
            lanes[offset + index] = (byte) shortestLane;
        }
        Arrays.fill(firstUses, 0);
        commandCount = 0;
        keyCount = 0;
        return laneSizes.length;
    }
}
