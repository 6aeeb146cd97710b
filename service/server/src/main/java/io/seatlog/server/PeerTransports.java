package io.seatlog.server;

import com.google.common.collect.Maps;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.EmulationConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.Setting;
import io.seatlog.server.connection.SecurityFiles;
import io.seatlog.transport.Carrier;
import io.seatlog.transport.NetworkEmulation;
import io.seatlog.transport.Transport;
import io.seatlog.transport.TransportOptions;
import io.seatlog.transport.Transports;
import java.io.IOException;
import java.util.Locale;
import java.util.Optional;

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
        var options = new TransportOptions(
                config.clusterId(),
                config.computeFingerprint(),
                config.getMemberId(name),
                Maps.transformValues(config.getReplicasById(), ReplicaConfig::getPeerAddress),
                SecurityFiles.preparePeerCredentials(config, name));
        Carrier carrier = Carrier.valueOf(Setting.PEER_CARRIER
                .getChoice(config.getSetting(Setting.PEER_CARRIER))
                .toUpperCase(Locale.ROOT));
        return network.isPresent()
                ? Transports.createEmulated(options, carrier, network.get())
                : Transports.create(options, carrier);
    }
}
