package io.seatlog.cli;

import io.seatlog.cluster.LocalClusterOptions;
import io.seatlog.config.Setting;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a local cluster that {@code cluster} and {@code bench} share. */
final class ClusterOptions {
    @Option(names = "--replicas", paramLabel = "N", description = "Default: 5, or every region of the WAN file.")
    private @Nullable Integer replicaCount;

    @Option(
            names = "--wan",
            paramLabel = "five-regions|none|FILE",
            description = "The emulated round-trip times. FILE is CSV: from,to,rtt_ms. Default: five-regions.")
    private @Nullable String wan;

    @Option(names = "--loss", paramLabel = "RATIO", description = "The share of peer packets that is lost. Default: 0.")
    private @Nullable Double lossRatio;

    @Option(
            names = "--loss-burst-length",
            paramLabel = "N",
            description = "The mean number of consecutive packets that a link loses. Default: 1.")
    private @Nullable Double lossBurstLength;

    @Option(
            names = "--peer-carrier",
            paramLabel = "auto|tcp|udp",
            description = "What carries peer traffic. Default: auto, which is udp.")
    private @Nullable String peerCarrier;

    @Option(
            names = {"--max-batch-commands", "--batch-limit"},
            paramLabel = "N",
            description = "The most commands in one proposal.")
    private @Nullable Long maxBatchCommands;

    @Option(names = "--lookahead", paramLabel = "auto|on|off", description = "off is plain EPaxos*. Default: auto.")
    private @Nullable String lookahead;

    /** Returns {@code defaults}, with the replica count, WAN and loss of the command line, and the settings it names. */
    LocalClusterOptions applyOptions(LocalClusterOptions defaults) {
        LocalClusterOptions options = defaults.withReplicaCount(replicaCount)
                .withWan(wan)
                .withLossRatio(lossRatio)
                .withLossBurstLength(lossBurstLength);
        if (peerCarrier != null) {
            options = options.withSetting(Setting.PEER_CARRIER, Setting.PEER_CARRIER.parseChoice(peerCarrier));
        }
        if (lookahead != null) {
            options = options.withSetting(Setting.LOOKAHEAD, Setting.LOOKAHEAD.parseChoice(lookahead));
        }
        return maxBatchCommands == null ? options : options.withSetting(Setting.MAX_BATCH_COMMANDS, maxBatchCommands);
    }
}
