package io.seatlog.config;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * The emulated network of a cluster on one machine.
 *
 * @param rttMillis a symmetric matrix of round-trip times between the first replicas. Later member IDs reuse their regions in turn.
 * @param lossRatio the share of peer packets that is lost
 * @param lossBurstLength the mean number of consecutive packets that a link loses; at 1, losses are independent
 * @param jitterMillis the largest random addition to a one-way delay
 * @param peerTlsDirectory if present, peers use TLS even without {@code [security]}, with certificates generated there
 */
public record EmulationConfig(
        int[][] rttMillis,
        double lossRatio,
        double lossBurstLength,
        int jitterMillis,
        Optional<Path> peerTlsDirectory) {
    private static final int MAX_DELAY_MILLIS = 10_000;
    private static final int MAX_LOSS_BURST_LENGTH = 10_000;

    public EmulationConfig {
        if (!(lossRatio >= 0 && lossRatio <= 1)) {
            throw Checks.createError("emulation.loss_ratio", lossRatio, "a number from 0 to 1");
        }
        if (!(lossBurstLength >= 1 && lossBurstLength <= MAX_LOSS_BURST_LENGTH)) {
            throw Checks.createError(
                    "emulation.loss_burst_length", lossBurstLength, "a number from 1 to " + MAX_LOSS_BURST_LENGTH);
        }
        Checks.checkRange("emulation.jitter_ms", jitterMillis, 0, MAX_DELAY_MILLIS);
    }

    /** Returns a network that permits fault injection but has no delay or loss. */
    public static EmulationConfig createWithoutDelay(int replicaCount) {
        return new EmulationConfig(new int[replicaCount][replicaCount], 0, 1, 0, Optional.empty());
    }

    static String getRttKey(String firstName, String secondName) {
        return "emulation.rtt_ms." + firstName + "." + secondName;
    }

    void checkReplicas(List<ReplicaConfig> replicas, List<String> firstNames) {
        int count = firstNames.size();
        if (rttMillis.length != count || Arrays.stream(rttMillis).anyMatch(row -> row.length != count)) {
            throw Checks.createError(
                    "emulation.rtt_ms", Arrays.deepToString(rttMillis), "a matrix of " + count + " by " + count);
        }
        for (ReplicaConfig replica : replicas) {
            if (!replica.isLoopback()) {
                throw Checks.createError(
                        "replicas." + replica.name() + ".host",
                        replica.host(),
                        "a loopback address, because [emulation] lets any client inject faults");
            }
        }
        for (int row = 0; row < count; row++) {
            for (int column = 0; column < count; column++) {
                String key = getRttKey(firstNames.get(row), firstNames.get(column));
                int value = rttMillis[row][column];
                Checks.checkRange(key, value, 0, row == column ? 0 : MAX_DELAY_MILLIS);
                if (column < row && value != rttMillis[column][row]) {
                    throw Checks.createError(key, value, rttMillis[column][row] + ", as in the other direction");
                }
            }
        }
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof EmulationConfig config
                && Arrays.deepEquals(rttMillis, config.rttMillis)
                && Double.compare(lossRatio, config.lossRatio) == 0
                && Double.compare(lossBurstLength, config.lossBurstLength) == 0
                && jitterMillis == config.jitterMillis
                && peerTlsDirectory.equals(config.peerTlsDirectory);
    }

    @Override
    public int hashCode() {
        return Objects.hash(Arrays.deepHashCode(rttMillis), lossRatio, lossBurstLength, jitterMillis, peerTlsDirectory);
    }
}
