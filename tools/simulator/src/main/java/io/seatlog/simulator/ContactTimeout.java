package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;

/** Bounds for how long after a heartbeat's arrival its sender can count as heard. */
final class ContactTimeout {
    private static final long HEALTHY_MICROS = 650 * MILLISECOND;

    /** Slow syncs of 1.5 s add twice that. */
    private static final long EXTENSION_MICROS = 3 * SECOND;

    /** The last slow sync and its report take up to 3 s, and the protocol's estimate then decays within 2 s. */
    private static final long DECAY_MICROS = 5 * SECOND;

    private final Scheduler scheduler;
    private long extendedUntil;

    ContactTimeout(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Records that a slow disk, a stall or a pause starts now. It extends the timeout of every replica, since they share their delays. */
    void recordSyncFault(long durationMicros) {
        extendedUntil = Math.max(extendedUntil, scheduler.getTime() + durationMicros + DECAY_MICROS);
    }

    long getMaxMicros() {
        return HEALTHY_MICROS + (scheduler.getTime() < extendedUntil ? EXTENSION_MICROS : 0);
    }
}
