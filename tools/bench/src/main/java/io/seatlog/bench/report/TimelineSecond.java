package io.seatlog.bench.report;

import java.util.List;
import java.util.Map;

/**
 * The replies that arrived in one second. The four gauges are the largest of any replica in that second.
 *
 * @param second the end of the interval, from the end of the warm-up
 * @param checkedCommands replayed so far, warm-up included
 * @param violations found so far, not only in this second
 * @param faults those applied in this second
 */
public record TimelineSecond(
        int second,
        long executed,
        long refused,
        long unknown,
        double p50Ms,
        double p99Ms,
        double maxMs,
        Map<String, Double> regionMaxMs,
        long executionLagMs,
        long graphInstances,
        long rssMib,
        long diskMib,
        long checkedCommands,
        long violations,
        List<String> faults) {}
