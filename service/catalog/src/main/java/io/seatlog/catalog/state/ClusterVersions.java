package io.seatlog.catalog.state;

import io.seatlog.command.Epoch;

/** Selects between the rules of two cluster versions, where the later one lets more commands succeed. */
final class ClusterVersions {
    private ClusterVersions() {}

    /** A replay does not know the version. So a command that succeeds under the first must have the same effect under the second. */
    static boolean hasFirstVersionRules(CatalogTables tables) {
        return tables.clusterVersion == Epoch.FIRST_CLUSTER_VERSION && !tables.isReplaying;
    }
}
