package io.seatlog.server;

import io.seatlog.catalog.state.Inventory;
import io.seatlog.command.Epoch;
import io.seatlog.command.StateMachine;

/** What this build can execute and store. The scenario rolling-upgrade makes a second build by replacing this class. */
public final class Release {
    private Release() {}

    /** Raise it with the first command or format that the previous release lacks, and use that only from this version on. */
    public static int getMaxClusterVersion() {
        return Epoch.SECOND_CLUSTER_VERSION;
    }

    public static StateMachine createStateMachine(Inventory inventory) {
        return inventory;
    }
}
