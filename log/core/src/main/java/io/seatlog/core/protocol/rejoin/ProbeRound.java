package io.seatlog.core.protocol.rejoin;

import io.seatlog.core.message.Message.ProbeReply;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/** The latest reply of each peer to the probes with one nonce. */
final class ProbeRound {
    final long nonce;
    long sentAt;

    private final Map<Integer, ProbeReply> replies = new HashMap<>();
    private long highestLimit;

    ProbeRound(long nonce) {
        this.nonce = nonce;
    }

    void addReply(int sender, ProbeReply reply) {
        replies.put(sender, reply);
        highestLimit = Math.max(highestLimit, reply.highestLimit());
    }

    long getHighestLimit() {
        return highestLimit;
    }

    int getReplierMask(Predicate<ProbeReply> condition) {
        return replies.entrySet().stream()
                .filter(entry -> condition.test(entry.getValue()))
                .mapToInt(entry -> 1 << entry.getKey())
                .sum();
    }
}
