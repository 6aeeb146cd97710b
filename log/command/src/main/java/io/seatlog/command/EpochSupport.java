package io.seatlog.command;

import java.util.Optional;

/** Which epochs this binary and this machine can run. Called on the protocol thread, so it must not block. */
public interface EpochSupport {
    EpochSupport DEFAULT = new EpochSupport() {};

    /** The replica stops before it votes or executes in an epoch with a higher cluster version. */
    default int getMaxClusterVersion() {
        return Epoch.FIRST_CLUSTER_VERSION;
    }

    /** Returns why the cluster must not change to {@code successor} now. Its members are asked before the seal. */
    default Optional<String> findObjection(Epoch current, Epoch successor) {
        return Optional.empty();
    }
}
