package io.seatlog.catalog.state;

import java.util.BitSet;
import java.util.List;

/**
 * Consecutive commands, in lanes that can execute concurrently.
 *
 * @param cartShards those that the commands use under {@code shardMask}, if there are several lanes
 */
record Window(List<LaneWork> lanes, BitSet cartShards, int shardMask) {
    int countCommands() {
        return lanes.stream().mapToInt(LaneWork::getCount).sum();
    }

    boolean usesCartShard(int cartHash) {
        return cartShards.get(cartHash & shardMask);
    }
}
