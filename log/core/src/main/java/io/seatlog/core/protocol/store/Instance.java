package io.seatlog.core.protocol.store;

import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.Timeline;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.protocol.commit.ConflictFinder;
import org.jspecify.annotations.Nullable;

/** What this replica holds for one proposal. Only {@link InstanceStore} changes the durable fields. */
public final class Instance extends Timeline.Entry {
    public @Nullable TimestampVector vote;

    /** The ballot of {@link #acceptedDeps}. The promised ballot is in {@link CoordinatorLog}. */
    public long acceptedBallot;

    public @Nullable TimestampVector acceptedDeps;

    public @Nullable TimestampVector committedDeps;

    public boolean isNop;

    /** Set by {@link ConflictFinder} on first use. */
    public long @Nullable [] cachedKeys;

    Instance(Proposal proposal) {
        super(proposal);
    }

    public boolean isDecided() {
        return isNop || committedDeps != null;
    }
}
