package io.seatlog.core.protocol.rejoin;

import io.seatlog.core.message.Message.LimitReport;
import io.seatlog.core.message.Message.ProbeReply;
import io.seatlog.core.model.TimestampVector;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/** The latest reply of each peer to the probes with one nonce. */
final class ProbeRound {
    final long nonce;
    long sentAt;
    /** The learners that have replied. */
    int learnerMask;

    private final Map<Integer, ProbeReply> replies = new HashMap<>();
    private TimestampVector limits;
    private long inheritedLimit;
    private long usedThrough;
    private long ownDecidedThrough;

    ProbeRound(long nonce, int replicaCount) {
        this.nonce = nonce;
        limits = TimestampVector.createZero(replicaCount);
    }

    void addReply(int sender, ProbeReply reply) {
        replies.put(sender, reply);
        LimitReport report = reply.limits();
        limits = limits.union(report.limits());
        inheritedLimit = Math.max(inheritedLimit, report.inheritedLimit());
        usedThrough = Math.max(usedThrough, report.usedThrough());
        ownDecidedThrough = Math.max(ownDecidedThrough, report.receiverDecidedThrough());
    }

    TimestampVector getLimits() {
        return limits;
    }

    long getHighestLimit() {
        return limits.getMaximum();
    }

    long getInheritedLimit() {
        return inheritedLimit;
    }

    long getUsedThrough() {
        return usedThrough;
    }

    /** Returns this replica's highest timestamp that is decided at a peer. */
    long getOwnDecidedThrough() {
        return ownDecidedThrough;
    }

    int getReplierMask(Predicate<ProbeReply> condition) {
        return replies.entrySet().stream()
                .filter(entry -> condition.test(entry.getValue()))
                .mapToInt(entry -> 1 << entry.getKey())
                .sum();
    }
}
