package io.seatlog.simulator;

import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.IntervalSet;
import io.seatlog.simulator.Violation.Property;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks that no coordinator proposes at a timestamp that it has announced as unused. Such a proposal commits only if
 * a whole quorum has missed the announcement, so a check of the decisions alone rarely detects it.
 */
final class AnnouncementChecker {
    private final Map<Integer, IntervalSet> unusedByCoordinator = new HashMap<>();

    void recordAnnouncement(int coordinator, Interval unused) {
        unusedByCoordinator.computeIfAbsent(coordinator, _ -> new IntervalSet()).add(unused);
    }

    void checkProposal(InstanceId id) {
        IntervalSet unused = unusedByCoordinator.get(id.coordinator());
        if (unused != null && unused.contains(id.timestamp())) {
            throw new Violation(Property.AGREEMENT, "%s is proposed, but its coordinator announced it as unused", id);
        }
    }
}
