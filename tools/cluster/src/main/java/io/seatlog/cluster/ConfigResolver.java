package io.seatlog.cluster;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import io.seatlog.config.ClusterConfig;
import io.seatlog.config.EmulationConfig;
import io.seatlog.config.Setting;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Turns {@link LocalClusterOptions} into a cluster configuration. */
final class ConfigResolver {
    private ConfigResolver() {}

    static ClusterConfig createConfig(LocalClusterOptions options, Path peerTlsDirectory) throws IOException {
        WanMatrix wan = WanMatrix.load(requireNonNullElse(options.wan(), LocalClusterOptions.FIVE_REGIONS));
        List<String> names =
                wan.getRegionNames(requireNonNullElse(options.replicaCount(), wan.getDefaultReplicaCount()));
        Integer basePort = options.basePort();
        ClusterConfig config = ClusterConfig.create(
                        basePort == null ? PortLayout.assignFreePorts(names) : PortLayout.assignPorts(names, basePort))
                .withEmulation(new EmulationConfig(
                        wan.getRttMillis(names),
                        requireNonNullElse(options.lossRatio(), 0.0),
                        requireNonNullElse(options.lossBurstLength(), 1.0),
                        0,
                        Optional.of(peerTlsDirectory)));
        for (Map.Entry<Setting, Long> setting : options.settings().entrySet()) {
            config = config.withSetting(setting.getKey(), setting.getValue());
        }
        return config;
    }

    /** Applies the given options to an existing cluster, and rejects those that its replicas' data depend on. */
    static ClusterConfig updateConfig(ClusterConfig stored, LocalClusterOptions options) throws IOException {
        List<String> names = stored.getReplicaNames();
        int replicaCount = requireNonNullElse(options.replicaCount(), names.size());
        checkArgument(
                replicaCount == names.size(),
                "replicas is %s, expected %s, with which the cluster was created",
                replicaCount,
                names.size());
        ClusterConfig config = stored;
        Integer basePort = options.basePort();
        if (basePort != null) {
            config = stored.withReplicas(PortLayout.assignPorts(names, basePort));
        }
        String wan = options.wan();
        if (wan != null || options.lossRatio() != null || options.lossBurstLength() != null) {
            EmulationConfig emulation = stored.emulation()
                    .orElse(EmulationConfig.createWithoutDelay(
                            stored.getFirstNames().size()));
            config = config.withEmulation(new EmulationConfig(
                    wan == null ? emulation.rttMillis() : WanMatrix.load(wan).getRttMillis(stored.getFirstNames()),
                    requireNonNullElse(options.lossRatio(), emulation.lossRatio()),
                    requireNonNullElse(options.lossBurstLength(), emulation.lossBurstLength()),
                    emulation.jitterMillis(),
                    emulation.peerTlsDirectory()));
        }
        for (Map.Entry<Setting, Long> setting : options.settings().entrySet()) {
            config = config.withSetting(setting.getKey(), setting.getValue());
            checkArgument(
                    config.computeFingerprint() == stored.computeFingerprint(),
                    "%s is %s, expected %s, with which the cluster was created",
                    setting.getKey().getKey(),
                    setting.getValue(),
                    stored.getSetting(setting.getKey()));
        }
        return config;
    }
}
