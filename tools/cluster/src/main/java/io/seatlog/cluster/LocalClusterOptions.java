package io.seatlog.cluster;

import io.seatlog.config.Setting;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How to create or reopen a local cluster. A null or absent value means the default for a new cluster, and the stored
 * value for an existing one.
 *
 * @param replicaCount by default 5, or every region of a WAN file
 * @param basePort replica i serves HTTP on basePort + i, gRPC on basePort + 100 + i and peers on basePort + 200 + i; by
 *     default chosen so that all are free
 * @param wan {@link #FIVE_REGIONS} (the default), {@link #NO_WAN} or the path of a CSV file of round-trip times
 * @param lossRatio the share of peer packets that is lost; by default 0
 * @param lossBurstLength the mean number of consecutive packets that a link loses; by default 1
 * @param jvmOptions for each replica, after the standard options and {@code SEATLOG_JAVA_OPTS}
 */
public record LocalClusterOptions(
        @Nullable Integer replicaCount,
        @Nullable Integer basePort,
        @Nullable String wan,
        @Nullable Double lossRatio,
        @Nullable Double lossBurstLength,
        Map<Setting, Long> settings,
        List<String> jvmOptions,
        ReplicaProgram program) {
    public static final String FIVE_REGIONS = "five-regions";
    public static final String NO_WAN = "none";
    public static final LocalClusterOptions DEFAULTS =
            new LocalClusterOptions(null, null, null, null, null, Map.of(), List.of(), ReplicaProgram.SEATLOG);

    public LocalClusterOptions {
        settings = Map.copyOf(settings);
        jvmOptions = List.copyOf(jvmOptions);
    }

    public LocalClusterOptions withReplicaCount(@Nullable Integer replicaCount) {
        return new LocalClusterOptions(
                replicaCount, basePort, wan, lossRatio, lossBurstLength, settings, jvmOptions, program);
    }

    public LocalClusterOptions withBasePort(@Nullable Integer basePort) {
        return new LocalClusterOptions(
                replicaCount, basePort, wan, lossRatio, lossBurstLength, settings, jvmOptions, program);
    }

    public LocalClusterOptions withWan(@Nullable String wan) {
        return new LocalClusterOptions(
                replicaCount, basePort, wan, lossRatio, lossBurstLength, settings, jvmOptions, program);
    }

    public LocalClusterOptions withLossRatio(@Nullable Double lossRatio) {
        return new LocalClusterOptions(
                replicaCount, basePort, wan, lossRatio, lossBurstLength, settings, jvmOptions, program);
    }

    public LocalClusterOptions withLossBurstLength(@Nullable Double lossBurstLength) {
        return new LocalClusterOptions(
                replicaCount, basePort, wan, lossRatio, lossBurstLength, settings, jvmOptions, program);
    }

    /** Sets a value of {@code cluster.toml}, such as the seat count or the batch limit. */
    public LocalClusterOptions withSetting(Setting setting, long value) {
        Map<Setting, Long> newSettings = new EnumMap<>(Setting.class);
        newSettings.putAll(settings);
        newSettings.put(setting, value);
        return new LocalClusterOptions(
                replicaCount, basePort, wan, lossRatio, lossBurstLength, newSettings, jvmOptions, program);
    }

    public LocalClusterOptions withJvmOptions(List<String> jvmOptions) {
        return new LocalClusterOptions(
                replicaCount, basePort, wan, lossRatio, lossBurstLength, settings, jvmOptions, program);
    }

    public LocalClusterOptions withProgram(ReplicaProgram program) {
        return new LocalClusterOptions(
                replicaCount, basePort, wan, lossRatio, lossBurstLength, settings, jvmOptions, program);
    }
}
