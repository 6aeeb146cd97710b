package io.seatlog.core.protocol.rejoin;

import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.message.Message.MembershipState;
import io.seatlog.core.message.Message.ProbeReply;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.DiskState;
import io.seatlog.core.model.StoredTime;
import io.seatlog.core.model.TimestampVector;
import java.util.Arrays;

/** The incarnation, timestamp limit and log position that this replica stores for each replica. */
public final class PeerRecords {
    /** About a minute of requests. Each is a log record, and a replica that decides nothing cannot truncate its log. */
    private static final int MAX_UNCONFIRMED_LIMIT_COUNT = 150;

    private final CoreConfig config;
    private final long[] incarnations;
    private final long[] limits;
    private final long[] positions;
    private final long[] probedPositions;

    /** Per peer, the own limit that its current incarnation has stored. */
    private final long[] acknowledgedLimits;

    private long inheritedLimit;
    private long confirmedLimit;
    private int unconfirmedLimitCount;
    private int unusedLimitCount;

    PeerRecords(CoreConfig config) {
        this.config = config;
        incarnations = new long[config.getReplicaCount()];
        limits = new long[config.getReplicaCount()];
        positions = new long[config.getReplicaCount()];
        probedPositions = new long[config.getReplicaCount()];
        acknowledgedLimits = new long[config.getReplicaCount()];
    }

    void restore(MembershipState state) {
        Arrays.setAll(incarnations, state.incarnations()::get);
        Arrays.setAll(limits, state.limits()::get);
        Arrays.setAll(positions, state.positions()::get);
        Arrays.setAll(probedPositions, state.probedPositions()::get);
        inheritedLimit = state.inheritedLimit();
    }

    MembershipState createState(DiskState diskState, long rejoinThrough, StoredTime storedTime) {
        return new MembershipState(
                config.identity(),
                diskState,
                rejoinThrough,
                getIncarnations(),
                getLimits(),
                copy(positions),
                copy(probedPositions),
                inheritedLimit,
                storedTime);
    }

    public TimestampVector getIncarnations() {
        return copy(incarnations);
    }

    /** Returns 0 for a learner, which has no votes to forget. */
    public long getIncarnation(int replica) {
        return replica < incarnations.length ? incarnations[replica] : 0;
    }

    public long getPosition(int replica) {
        return positions[replica];
    }

    /** Whether a peer that is still being probed has seen an own position that this log never had. */
    boolean exposesRollback(int peer, ProbeReply reply) {
        long incarnation = reply.incarnations().get(config.self());
        if (incarnation > incarnations[config.self()]) {
            // An incarnation that has only probed has shown no position, and has cast no vote.
            return reply.position() > 0;
        }
        return probedPositions[peer] != 0
                && incarnation == incarnations[config.self()]
                && reply.position() > probedPositions[peer];
    }

    /** Keeps the position of an earlier start for a peer that never answered: the records since would hide a rollback. */
    void startProbes(long position) {
        Arrays.setAll(probedPositions, peer -> probedPositions[peer] == 0 ? position : probedPositions[peer]);
    }

    void finishProbe(int peer) {
        probedPositions[peer] = 0;
    }

    /** Returns 0 for a learner. */
    public long getLimit(int replica) {
        return replica < limits.length ? limits[replica] : 0;
    }

    TimestampVector getLimits() {
        return copy(limits);
    }

    long getHighestLimit() {
        return Arrays.stream(limits).max().orElseThrow();
    }

    /** Returns the bound of the timestamps that earlier releases may have used. It is no evidence of the time. */
    public long getInheritedLimit() {
        return inheritedLimit;
    }

    void setInheritedLimit(long limit) {
        inheritedLimit = limit;
    }

    /** Returns the own limit that f peers have stored. */
    long getConfirmedLimit() {
        return confirmedLimit;
    }

    /** Returns whether the stored incarnation changed. */
    boolean raiseIncarnation(int replica, long incarnation) {
        if (incarnation <= getIncarnation(replica)) {
            return false;
        }
        incarnations[replica] = incarnation;
        positions[replica] = 0;
        acknowledgedLimits[replica] = 0;
        return true;
    }

    /** Returns whether a stored incarnation changed. The own one changes only by rejoining. */
    boolean mergeIncarnations(TimestampVector others) {
        boolean isChanged = false;
        for (int replica = 0; replica < incarnations.length; replica++) {
            isChanged |= replica != config.self() && raiseIncarnation(replica, others.get(replica));
        }
        return isChanged;
    }

    /** Returns whether the envelope comes from the sender's current incarnation. */
    boolean recordPosition(int sender, Envelope envelope) {
        if (envelope.incarnation() != incarnations[sender]) {
            return false;
        }
        positions[sender] = Math.max(positions[sender], envelope.position());
        return true;
    }

    /** Takes a heartbeat of the sender's current incarnation. Returns whether something must be logged. */
    boolean recordHeartbeat(int sender, Heartbeat heartbeat) {
        boolean isChanged = mergeIncarnations(heartbeat.incarnations()) || heartbeat.requestedLimit() > limits[sender];
        limits[sender] = Math.max(limits[sender], heartbeat.requestedLimit());
        if (heartbeat.storedLimit() > acknowledgedLimits[sender]) {
            acknowledgedLimits[sender] = heartbeat.storedLimit();
            updateConfirmedLimit();
        }
        return isChanged;
    }

    boolean canRequestLimit() {
        return Math.max(unconfirmedLimitCount, unusedLimitCount) < MAX_UNCONFIRMED_LIMIT_COUNT;
    }

    void markLimitsUsed() {
        unusedLimitCount = 0;
    }

    void requestLimit(long limit) {
        unconfirmedLimitCount++;
        unusedLimitCount++;
        limits[config.self()] = limit;
        updateConfirmedLimit();
    }

    /** Sets the first limit of all replicas, which follows from the epoch. It needs no confirmation, since every replica has it. */
    void assumeLimit(long limit) {
        Arrays.fill(limits, limit);
        confirmedLimit = limit;
    }

    void raiseLimits(TimestampVector others) {
        Arrays.setAll(limits, replica -> Math.max(limits[replica], others.get(replica)));
    }

    private void updateConfirmedLimit() {
        long ownLimit = limits[config.self()];
        acknowledgedLimits[config.self()] = Long.MAX_VALUE;
        long[] sorted = Arrays.stream(acknowledgedLimits).sorted().toArray();
        long storedByEnough = sorted[sorted.length - 1 - config.thresholds().maxFailures()];
        if (Math.min(ownLimit, storedByEnough) > confirmedLimit) {
            confirmedLimit = Math.min(ownLimit, storedByEnough);
            unconfirmedLimitCount = 0;
        }
    }

    private static TimestampVector copy(long[] values) {
        return TimestampVector.create(values.length, index -> values[index]);
    }
}
