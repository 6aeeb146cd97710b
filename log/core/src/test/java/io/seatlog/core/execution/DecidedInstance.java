package io.seatlog.core.execution;

import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.testing.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** @param deps the committed dependencies, or null for Nop */
record DecidedInstance(Proposal proposal, @Nullable TimestampVector deps, List<Request> requests) {
    static DecidedInstance create(InstanceId id, long[] initialDeps, long @Nullable [] deps, List<Request> requests) {
        var proposal = new Proposal(id, 0, createVector(initialDeps), Request.createBatch(requests));
        return new DecidedInstance(proposal, deps == null ? null : createVector(deps), requests);
    }

    InstanceId getId() {
        return proposal.id();
    }

    ExecutorInput getDecision() {
        return deps == null ? new ExecutorInput.Discarded(getId()) : new ExecutorInput.Committed(getId(), deps);
    }

    static TimestampVector createVector(long[] timestamps) {
        return TimestampVector.create(timestamps.length, index -> timestamps[index]);
    }
}
