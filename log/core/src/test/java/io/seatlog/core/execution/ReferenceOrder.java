package io.seatlog.core.execution;

import com.google.common.primitives.Longs;
import io.seatlog.core.testing.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The execution order by its definition: the full pruned graph, and components from its transitive closure. */
final class ReferenceOrder {
    private ReferenceOrder() {}

    static boolean hasConflict(List<Request> first, List<Request> second) {
        return first.stream()
                .anyMatch(request -> second.stream()
                        .anyMatch(other -> request.name().equals(other.name())
                                || Arrays.stream(request.keys()).anyMatch(key -> Longs.contains(other.keys(), key))));
    }

    /** Returns the names of the commands that take effect on each key, in order. */
    static Map<Long, List<String>> computeHistories(List<DecidedInstance> instances) {
        List<DecidedInstance> nodes = instances.stream()
                .filter(instance -> instance.deps() != null)
                .sorted(Comparator.comparing(DecidedInstance::getId))
                .toList();
        List<BitSet> reachable = computeReachability(nodes);
        // Members of one component reach the same set, and a component reaches more than each one that it depends on.
        Comparator<Integer> order = Comparator.<Integer>comparingInt(
                        node -> reachable.get(node).cardinality())
                .thenComparing(node -> node);

        Map<Long, List<String>> histories = new TreeMap<>();
        Set<String> executedNames = new HashSet<>();
        for (int node : IntStream.range(0, nodes.size()).boxed().sorted(order).toList()) {
            for (Request request : nodes.get(node).requests()) {
                if (executedNames.add(request.name())) {
                    for (long key : request.keys()) {
                        histories.computeIfAbsent(key, _ -> new ArrayList<>()).add(request.name());
                    }
                }
            }
        }
        return histories;
    }

    private static List<BitSet> computeReachability(List<DecidedInstance> nodes) {
        List<BitSet> reachable = new ArrayList<>();
        for (DecidedInstance source : nodes) {
            var targets = new BitSet();
            for (int index = 0; index < nodes.size(); index++) {
                targets.set(index, nodes.get(index) == source || hasEdge(source, nodes.get(index)));
            }
            reachable.add(targets);
        }
        for (int intermediate = 0; intermediate < nodes.size(); intermediate++) {
            for (BitSet targets : reachable) {
                if (targets.get(intermediate)) {
                    targets.or(reachable.get(intermediate));
                }
            }
        }
        return reachable;
    }

    private static boolean hasEdge(DecidedInstance source, DecidedInstance target) {
        boolean isPruned =
                target.getId().isAfter(source.getId()) && target.deps().covers(source.getId());
        return source.deps().covers(target.getId()) && !isPruned && hasConflict(source.requests(), target.requests());
    }
}
