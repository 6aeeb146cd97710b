package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The five reference regions. A region has the index of its replica. */
final class Regions {
    static final List<String> NAMES = List.of("sydney", "tokyo", "frankfurt", "virginia", "sao-paulo");
    static final int COUNT = NAMES.size();

    private static final long LOCAL_DELAY_MICROS = 100;
    private static final int[][] ROUND_TRIP_MILLIS = {
        {0, 105, 250, 200, 250},
        {105, 0, 225, 145, 250},
        {250, 225, 0, 90, 200},
        {200, 145, 90, 0, 115},
        {250, 250, 200, 115, 0}
    };

    private Regions() {}

    static long getOneWayMicros(int from, int to) {
        return from == to ? LOCAL_DELAY_MICROS : ROUND_TRIP_MILLIS[from][to] * MILLISECOND / 2;
    }

    static List<Integer> listNearestFirst(int region) {
        return IntStream.range(0, COUNT)
                .boxed()
                .sorted(Comparator.comparingLong(other -> getOneWayMicros(region, other)))
                .toList();
    }
}
