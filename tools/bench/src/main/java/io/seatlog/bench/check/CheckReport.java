package io.seatlog.bench.check;

import java.util.List;
import java.util.Map;

/**
 * The checker's findings.
 *
 * @param checkedCommands commands that the model replayed
 * @param examples a description of the first violations of each kind
 * @param unchecked what should have been checked and was not; the run is then not clean
 * @param notes limits that follow from the faults of the run, such as a replica that stayed down
 */
public record CheckReport(
        Verdict verdict,
        long checkedCommands,
        List<String> verifiedReplicas,
        Map<ViolationKind, Long> violationCounts,
        List<String> examples,
        List<String> unchecked,
        List<String> notes) {
    public enum Verdict {
        CLEAN,
        INCOMPLETE,
        VIOLATED
    }

    public long countViolations() {
        return violationCounts.values().stream().mapToLong(Long::longValue).sum();
    }
}
