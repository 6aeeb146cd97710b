package io.seatlog.core.model;

import java.util.Map;

/** Divides the heap anew when the capacity grows. */
public interface HeapPlanner {
    /** Keeps the budget, whatever the capacity. */
    HeapPlanner NONE = (current, _) -> current;

    /** @throws IllegalArgumentException if the heap is too small for {@code capacity} */
    HeapBudget planHeap(HeapBudget current, Map<String, Long> capacity);

    /** See {@link io.seatlog.command.StateMachine#computeMaxExcessBytes}. */
    default long computeMaxExcessBytes(Map<String, Long> capacity) {
        return 0;
    }
}
