package io.seatlog.bench.fault;

import io.seatlog.cluster.Fault;
import io.seatlog.cluster.FaultSchedule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** Leaves only some links for the middle half of the load. The seed assigns the replicas their ranks in the topology. */
public enum PartialPartition implements FaultSource {
    STAR,
    CHAIN,
    /** A chain whose first three replicas form a triangle. */
    TRIANGLE_TAIL;

    @Override
    public FaultSchedule createSchedule(List<String> replicaNames, Duration loadDuration, long seed) {
        List<String> names = new ArrayList<>(replicaNames);
        Collections.shuffle(names, new SplittableRandom(seed));
        long cutMs = loadDuration.toMillis() / 4;
        List<Fault> faults = new ArrayList<>();
        for (int higherRank = 0; higherRank < names.size(); higherRank++) {
            for (int lowerRank = 0; lowerRank < higherRank; lowerRank++) {
                if (!hasLink(lowerRank, higherRank)) {
                    List<String> targets = List.of(names.get(lowerRank), names.get(higherRank));
                    faults.add(new Fault(cutMs, Fault.Action.CUT, targets, 0));
                    faults.add(new Fault(cutMs, Fault.Action.CUT, targets.reversed(), 0));
                }
            }
        }
        faults.add(new Fault(3 * cutMs, Fault.Action.HEAL, List.of(), 0));
        return FaultSchedule.fromFaults(faults);
    }

    private boolean hasLink(int lowerRank, int higherRank) {
        return switch (this) {
            case STAR -> lowerRank == 0;
            case CHAIN -> higherRank == lowerRank + 1;
            case TRIANGLE_TAIL -> higherRank == lowerRank + 1 || higherRank == 2;
        };
    }
}
