package io.seatlog.simulator;

import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.simulator.Violation.Property;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Checks that the proposals of one coordinator honor every lease that it has announced, before or after them. */
final class LeaseChecker {
    private final NavigableMap<Long, Long> leaseEndsByStart = new TreeMap<>();

    /** The proposals that do not cover every coordinator up to their own timestamp. */
    private final NavigableMap<Long, Proposal> narrowProposals = new TreeMap<>();

    void checkLease(long from, long through) {
        leaseEndsByStart.merge(from, through, Math::max);
        narrowProposals.tailMap(from, false).values().forEach(proposal -> checkCovers(proposal, from, through));
    }

    void checkProposal(Proposal proposal) {
        long timestamp = proposal.id().timestamp();
        if (getCoveredThrough(proposal) < timestamp) {
            narrowProposals.put(timestamp, proposal);
            leaseEndsByStart.headMap(timestamp, false).forEach((from, through) -> checkCovers(proposal, from, through));
        }
    }

    private static void checkCovers(Proposal proposal, long from, long through) {
        if (getCoveredThrough(proposal) < through) {
            throw new Violation(Property.LEASE, "%s breaks the lease from %d through %d", proposal, from, through);
        }
    }

    private static long getCoveredThrough(Proposal proposal) {
        TimestampVector deps = proposal.initialDeps();
        return IntStream.range(0, deps.getSize()).mapToLong(deps::get).min().orElseThrow();
    }
}
