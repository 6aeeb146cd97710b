package io.seatlog.bench;

import io.seatlog.bench.workload.Hashes;
import io.seatlog.bench.workload.RequestIds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * The part of a run that one of several generators sends. All must have the same load, warm-up, seed and start time.
 *
 * @param fallbacks the replicas to which the client fails over first
 * @param startUnixMillis when the warm-up starts
 */
public record RegionShare(String region, List<String> fallbacks, long startUnixMillis) {
    private static final Duration MAX_START_DELAY = Duration.ofDays(1);

    /** Returns all replicas in the client's order of preference. */
    List<String> orderReplicas(List<String> replicaNames) {
        requireReplica("--region", region, replicaNames);
        fallbacks.forEach(name -> requireReplica("--fallbacks", name, replicaNames));
        List<String> rotated = new ArrayList<>(replicaNames);
        Collections.rotate(rotated, -replicaNames.indexOf(region));
        return Stream.of(List.of(region), fallbacks, rotated)
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    /** With the same nonce, each checker recognizes the commands of the other generators. */
    RequestIds createRequestIds(long seed) {
        return new RequestIds(Hashes.mixBits(Hashes.mixBits(seed) + startUnixMillis));
    }

    /** A late generator cannot join, because its checker needs the state from before the first command. */
    Duration computeStartDelay() {
        long nowMillis = System.currentTimeMillis();
        if (startUnixMillis < nowMillis || startUnixMillis > nowMillis + MAX_START_DELAY.toMillis()) {
            throw new IllegalArgumentException(
                    "--start-at is %d; expected a Unix time in ms within 24 h after %d, when this generator was ready"
                            .formatted(startUnixMillis, nowMillis));
        }
        return Duration.ofMillis(startUnixMillis - nowMillis);
    }

    private static void requireReplica(String option, String name, List<String> replicaNames) {
        if (!replicaNames.contains(name)) {
            throw new IllegalArgumentException(option + " has '" + name + "'; expected one of " + replicaNames);
        }
    }
}
