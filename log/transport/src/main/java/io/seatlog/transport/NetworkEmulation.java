package io.seatlog.transport;

import java.util.Set;

/** The emulated network conditions for what one replica receives. Thread-safe. */
public final class NetworkEmulation {
    private final int[][] roundTripMillis;
    private volatile double lossRatio;
    private volatile double lossBurstLength = 1;
    private volatile int jitterMillis;
    private volatile long bytesPerSecond;
    private volatile Set<Integer> blockedSenders = Set.of();

    /** {@code roundTripMillis[a][b]} is twice the delay from replica a to replica b. Higher member IDs reuse the rows in turn. */
    public NetworkEmulation(int[][] roundTripMillis) {
        int replicaCount = roundTripMillis.length;
        this.roundTripMillis = new int[replicaCount][];
        for (int row = 0; row < replicaCount; row++) {
            int[] values = roundTripMillis[row].clone();
            if (values.length != replicaCount) {
                throw new IllegalArgumentException(
                        "roundTripMillis[" + row + "] has " + values.length + " values, expected " + replicaCount);
            }
            for (int column = 0; column < replicaCount; column++) {
                requireNonNegative("roundTripMillis[" + row + "][" + column + "]", values[column]);
            }
            this.roundTripMillis[row] = values;
        }
    }

    /** Sets the share of packets, not of messages, that every link loses. */
    public void setLossRatio(double lossRatio) {
        if (!(lossRatio >= 0 && lossRatio <= 1)) {
            throw new IllegalArgumentException("lossRatio is " + lossRatio + ", expected 0 to 1");
        }
        this.lossRatio = lossRatio;
    }

    /** Sets the mean number of consecutive packets that a link loses. At 1, losses are independent. */
    public void setLossBurstLength(double lossBurstLength) {
        if (!(lossBurstLength >= 1)) {
            throw new IllegalArgumentException("lossBurstLength is " + lossBurstLength + ", expected 1 or more");
        }
        this.lossBurstLength = lossBurstLength;
    }

    /** Adds a uniformly random delay of up to {@code jitterMillis} to each packet, which reorders datagrams. */
    public void setJitterMillis(int jitterMillis) {
        requireNonNegative("jitterMillis", jitterMillis);
        this.jitterMillis = jitterMillis;
    }

    /** Limits what this replica receives from all peers together. 0 removes the limit. */
    public void setBytesPerSecond(long bytesPerSecond) {
        requireNonNegative("bytesPerSecond", bytesPerSecond);
        this.bytesPerSecond = bytesPerSecond;
    }

    /** Drops every packet that the replicas in {@code blockedSenders} send to this one, also acknowledgments. */
    public void setBlockedSenders(Set<Integer> blockedSenders) {
        for (int sender : blockedSenders) {
            if (sender < 0) {
                throw new IllegalArgumentException("blockedSenders contains " + sender + ", expected a member ID");
            }
        }
        this.blockedSenders = Set.copyOf(blockedSenders);
    }

    int getReplicaCount() {
        return roundTripMillis.length;
    }

    long getDelayNanos(int sender, int receiver) {
        return roundTripMillis[sender % getReplicaCount()][receiver % getReplicaCount()] * 500_000L;
    }

    double getLossBurstLength() {
        return lossBurstLength;
    }

    double getLossRatio() {
        return lossRatio;
    }

    long getBytesPerSecond() {
        return bytesPerSecond;
    }

    long getJitterNanos() {
        return jitterMillis * 1_000_000L;
    }

    boolean isBlocked(int sender) {
        return blockedSenders.contains(sender);
    }

    private static void requireNonNegative(String name, long value) {
        if (value < 0) {
            throw new IllegalArgumentException(name + " is " + value + ", expected 0 or more");
        }
    }
}
