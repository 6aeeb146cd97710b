package io.seatlog.bench.report;

import io.seatlog.api.Status;
import io.seatlog.bench.load.RegionCounters;
import io.seatlog.bench.load.RegionCounters.Counter;
import io.seatlog.client.Statuses;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;

/** The final results of one time window. Each list has one element per region. */
record RegionResults(List<String> names, List<RegionCounters> counters, List<Histogram> latencies) {
    BenchReport.Window summarizeWindow(List<String> faultedRegions) {
        Map<String, BenchReport.Region> regions = new LinkedHashMap<>();
        names.forEach(name -> regions.put(name, summarizeRegions(List.of(name))));
        List<String> otherNames =
                names.stream().filter(name -> !faultedRegions.contains(name)).toList();
        return new BenchReport.Window(
                summarizeRegions(names),
                faultedRegions.isEmpty() || otherNames.isEmpty() ? null : summarizeRegions(otherNames),
                regions);
    }

    private BenchReport.Region summarizeRegions(List<String> selection) {
        Histogram histogram = RegionCounters.createHistogram();
        selection.forEach(name -> histogram.add(latencies.get(names.indexOf(name))));
        return new BenchReport.Region(
                streamValues(selection, RegionCounters::getOfferedCount).sum(),
                streamValues(selection, region -> region.countResults(Statuses::isExecuted))
                        .sum(),
                streamValues(selection, region -> region.countResults(Statuses::isRefused))
                        .sum(),
                streamValues(selection, region -> region.countResults(Status.OUTCOME_UNKNOWN::equals))
                        .sum(),
                streamValues(selection, region -> region.getValue(Counter.RETRIED))
                        .sum(),
                LatencySummary.summarizeMicros(histogram),
                streamValues(selection, region -> region.getValue(Counter.SLOWEST_ANSWER_MICROS))
                                .max()
                                .orElse(0)
                        / 1e3);
    }

    private LongStream streamValues(List<String> selection, ToLongFunction<RegionCounters> getValue) {
        return selection.stream().map(name -> counters.get(names.indexOf(name))).mapToLong(getValue);
    }
}
