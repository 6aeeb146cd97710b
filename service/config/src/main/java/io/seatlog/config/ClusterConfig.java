package io.seatlog.config;

import io.seatlog.core.model.Thresholds;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;

/**
 * The content of {@code cluster.toml}. Every instance is valid; invalid values throw IllegalArgumentException.
 *
 * @param replicas the members, whose order defines the replica indexes
 * @param settings omitted settings take their default values
 * @param emulation if present, enables WAN emulation and fault injection
 * @param security if present, enables TLS on all ports and token authentication of clients
 * @param backupChecksum identifies the backup from which the cluster starts, if it does not start empty
 * @param epoch absent until the members change for the first time
 */
public record ClusterConfig(
        UUID clusterId,
        List<ReplicaConfig> replicas,
        Thresholds thresholds,
        Map<Setting, Long> settings,
        Optional<EmulationConfig> emulation,
        Optional<SecurityConfig> security,
        Optional<String> backupChecksum,
        Optional<EpochConfig> epoch) {
    public static final int MAX_REPLICA_COUNT = Thresholds.MAX_REPLICA_COUNT;

    /** For how long a read replica relies on a voter's word that its epoch is the latest. It asks at least once per second. */
    public static final Duration EPOCH_LEASE = Duration.ofSeconds(2);

    /** An epoch can raise these. The file keeps the values with which the cluster was created. */
    public static final List<Setting> GROWING_SETTINGS = List.of(Setting.SEAT_COUNT, Setting.CATALOG_SEATS);

    public ClusterConfig {
        replicas = List.copyOf(replicas);
        checkReplicas(replicas);
        if (thresholds.replicaCount() != replicas.size()) {
            throw Checks.createError("n", thresholds.replicaCount(), replicas.size() + ", the number of replicas");
        }
        var allSettings = new EnumMap<Setting, Long>(Setting.class);
        for (Setting setting : Setting.values()) {
            long value = settings.getOrDefault(setting, setting.getDefaultValue());
            setting.checkValue(value);
            allSettings.put(setting, value);
        }
        settings = Collections.unmodifiableMap(allSettings);
        if (emulation.isPresent()) {
            emulation.get().checkReplicas(replicas, listFirstNames(replicas, epoch));
        }
        if (epoch.isPresent() && epoch.get().memberIds().size() != replicas.size()) {
            throw Checks.createError("replicas.id", epoch.get().memberIds(), "one for each replica");
        }
        if (backupChecksum.isPresent() && !backupChecksum.get().matches("[0-9a-f]{64}")) {
            throw Checks.createError("backup_checksum", backupChecksum.get(), "64 lower-case hexadecimal digits");
        }
        if (security.isPresent()) {
            checkCertificateNames(replicas);
        }
    }

    /** Returns a new cluster with a random ID, default settings and no emulation. */
    public static ClusterConfig create(List<ReplicaConfig> replicas) {
        var thresholds = Thresholds.createDefault(replicas.size());
        return new ClusterConfig(
                UUID.randomUUID(),
                replicas,
                thresholds,
                Map.of(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty());
    }

    public static int computeDefaultMaxFailures(int replicaCount) {
        return Thresholds.createDefault(replicaCount).maxFailures();
    }

    public static int computeDefaultMaxFastPathFailures(int replicaCount) {
        return Thresholds.createDefault(replicaCount).maxFastPathFailures();
    }

    public ClusterConfig withSetting(Setting setting, long value) {
        var newSettings = new EnumMap<>(settings);
        newSettings.put(setting, value);
        return new ClusterConfig(
                clusterId, replicas, thresholds, newSettings, emulation, security, backupChecksum, epoch);
    }

    /**
     * Returns the settings in an epoch with {@code capacity}, which has another fingerprint. So never save the result.
     *
     * @throws IllegalArgumentException if a setting cannot grow, or not to its value
     */
    public ClusterConfig withCapacity(Map<String, Long> capacity) {
        ClusterConfig grown = this;
        for (Map.Entry<String, Long> limit : capacity.entrySet()) {
            Setting setting = GROWING_SETTINGS.stream()
                    .filter(candidate -> candidate.getKey().equals(limit.getKey()))
                    .findFirst()
                    .orElseThrow(() -> Checks.createError(
                            "capacity key",
                            limit.getKey(),
                            "one of "
                                    + GROWING_SETTINGS.stream()
                                            .map(Setting::getKey)
                                            .toList()));
            if (limit.getValue() < getSetting(setting)) {
                throw Checks.createError(
                        limit.getKey(),
                        limit.getValue(),
                        "at least " + getSetting(setting) + ", since it cannot shrink");
            }
            grown = grown.withSetting(setting, limit.getValue());
        }
        return grown;
    }

    public ClusterConfig withThresholds(Thresholds newThresholds) {
        return new ClusterConfig(
                clusterId, replicas, newThresholds, settings, emulation, security, backupChecksum, epoch);
    }

    public ClusterConfig withEmulation(EmulationConfig newEmulation) {
        return new ClusterConfig(
                clusterId, replicas, thresholds, settings, Optional.of(newEmulation), security, backupChecksum, epoch);
    }

    public ClusterConfig withSecurity(SecurityConfig newSecurity) {
        return new ClusterConfig(
                clusterId, replicas, thresholds, settings, emulation, Optional.of(newSecurity), backupChecksum, epoch);
    }

    public ClusterConfig withBackupChecksum(String checksum) {
        return new ClusterConfig(
                clusterId, replicas, thresholds, settings, emulation, security, Optional.of(checksum), epoch);
    }

    public ClusterConfig withReplicas(List<ReplicaConfig> newReplicas) {
        return new ClusterConfig(
                clusterId, newReplicas, thresholds, settings, emulation, security, backupChecksum, epoch);
    }

    /** Returns the configuration of a later epoch of this cluster. */
    public ClusterConfig withEpoch(long number, SortedMap<Integer, ReplicaConfig> replicasById, int f, int e) {
        return new ClusterConfig(
                clusterId,
                List.copyOf(replicasById.values()),
                new Thresholds(replicasById.size(), f, e),
                settings,
                emulation,
                security,
                backupChecksum,
                Optional.of(new EpochConfig(
                        number, List.copyOf(replicasById.keySet()), getFirstNames(), getFirstThresholds())));
    }

    public int getMaxFailures() {
        return thresholds.maxFailures();
    }

    public long getEpochNumber() {
        return epoch.map(EpochConfig::number).orElse(1L);
    }

    /** Returns the replicas with which the cluster was created, by member ID. */
    public List<String> getFirstNames() {
        return listFirstNames(replicas, epoch);
    }

    public Thresholds getFirstThresholds() {
        return epoch.map(EpochConfig::firstThresholds).orElse(thresholds);
    }

    /** @throws IllegalArgumentException if no replica has that name */
    public int getMemberId(String name) {
        int index = getReplicaIndex(name);
        return epoch.map(later -> later.memberIds().get(index)).orElse(index);
    }

    /** Whether the replica was added after the cluster's creation. */
    public boolean isAddedLater(String name) {
        return getMemberId(name) >= getFirstThresholds().replicaCount();
    }

    public SortedMap<Integer, ReplicaConfig> getReplicasById() {
        var replicasById = new TreeMap<Integer, ReplicaConfig>();
        replicas.forEach(replica -> replicasById.put(getMemberId(replica.name()), replica));
        return replicasById;
    }

    private static List<String> listFirstNames(List<ReplicaConfig> replicas, Optional<EpochConfig> epoch) {
        return epoch.map(EpochConfig::firstNames)
                .orElseGet(() -> replicas.stream().map(ReplicaConfig::name).toList());
    }

    /** @throws IllegalArgumentException if traffic would leave this machine without TLS and authentication */
    public void requireSecurityBeyondLoopback() {
        for (ReplicaConfig replica : replicas) {
            if (security.isEmpty() && !replica.isLoopback()) {
                throw Checks.createError(
                        "replicas." + replica.name() + ".host",
                        replica.host(),
                        "a loopback address, or a [security] table as 'seatlog configure' writes it");
            }
        }
    }

    public long getSetting(Setting setting) {
        return settings.getOrDefault(setting, setting.getDefaultValue());
    }

    public int getSeatCount() {
        return (int) getSetting(Setting.SEAT_COUNT);
    }

    public Duration getRetryWindow() {
        return Duration.ofMillis(getSetting(Setting.RETRY_WINDOW_MS));
    }

    public long getCatalogSeats() {
        return getSetting(Setting.CATALOG_SEATS);
    }

    public int getMaxBatchCommands() {
        return (int) getSetting(Setting.MAX_BATCH_COMMANDS);
    }

    public String getLookahead() {
        return Setting.LOOKAHEAD.getChoice(getSetting(Setting.LOOKAHEAD));
    }

    public List<String> getReplicaNames() {
        return replicas.stream().map(ReplicaConfig::name).toList();
    }

    /** @throws IllegalArgumentException if no replica has that name */
    public int getReplicaIndex(String name) {
        int index = getReplicaNames().indexOf(name);
        if (index < 0) {
            throw Checks.createError("replica name", name, "one of " + getReplicaNames());
        }
        return index;
    }

    /** @throws IllegalArgumentException if no replica has that name */
    public ReplicaConfig getReplica(String name) {
        return replicas.get(getReplicaIndex(name));
    }

    /**
     * Returns a hash of everything on which replicas must agree. Addresses and tuning may differ between them, and no epoch changes it.
     * Data directories store it, so the formula is part of their format.
     */
    public long computeFingerprint() {
        Thresholds first = getFirstThresholds();
        var text =
                new StringBuilder(getFirstNames() + " f=" + first.maxFailures() + " e=" + first.maxFastPathFailures());
        settings.forEach((setting, value) -> {
            // The data directories of earlier releases have a fingerprint without catalog_seats.
            if (setting.isAgreementRequired()
                    && !(setting == Setting.CATALOG_SEATS && value == setting.getDefaultValue())) {
                text.append(' ').append(setting.getKey()).append('=').append(value);
            }
        });
        backupChecksum.ifPresent(checksum -> text.append(" backup_checksum=").append(checksum));
        return UUID.nameUUIDFromBytes(text.toString().getBytes(StandardCharsets.UTF_8))
                .getMostSignificantBits();
    }

    /** Returns "key = value" for each key that cannot change after the creation of the cluster. */
    public List<String> listFixedKeys() {
        var lines = new ArrayList<>(List.of(
                "cluster_id = " + clusterId,
                "backup_checksum = " + backupChecksum.orElse("none"),
                "replicas = " + getFirstNames(),
                "f = " + getFirstThresholds().maxFailures(),
                "e = " + getFirstThresholds().maxFastPathFailures()));
        settings.forEach((setting, value) -> {
            if (setting.isAgreementRequired()) {
                lines.add(setting.getKey() + " = " + value);
            }
        });
        return lines;
    }

    private static void checkReplicas(List<ReplicaConfig> replicas) {
        var names = new HashSet<String>();
        var keysByAddress = new HashMap<String, String>();
        for (ReplicaConfig replica : replicas) {
            if (!names.add(replica.name().toLowerCase(Locale.ROOT))) {
                throw Checks.createError("replicas.name", replica.name(), "a name that no other replica has");
            }
            reservePort(keysByAddress, replica, "peer_port", replica.peerPort());
            reservePort(keysByAddress, replica, "grpc_port", replica.grpcPort());
            reservePort(keysByAddress, replica, "http_port", replica.httpPort());
        }
    }

    /** NAME.pem must not be the authority's certificate or another replica's key. */
    private static void checkCertificateNames(List<ReplicaConfig> replicas) {
        for (ReplicaConfig replica : replicas) {
            if (replica.name().matches("(?i)ca|.*-key")) {
                throw Checks.createError(
                        "replicas.name", replica.name(), "a name other than ca and without the suffix -key");
            }
        }
    }

    private static void reservePort(
            Map<String, String> keysByAddress, ReplicaConfig replica, String portKey, int port) {
        String key = "replicas." + replica.name() + "." + portKey;
        String previousKey = keysByAddress.putIfAbsent(replica.host().toLowerCase(Locale.ROOT) + ":" + port, key);
        if (previousKey != null) {
            throw Checks.createError(key, port, "a port other than that of " + previousKey);
        }
    }
}
