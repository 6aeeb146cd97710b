package io.seatlog.bench.fault;

import io.seatlog.cluster.Fault.Action;
import java.util.random.RandomGenerator;

/** A fault that {@link RandomFaults} can draw, with the action that ends it. */
public enum FaultKind {
    KILL(Action.KILL, Action.RESTART),
    POWER_LOSS(Action.POWER_LOSS, Action.RESTART),
    WIPE(Action.WIPE, Action.RESTART),
    PAUSE(Action.PAUSE, Action.RESUME),
    PARTITION(Action.PARTITION, Action.HEAL),
    ISOLATE(Action.ISOLATE, Action.HEAL),
    CUT(Action.CUT, Action.HEAL),
    LOSS(Action.LOSS, Action.LOSS),
    DISK_DELAY(Action.DISK_DELAY, Action.DISK_DELAY),
    CLOCK_OFFSET(Action.CLOCK_OFFSET, Action.CLOCK_OFFSET);

    final Action startAction;
    final Action endAction;

    FaultKind(Action startAction, Action endAction) {
        this.startAction = startAction;
        this.endAction = endAction;
    }

    /** Returns the value of the starting row, in the unit of a fault file. */
    double drawValue(RandomGenerator random) {
        return switch (this) {
            case LOSS -> random.nextInt(1, 11) / 100.0;
            case DISK_DELAY -> random.nextInt(10, 201);
            case CLOCK_OFFSET -> random.nextInt(-10_000, 10_001);
            default -> 0;
        };
    }

    @Override
    public String toString() {
        return startAction.toString();
    }
}
