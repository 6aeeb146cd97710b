package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.SECOND;

import io.seatlog.core.message.Message;
import io.seatlog.simulator.Network.Effect;
import io.seatlog.simulator.Network.Impairment;

/** Cuts off two regions, with their clients, for 10 s. */
record Isolation(int regionMask, long startMicros, long endMicros) {
    static final Isolation NONE = new Isolation(0, 0, 0);

    static Isolation drawIsolation(SeededRandom random, long loadStartMicros) {
        int first = random.drawIndex(Regions.COUNT);
        int second = (first + 1 + random.drawIndex(Regions.COUNT - 1)) % Regions.COUNT;
        long start = loadStartMicros + random.drawUniform(2 * SECOND, 4 * SECOND);
        return new Isolation(1 << first | 1 << second, start, start + 10 * SECOND);
    }

    boolean containsRegion(int region) {
        return (regionMask >> region & 1) != 0;
    }

    void scheduleCuts(Scheduler scheduler, Network network) {
        for (int senderMask : new int[] {regionMask, ~regionMask}) {
            var cut = new Impairment(Effect.DROP, senderMask, ~senderMask, Message.class, 1, 0);
            scheduler.schedule(
                    startMicros - scheduler.getTime(), () -> network.addImpairment(cut, endMicros - startMicros));
        }
    }

    /** Returns the wait of client traffic that is sent at {@code timeMicros}. TCP delivers it after the heal. */
    long computeWaitMicros(int firstRegion, int secondRegion, long timeMicros) {
        boolean isCut = containsRegion(firstRegion) != containsRegion(secondRegion) && timeMicros >= startMicros;
        return isCut ? Math.max(0, endMicros - timeMicros) : 0;
    }
}
