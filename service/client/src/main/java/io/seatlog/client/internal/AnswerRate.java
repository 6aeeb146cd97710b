package io.seatlog.client.internal;

import java.util.concurrent.TimeUnit;

/** The answers of about the last second. It reads no clock. */
final class AnswerRate {
    private static final double DECAY_NANOS = (double) TimeUnit.SECONDS.toNanos(1);

    private double recentAnswerCount;
    private long lastAnswerNanos;

    AnswerRate(long nowNanos) {
        lastAnswerNanos = nowNanos;
    }

    void recordAnswers(int answerCount, long nowNanos) {
        recentAnswerCount = computeAnswersPerSecond(nowNanos) + answerCount;
        lastAnswerNanos = nowNanos;
    }

    double computeAnswersPerSecond(long nowNanos) {
        return recentAnswerCount * StrictMath.exp((lastAnswerNanos - nowNanos) / DECAY_NANOS);
    }
}
