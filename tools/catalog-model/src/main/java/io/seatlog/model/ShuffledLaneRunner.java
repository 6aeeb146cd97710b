package io.seatlog.model;

import io.seatlog.catalog.state.LaneRunner;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Splits even the shortest window into lanes, and runs them on the calling thread in a random order. */
public record ShuffledLaneRunner(RandomGenerator random) implements LaneRunner {
    @Override
    public void runLanes(int laneCount, IntConsumer lane) {
        List<Integer> indexes =
                new ArrayList<>(IntStream.range(0, laneCount).boxed().toList());
        Collections.shuffle(indexes, random);
        indexes.forEach(lane::accept);
    }

    @Override
    public int getMinLaneSize() {
        return 1;
    }

    /** Every expiry is then like a mass expiry. */
    @Override
    public int getExpiryBlocksPerMilli() {
        return 0;
    }
}
