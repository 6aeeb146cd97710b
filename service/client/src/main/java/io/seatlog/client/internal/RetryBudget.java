package io.seatlog.client.internal;

import java.util.concurrent.TimeUnit;

/**
 * Keeps retries from multiplying an overload. Only a repeated OVERLOADED answer to one command is charged, so one
 * overloaded replica can shed all its load, a failover's included, while an overloaded cluster gets about 10% extra.
 */
final class RetryBudget {
    private static final int SUBMISSIONS_PER_REFUSED_RETRY = 10;
    private static final long MAX_BALANCE = 1_000L * SUBMISSIONS_PER_REFUSED_RETRY;
    private static final long RESET_AFTER_NANOS = TimeUnit.SECONDS.toNanos(2);

    private long balance = MAX_BALANCE;
    private long lastRefusalNanos;

    void recordSubmissions(int commandCount) {
        balance = Math.min(MAX_BALANCE, balance + commandCount);
    }

    /**
     * Records an OVERLOADED answer and returns true if its command may be retried.
     *
     * @param isRepeated whether the command's previous refusal was OVERLOADED too
     */
    boolean recordOverload(boolean isRepeated, long nowNanos) {
        if (nowNanos - lastRefusalNanos > RESET_AFTER_NANOS) {
            balance = MAX_BALANCE;
        }
        lastRefusalNanos = nowNanos;
        if (isRepeated) {
            balance -= SUBMISSIONS_PER_REFUSED_RETRY;
        }
        return balance > 0;
    }
}
