package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Metric;
import io.seatlog.core.message.Message.SnapshotPart;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The link to R4 is a queue that delivers five packs per second, so each request waits longer than its timeout. */
class SnapshotRetransmissionTest extends LaggardScenario {
    private static final int FAULTY_STEP = 6;

    private final List<Integer> deliveredIndexes = new ArrayList<>();

    @BeforeEach
    void startTransfer() {
        startLaggard(createSettings());
        runUntil(() -> !listQueuedPacks().isEmpty(), LaggardScenario::isPack);
        for (int step = 0; step < FAULTY_STEP; step++) {
            deliverPack(0);
        }
    }

    @Test
    void reorderedPackIsTheOnlyOneThatIsSentTwice() {
        deliverPack(1);

        finishTransfer();

        assertThat(countDuplicates()).isOne();
    }

    @Test
    void packThatIsLostTwiceIsRequestedAgain() {
        int lostIndex = getPartIndex(listQueuedPacks().getFirst());
        for (int lossCount = 0; lossCount < 2; ) {
            Packet head = listQueuedPacks().getFirst();
            if (getPartIndex(head) == lostIndex) {
                cluster.heldPackets.remove(head);
                lossCount++;
            } else {
                deliverPack(0);
            }
        }

        finishTransfer();

        assertThat(deliveredIndexes).containsOnlyOnce(lostIndex);
        assertThat(countDuplicates()).isZero();
    }

    private void finishTransfer() {
        for (int step = 0; getReplica(R4).getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL) == 0; step++) {
            assertThat(step).isLessThan(1000);
            deliverPack(0);
        }
    }

    private void deliverPack(int queuePosition) {
        runFor(200 * MILLISECOND, LaggardScenario::isPack);
        listQueuedPacks().stream().skip(queuePosition).findFirst().ifPresent(packet -> {
            cluster.heldPackets.remove(packet);
            deliveredIndexes.add(getPartIndex(packet));
            cluster.transmitPacket(packet);
        });
    }

    /** Also counts the packs that are still in the queue. */
    private int countDuplicates() {
        List<Integer> indexes = new ArrayList<>(deliveredIndexes);
        listQueuedPacks().forEach(packet -> indexes.add(getPartIndex(packet)));
        Set<Integer> distinctIndexes = new HashSet<>(indexes);
        assertThat(distinctIndexes).hasSizeGreaterThan(30);
        return indexes.size() - distinctIndexes.size();
    }

    private List<Packet> listQueuedPacks() {
        return cluster.heldPackets.stream().filter(LaggardScenario::isPack).toList();
    }

    private static int getPartIndex(Packet packet) {
        return ((SnapshotPart) packet.message()).partIndex();
    }
}
