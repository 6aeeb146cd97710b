package io.seatlog.bench.report;

import io.seatlog.api.timing.LatencyGroup;
import io.seatlog.api.timing.PhaseTimesResponse;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where executed commands spent their time in their replica: the mean milliseconds by phase, which add up to the total.
 *
 * @param typicalMs of the commands from the 45th to the 55th percentile of the total time
 * @param slowestMs of the slowest 1%
 */
public record PhaseReport(Map<String, Double> typicalMs, Map<String, Double> slowestMs) {
    /** Returns what a replica has recorded between two responses; after a restart, what it has recorded since. */
    static PhaseTimesResponse subtractTimes(PhaseTimesResponse end, PhaseTimesResponse start) {
        Map<Integer, LatencyGroup> groups =
                end.getGroupsList().stream().collect(Collectors.toMap(LatencyGroup::getIndex, group -> group));
        for (LatencyGroup earlier : start.getGroupsList()) {
            LatencyGroup later = groups.get(earlier.getIndex());
            if (later == null || later.getCommandCount() < earlier.getCommandCount()) {
                return end;
            }
            groups.put(
                    earlier.getIndex(),
                    later.toBuilder()
                            .setCommandCount(later.getCommandCount() - earlier.getCommandCount())
                            .clearPhaseMicros()
                            .addAllPhaseMicros(IntStream.range(0, later.getPhaseMicrosCount())
                                    .mapToObj(phase -> later.getPhaseMicros(phase) - earlier.getPhaseMicros(phase))
                                    .toList())
                            .build());
        }
        return end.toBuilder().clearGroups().addAllGroups(groups.values()).build();
    }

    /** Returns null if {@code responses} have no command. */
    static @Nullable PhaseReport summarizeTimes(Collection<PhaseTimesResponse> responses) {
        List<LatencyGroup> groups = responses.stream()
                .flatMap(response -> response.getGroupsList().stream())
                .filter(group -> group.getCommandCount() > 0)
                .sorted(Comparator.comparingInt(LatencyGroup::getIndex))
                .toList();
        if (groups.isEmpty()) {
            return null;
        }
        List<String> phases = responses.stream()
                .max(Comparator.comparingInt(PhaseTimesResponse::getPhasesCount))
                .orElseThrow()
                .getPhasesList();
        return new PhaseReport(averageRange(phases, groups, 0.45, 0.55), averageRange(phases, groups, 0.99, 1));
    }

    private static Map<String, Double> averageRange(
            List<String> phases, List<LatencyGroup> groups, double startQuantile, double endQuantile) {
        long totalCount =
                groups.stream().mapToLong(LatencyGroup::getCommandCount).sum();
        double startRank = startQuantile * totalCount;
        double endRank = endQuantile * totalCount;
        double[] sumsMicros = new double[phases.size()];
        long rank = 0;
        for (LatencyGroup group : groups) {
            long count = group.getCommandCount();
            double overlap = Math.min(endRank, (double) (rank + count)) - Math.max(startRank, (double) rank);
            for (int phase = 0; overlap > 0 && phase < group.getPhaseMicrosCount(); phase++) {
                sumsMicros[phase] += group.getPhaseMicros(phase) * overlap / count;
            }
            rank += count;
        }
        Map<String, Double> means = new LinkedHashMap<>();
        for (int phase = 0; phase < phases.size(); phase++) {
            means.put(phases.get(phase), Math.round(sumsMicros[phase] / (endRank - startRank)) / 1e3);
        }
        return means;
    }
}
