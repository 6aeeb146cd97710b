package io.seatlog.server;

import com.google.common.collect.Maps;
import io.seatlog.command.Epoch;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.EmulationConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.Setting;
import io.seatlog.replica.FirstClusterVersion;
import io.seatlog.server.connection.SecurityFiles;
import io.seatlog.transport.Carrier;
import io.seatlog.transport.NetworkEmulation;
import io.seatlog.transport.Transport;
import io.seatlog.transport.TransportOptions;
import io.seatlog.transport.Transports;
import java.io.IOException;
import java.util.Locale;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Creates the peer transport that a cluster's configuration describes. */
public final class PeerTransports {
    private PeerTransports() {}

    public static NetworkEmulation createNetworkEmulation(EmulationConfig emulation) {
        var network = new NetworkEmulation(emulation.rttMillis());
        network.setLossRatio(emulation.lossRatio());
        network.setLossBurstLength(emulation.lossBurstLength());
        network.setJitterMillis(emulation.jitterMillis());
        return network;
    }

    public static Transport createTransport(ClusterConfig config, String name, Optional<NetworkEmulation> network)
            throws IOException {
        return createTransport(config, name, network, Epoch.FIRST_CLUSTER_VERSION, _ -> {});
    }

    /** @param earlierVersionListener receives the first cluster version of a peer that differs only by a lower one */
    static Transport createTransport(
            ClusterConfig config,
            String name,
            Optional<NetworkEmulation> network,
            int firstClusterVersion,
            IntConsumer earlierVersionListener)
            throws IOException {
        long fingerprint = config.computeFingerprint();
        var options = new TransportOptions(
                config.clusterId(),
                FirstClusterVersion.addToFingerprint(fingerprint, firstClusterVersion),
                config.getMemberId(name),
                Maps.transformValues(config.getReplicasById(), ReplicaConfig::getPeerAddress),
                SecurityFiles.preparePeerCredentials(config, name),
                peerFingerprint -> IntStream.range(Epoch.FIRST_CLUSTER_VERSION, firstClusterVersion)
                        .filter(version ->
                                FirstClusterVersion.addToFingerprint(fingerprint, version) == peerFingerprint)
                        .forEach(earlierVersionListener));
        Carrier carrier = Carrier.valueOf(Setting.PEER_CARRIER
                .getChoice(config.getSetting(Setting.PEER_CARRIER))
                .toUpperCase(Locale.ROOT));
        return network.isPresent()
                ? Transports.createEmulated(options, carrier, network.get())
                : Transports.create(options, carrier);
    }
}
