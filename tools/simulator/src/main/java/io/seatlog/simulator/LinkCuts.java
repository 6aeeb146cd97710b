package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.SECOND;

import io.seatlog.core.message.Message;
import io.seatlog.simulator.Network.Effect;
import io.seatlog.simulator.Network.Impairment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;

/** Schedules cuts between the regions. Its callers name them by their ranks in a random order. */
final class LinkCuts {
    private final Scheduler scheduler;
    private final Network network;
    private final List<Integer> replicasByRank = new ArrayList<>();
    private final long originMicros;

    LinkCuts(Scheduler scheduler, Network network, SeededRandom random, long loadStartMicros) {
        this.scheduler = scheduler;
        this.network = network;
        for (int replica = 0; replica < Regions.COUNT; replica++) {
            replicasByRank.add(random.drawIndex(replica + 1), replica);
        }
        originMicros = loadStartMicros + random.drawUniform(2 * SECOND, 4 * SECOND);
    }

    /** @param isCut takes the ranks of a sender and a receiver */
    void scheduleCuts(int startSecond, int endSecond, BiPredicate<Integer, Integer> isCut) {
        for (int sender = 0; sender < Regions.COUNT; sender++) {
            for (int receiver = 0; receiver < Regions.COUNT; receiver++) {
                if (sender != receiver && isCut.test(sender, receiver)) {
                    var cut = new Impairment(
                            Effect.DROP,
                            1 << replicasByRank.get(sender),
                            1 << replicasByRank.get(receiver),
                            Message.class,
                            1,
                            0);
                    scheduler.schedule(
                            originMicros + startSecond * SECOND - scheduler.getTime(),
                            () -> network.addImpairment(cut, (endSecond - startSecond) * SECOND));
                }
            }
        }
    }
}
