package io.seatlog.replica;

import io.seatlog.command.Epoch;
import io.seatlog.storage.FileDisk;
import io.seatlog.storage.StorageFiles;
import java.nio.file.Files;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;

/** Finds the cluster version with which a cluster was created. No configuration has it, but each directory's identity does. */
public final class FirstClusterVersion {
    private FirstClusterVersion() {}

    /** Returns nothing if the directory holds no state, or is too damaged to tell. The peers then know the version. */
    public static OptionalInt readVersion(ReplicaOptions options) {
        if (!Files.isDirectory(options.dataDirectory())) {
            return OptionalInt.empty();
        }
        try (var disk = FileDisk.openForReading(options.dataDirectory())) {
            Set<Long> owners = StorageFiles.readOwners(disk);
            if (owners.isEmpty()
                    || UnusedStorage.isStorageUnused(disk, options.thresholds().replicaCount())) {
                return OptionalInt.empty();
            }
            // Format 1 stores no owner, and the start rejects an unknown one.
            return OptionalInt.of(listSupportedVersions(options)
                    .filter(version -> owners.contains(options.withFirstClusterVersion(version)
                            .createCoreConfig()
                            .identity()))
                    .findFirst()
                    .orElse(Epoch.FIRST_CLUSTER_VERSION));
        }
    }

    static IntStream listSupportedVersions(ReplicaOptions options) {
        return IntStream.rangeClosed(
                Epoch.FIRST_CLUSTER_VERSION, options.epochSupport().getMaxClusterVersion());
    }

    /** Returns the fingerprint that peers compare, which for the first version is that of release 0.5.0. */
    public static long addToFingerprint(long fingerprint, int version) {
        return fingerprint + (version - Epoch.FIRST_CLUSTER_VERSION) * 0x9E3779B97F4A7C15L;
    }
}
