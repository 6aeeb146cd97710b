package io.seatlog.reader;

import static com.google.common.base.Preconditions.checkState;
import static io.seatlog.command.Epoch.SECOND_CLUSTER_VERSION;

import io.seatlog.api.members.Epoch;
import io.seatlog.command.CheckValues;
import io.seatlog.command.CorruptedStateException;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.Setting;
import io.seatlog.feed.FeedFiles;
import io.seatlog.server.Release;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The latest voters that a reader has heard of. A file keeps them, since the configured ones may all be gone. Thread-safe. */
final class VoterDirectory {
    private static final Logger LOG = LoggerFactory.getLogger(VoterDirectory.class);

    private final ClusterConfig config;
    private final Path file;
    private final List<Consumer<Voters>> listeners = new ArrayList<>();
    private volatile Epoch epoch;
    private volatile Voters voters;

    VoterDirectory(ClusterConfig config, Path file) {
        this.config = config;
        this.file = file;
        epoch = readEpoch(file);
        voters = Voters.selectLatest(config, epoch);
    }

    private static Epoch readEpoch(Path file) {
        try {
            if (Files.exists(file)) {
                return Epoch.parseFrom(CheckValues.removeCheck(Files.readAllBytes(file), file.toString()));
            }
        } catch (CorruptedStateException _) {
            LOG.warn("Starting with the configured voters, since {} has a wrong checksum", file);
        } catch (IOException exception) {
            LOG.warn("Starting with the configured voters, since {} is unusable: {}", file, exception.toString());
        }
        return Epoch.getDefaultInstance();
    }

    Voters getVoters() {
        return voters;
    }

    /** Calls {@code listener} now and after each change, under this object's lock. */
    synchronized void addListener(Consumer<Voters> listener) {
        listeners.add(listener);
        listener.accept(voters);
    }

    /** Returns the seat count of the latest known epoch. */
    int getSeatCount() {
        return (int) epoch.getCapacityOrDefault(Setting.SEAT_COUNT.getKey(), config.getSeatCount());
    }

    /** See {@link io.seatlog.server.feed.FeedHost#getFirstVersionEndMicros}. */
    long getFirstVersionEndMicros() {
        Epoch latest = epoch;
        return latest.getClusterVersion() < SECOND_CLUSTER_VERSION ? Long.MAX_VALUE : latest.getStartMicros();
    }

    /** Throws an {@link IllegalStateException} once the changes and backups may have rules or formats that this release lacks. */
    void requireSupportedVersion() {
        Epoch latest = epoch;
        checkState(
                latest.getClusterVersion() <= Release.getMaxClusterVersion(),
                "epoch %s has the cluster version %s, but this binary supports at most %s; start a newer release",
                latest.getNumber(),
                latest.getClusterVersion(),
                Release.getMaxClusterVersion());
    }

    /** Takes the epoch that a voter has reported, unless a later one is known. */
    synchronized void addEpoch(Epoch reported) {
        if (reported.getNumber() <= epoch.getNumber()) {
            return;
        }
        epoch = reported;
        saveEpoch();
        Voters latest = Voters.selectLatest(config, epoch);
        if (!latest.equals(voters)) {
            voters = latest;
            LOG.info(
                    "The voters of epoch {} are {}",
                    epoch.getNumber(),
                    latest.replicas().stream().map(ReplicaConfig::name).toList());
            listeners.forEach(listener -> listener.accept(latest));
        }
    }

    private void saveEpoch() {
        try {
            FeedFiles.replaceFile(file, CheckValues.appendCheck(epoch.toByteArray()));
        } catch (IOException exception) {
            LOG.warn("Cannot save the voters to {}: {}", file, exception.toString());
        }
    }
}
