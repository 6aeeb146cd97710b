package io.seatlog.transport.datagram;

import java.util.random.RandomGenerator;

/** For WAN emulation: how long independent packet loss delays each message of one datagram stream. */
public final class LossModel {
    private static final int MAX_RETRANSMISSIONS = 20;

    private double repairCredit;

    /** Draws the fate of the message's datagrams, and of the repair symbols sent among and after them. */
    public long drawDelayNanos(int messageBytes, double lossRatio, long roundTripNanos, RandomGenerator random) {
        int missingCount = 0;
        for (int remaining = messageBytes; remaining > 0; remaining -= Datagram.MAX_STREAM_BYTES) {
            missingCount += random.nextDouble() < lossRatio ? 1 : 0;
            repairCredit += RepairSchedule.getRepairRatio(lossRatio);
            if (repairCredit >= 1) {
                repairCredit--;
                missingCount -= missingCount > 0 && random.nextDouble() >= lossRatio ? 1 : 0;
            }
        }
        long delayNanos = 0;
        while (missingCount > 0 && delayNanos < RepairSchedule.COVERED_NANOS) {
            delayNanos += RepairSchedule.TAIL_INTERVAL_NANOS;
            missingCount -= random.nextDouble() >= lossRatio ? 1 : 0;
        }
        for (int attempt = 0; missingCount > 0 && attempt < MAX_RETRANSMISSIONS; attempt++) {
            delayNanos += roundTripNanos + RepairSchedule.COVERED_NANOS;
            missingCount = (int) (missingCount * lossRatio + random.nextDouble());
        }
        return delayNanos;
    }
}
