package io.seatlog.config;

import org.jspecify.annotations.Nullable;

/**
 * The failure thresholds of EPaxos*.
 *
 * @param f the crashes that the cluster survives
 * @param e the crashes under which the fast path remains available
 */
public record FaultThresholds(int f, int e) {
    /** Fills in the largest legal {@code f}, then the largest legal {@code e}, where null. */
    public static FaultThresholds resolve(int replicaCount, @Nullable Integer f, @Nullable Integer e) {
        int resolvedF = f != null ? f : getMaxF(replicaCount);
        return new FaultThresholds(resolvedF, e != null ? e : getMaxE(replicaCount, resolvedF));
    }

    void checkLegal(int replicaCount) {
        int maxF = getMaxF(replicaCount);
        if (f < 0 || f > maxF) {
            throw Checks.createError("f", f, "0 to " + maxF + ", so that n >= 2f+1 with n = " + replicaCount);
        }
        int maxE = getMaxE(replicaCount, f);
        if (e < 0 || e > maxE) {
            throw Checks.createError(
                    "e",
                    e,
                    "0 to " + maxE + ", so that e <= f and n >= 2e+f-1 with n = " + replicaCount + ", f = " + f);
        }
    }

    private static int getMaxF(int replicaCount) {
        return (replicaCount - 1) / 2;
    }

    private static int getMaxE(int replicaCount, int f) {
        return Math.min(f, (replicaCount - f + 1) / 2);
    }
}
