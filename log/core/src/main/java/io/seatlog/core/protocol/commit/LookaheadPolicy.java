package io.seatlog.core.protocol.commit;

import io.seatlog.command.BatchReader;
import io.seatlog.core.model.ConflictKeys;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Lookahead;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.runtime.Timeouts;
import org.jspecify.annotations.Nullable;

/**
 * Turns lookahead off only while traffic shows that conflicts are rare. It observes the proposals of all coordinators, so the replicas agree
 * without exchanging anything, and it does not rely on mismatched votes, which lookahead suppresses.
 */
public final class LookaheadPolicy {
    private static final long HOLD_MICROS = 5_000_000;

    /** A sale opens at its peak, so lookahead is on after this long without a proposal, and as long again after the next. */
    private static final long IDLE_MICROS = 1_000_000;

    /** From 20,000 commands/s, about 1% of the batches conflict even on millions of uniform keys. */
    private static final long RATE_WINDOW_MICROS = 50_000;

    private static final int RATE_WINDOW_COMMANDS = 1_000;

    private static final long CONFLICT_WINDOW_MICROS = 1_000_000;
    private static final int MIN_CONFLICT_COUNT = 4;
    private static final int PROPOSALS_PER_CONFLICT = 100;

    /** Instances whose timestamps are this close count as concurrent. */
    private static final long CONCURRENCY_MICROS = 150_000;

    private static final int SLOT_BITS = 12;

    private final Lookahead setting;
    private final ClusterClock clock;
    private final BatchReader reader = new BatchReader();
    private final long[] recentKeys = new long[1 << SLOT_BITS];
    private final @Nullable InstanceId[] recentInstances = new InstanceId[1 << SLOT_BITS];
    private long onUntil;
    private long idleFrom;
    private long rateWindowEnd;
    private long commandCount;
    private long conflictWindowEnd;
    private int proposalCount;
    private int conflictCount;

    public LookaheadPolicy(Lookahead setting, ClusterClock clock) {
        this.setting = setting;
        this.clock = clock;
    }

    public boolean isOn() {
        return setting == Lookahead.ON
                || (setting == Lookahead.AUTO && (isIdle() || clock.getMonotonicMicros() < onUntil));
    }

    /** Whether no replica has proposed anything lately. */
    public boolean isIdle() {
        return clock.getMonotonicMicros() >= idleFrom;
    }

    /** Whether commands wait for the timestamps of all replicas, and none of these is about to become idle. */
    public boolean isUnderLoad() {
        return isOn() && clock.getMonotonicMicros() < idleFrom - IDLE_MICROS / 2;
    }

    public void onProposal(Proposal proposal) {
        long now = clock.getMonotonicMicros();
        if (isIdle()) {
            onUntil = Math.max(onUntil, now + IDLE_MICROS);
        }
        idleFrom = now + IDLE_MICROS;
        if (setting != Lookahead.AUTO) {
            return;
        }
        if (now >= rateWindowEnd) {
            rateWindowEnd = now + RATE_WINDOW_MICROS;
            commandCount = 0;
        }
        commandCount += proposal.batch().commandCount();
        // Keys are read only when the answer could matter soon, so never at a high rate.
        if (commandCount >= RATE_WINDOW_COMMANDS || (onUntil - now < HOLD_MICROS / 2 && isContended(proposal, now))) {
            onUntil = now + HOLD_MICROS;
        }
    }

    /** The backstop against a dependency chain that does not close. */
    public void onExecutionLag(long lagMicros) {
        if (lagMicros > Timeouts.STUCK_LAG) {
            onUntil = clock.getMonotonicMicros() + HOLD_MICROS;
        }
    }

    private boolean isContended(Proposal proposal, long now) {
        if (now >= conflictWindowEnd) {
            conflictWindowEnd = now + CONFLICT_WINDOW_MICROS;
            proposalCount = 0;
            conflictCount = 0;
        }
        InstanceId id = proposal.id();
        boolean hasConflict = false;
        for (long key : ConflictKeys.listKeys(reader.load(proposal.batch()))) {
            int slot = ConflictKeys.getSlot(key, SLOT_BITS);
            InstanceId other = recentInstances[slot];
            hasConflict |= other != null
                    && recentKeys[slot] == key
                    && other.coordinator() != id.coordinator()
                    && Math.abs(other.timestamp() - id.timestamp()) <= CONCURRENCY_MICROS;
            recentKeys[slot] = key;
            recentInstances[slot] = id;
        }
        proposalCount++;
        conflictCount += hasConflict ? 1 : 0;
        return conflictCount >= MIN_CONFLICT_COUNT && conflictCount * PROPOSALS_PER_CONFLICT >= proposalCount;
    }
}
