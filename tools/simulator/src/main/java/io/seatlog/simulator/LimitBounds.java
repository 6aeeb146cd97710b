package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.SECOND;

/** The highest limit that each replica may request. A limit outlasts the bound under which it was valid. */
final class LimitBounds {
    private static final long LIMIT_LEAD = 3 * SECOND;

    /** A limit must outlast its renewal, which takes this many syncs. */
    private static final int RENEWAL_SYNC_COUNT = 4;

    private final Context context;
    private final long[] extendedLimitByReplica;
    private long baseLimitMicros;
    private long highestExtendedMicros;

    /** The longest extra delay of a recent sync, and until when it can extend a limit. */
    private long slowSyncMicros;

    private long slowSyncUntil;

    /** The replicas that have had a slow sync since {@link #slowSyncMicros} was last 0. */
    private int slowMask;

    /** The replicas that have had a slow sync in that time, or have heard no quorum without one. */
    private int extendedMask;

    LimitBounds(Context context) {
        this.context = context;
        extendedLimitByReplica = new long[context.scenario().getReplicaCount()];
    }

    void onSyncDelay(int replica, long delayMicros) {
        if (delayMicros >= slowSyncMicros || context.getTime() > slowSyncUntil) {
            slowSyncMicros = delayMicros;
            slowSyncUntil = context.getTime() + RENEWAL_SYNC_COUNT * delayMicros + SECOND;
        }
        slowMask = slowSyncMicros == 0 ? 0 : slowMask | (delayMicros > 0 ? 1 << replica : 0);
        extendedMask = slowSyncMicros == 0 ? 0 : extendedMask | slowMask;
    }

    void onPeersHeard(int replica, int heardMask) {
        if (!context.scenario().thresholds().isQuorum((heardMask | 1 << replica) & ~slowMask)) {
            extendedMask |= 1 << replica;
        }
    }

    /** A rejoin takes the highest limit of any replica. */
    void onRejoining(int replica) {
        extendedLimitByReplica[replica] = highestExtendedMicros;
    }

    /** @param maxClusterMicros the latest cluster time from which a limit may be derived now */
    void raiseBounds(long maxClusterMicros) {
        baseLimitMicros = Math.max(baseLimitMicros, maxClusterMicros + LIMIT_LEAD);
        highestExtendedMicros =
                Math.max(highestExtendedMicros, maxClusterMicros + LIMIT_LEAD + RENEWAL_SYNC_COUNT * slowSyncMicros);
        for (int replica = 0; replica < extendedLimitByReplica.length; replica++) {
            if ((extendedMask >> replica & 1) != 0) {
                extendedLimitByReplica[replica] = highestExtendedMicros;
            }
        }
    }

    long getMaxLimitMicros(int replica) {
        return Math.max(baseLimitMicros, extendedLimitByReplica[replica]);
    }
}
