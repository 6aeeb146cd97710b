package io.seatlog.bench.check;

import io.seatlog.bench.check.CheckReport.Verdict;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Counts violations and keeps the first few of each kind. Thread-safe. */
final class Findings {
    private static final int MAX_EXAMPLES_PER_KIND = 5;
    private static final int MAX_MESSAGE_COUNT = 100;

    private final Map<ViolationKind, Long> violationCounts = new EnumMap<>(ViolationKind.class);
    private final List<String> examples = new ArrayList<>();
    private final List<String> unchecked = new ArrayList<>();
    private final List<String> notes = new ArrayList<>();

    /** Only examples are formatted, so that millions of violations do not stall the check. */
    synchronized void addViolation(ViolationKind kind, Supplier<String> description) {
        if (violationCounts.merge(kind, 1L, Long::sum) <= MAX_EXAMPLES_PER_KIND) {
            examples.add(kind + ": " + description.get());
        }
    }

    synchronized void addUnchecked(String message) {
        addMessage(unchecked, message);
    }

    synchronized void addNote(String message) {
        addMessage(notes, message);
    }

    private static void addMessage(List<String> messages, String message) {
        if (messages.size() < MAX_MESSAGE_COUNT && !messages.contains(message)) {
            messages.add(message);
        }
    }

    synchronized long countViolations() {
        return violationCounts.values().stream().mapToLong(Long::longValue).sum();
    }

    synchronized CheckReport createReport(long checkedCommands, List<String> verifiedReplicas) {
        Verdict verdict = unchecked.isEmpty() ? Verdict.CLEAN : Verdict.INCOMPLETE;
        return new CheckReport(
                violationCounts.isEmpty() ? verdict : Verdict.VIOLATED,
                checkedCommands,
                verifiedReplicas,
                new EnumMap<>(violationCounts),
                List.copyOf(examples),
                List.copyOf(unchecked),
                List.copyOf(notes));
    }
}
