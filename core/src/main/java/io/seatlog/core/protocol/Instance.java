package io.seatlog.core.protocol;

import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.Timeline;
import io.seatlog.core.model.TimestampVector;
import org.jspecify.annotations.Nullable;

/** What this replica holds for one proposal. Only {@link Ledger} changes the durable fields. */
final class Instance extends Timeline.Entry {
    @Nullable
    TimestampVector vote;

    /** The ballot of {@link #acceptedDeps}. The promised ballot is in {@link CoordinatorLog}. */
    long acceptedBallot;

    @Nullable
    TimestampVector acceptedDeps;

    @Nullable
    TimestampVector committedDeps;

    boolean isNop;

    /** Set by {@link ConflictFinder} on first use. */
    long @Nullable [] cachedKeys;

    Instance(Proposal proposal) {
        super(proposal);
    }

    boolean isDecided() {
        return isNop || committedDeps != null;
    }
}
