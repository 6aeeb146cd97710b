package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.message.Message.SnapshotPart;
import io.seatlog.core.testing.Request;
import io.seatlog.core.testing.Settings;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** R0 proposes 600 KB/s. R4 has missed more than its peers retain, and cannot catch up. */
abstract class LaggardScenario extends Scenario {
    static final long MAX_STORE_BYTES = 3 << 20;
    static final long RESERVE_BYTES = 16 << 20;
    static final int COMMAND_BYTES = 60_000;
    static final long COMMAND_INTERVAL = 100 * MILLISECOND;

    /** The limit is applied after a proposal has been stored. */
    static final long MAX_PEAK_BYTES = MAX_STORE_BYTES + 3 * COMMAND_BYTES;

    final long[] peakBytes = new long[5];
    int commandCount;

    static Heartbeat clearTruncation(Heartbeat heartbeat) {
        return new Heartbeat(
                heartbeat.clock(),
                heartbeat.announcement(),
                heartbeat.hasQuorum(),
                heartbeat.stuckMask(),
                heartbeat.load(),
                heartbeat.table(),
                heartbeat.backlog(),
                0,
                heartbeat.knownThrough(),
                heartbeat.decidedThrough(),
                heartbeat.requestedLimit(),
                heartbeat.storedLimit(),
                heartbeat.incarnations(),
                heartbeat.diskState(),
                heartbeat.isWarm());
    }

    static boolean isPack(Packet packet) {
        return packet.message() instanceof SnapshotPart part && part.data().length > 0;
    }

    static Settings createSettings() {
        return new Settings()
                .enableEagerCompaction()
                .setSnapshotIntervalMicros(10 * SECOND)
                .setMaxStoreBytes(MAX_STORE_BYTES);
    }

    /** The snapshot has about 40 packs. */
    void startLaggard(Settings settings) {
        startCluster(settings);
        partitionReplicas(R4);
        submitRequest(
                R0, createRequest("-".repeat(50_000), LongStream.range(100, 180).toArray()));
        runFor(3 * SECOND);
        cluster.clearDropRules();
    }

    void startFullLaggardBesideRetainingPeer() {
        startLaggard(createSettings());
        cluster.addDropRule(LaggardScenario::isPack);
        runLoad(8 * SECOND, _ -> false);
        cluster.setRewriteRule(packet -> packet.sender() == R3 && packet.message() instanceof Heartbeat heartbeat
                ? new Packet(R3, packet.receiver(), packet.incarnation(), packet.position(), clearTruncation(heartbeat))
                : packet);
    }

    /** Delivers one pack per second. */
    void runSlowTransfer(long micros) {
        for (long elapsed = 0; elapsed < micros; elapsed += SECOND) {
            runLoad(COMMAND_INTERVAL * 2, LaggardScenario::isPack);
            cluster.heldPackets.stream()
                    .filter(LaggardScenario::isPack)
                    .findFirst()
                    .ifPresent(this::deliverPart);
            runLoad(SECOND - COMMAND_INTERVAL * 2, LaggardScenario::isPack);
        }
    }

    void runSlowTransferUntilServing(int laggard) {
        for (int second = 0; second < 90 && getReplica(laggard).getState() != LogStatus.State.SERVING; second++) {
            runSlowTransfer(SECOND);
        }
        assertThat(getReplica(laggard).getState()).isEqualTo(LogStatus.State.SERVING);
    }

    /** Drops the answers to repeated requests for the same part. */
    void deliverPart(Packet packet) {
        var part = (SnapshotPart) packet.message();
        cluster.heldPackets.removeIf(held -> held.message() instanceof SnapshotPart other
                && other.snapshotId() == part.snapshotId()
                && other.partIndex() == part.partIndex());
        cluster.transmitPacket(packet);
    }

    void runLoad(long micros, Predicate<Packet> isHeld) {
        for (long elapsed = 0; elapsed < micros; elapsed += COMMAND_INTERVAL) {
            submitRequest(R0, new Request("load" + commandCount++, cluster.getTime(), COMMAND_BYTES, OTHER_KEY));
            runFor(COMMAND_INTERVAL, isHeld);
            for (int index = 0; index < cluster.replicas.size(); index++) {
                peakBytes[index] = Math.max(peakBytes[index], getReplica(index).getMetric(Metric.RETAINED_BYTES));
            }
        }
    }

    void assertLogIsConstant(int replica) {
        int recordCount = getReplica(replica).log.size();
        runFor(5 * SECOND);
        assertThat(getReplica(replica).log.size())
                .as(
                        "log records of R%d, ending with %s",
                        replica, getReplica(replica).log.getLast())
                .isEqualTo(recordCount);
    }
}
