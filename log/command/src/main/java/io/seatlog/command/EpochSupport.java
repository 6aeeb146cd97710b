package io.seatlog.command;

import java.util.Optional;

/** Which epochs this binary and this machine can run. Called on the protocol thread, so it must not block. */
public interface EpochSupport {
    EpochSupport DEFAULT = new EpochSupport() {};

    /** The replica stops before it votes or executes in an epoch with a higher cluster version. */
    default int getMaxClusterVersion() {
        return Epoch.FIRST_CLUSTER_VERSION;
    }

    /** Returns an epoch that is known to have started, such as that of a configuration file. The replica votes in no earlier one. */
    default long getMinEpochNumber() {
        return Epoch.FIRST_NUMBER;
    }

    /**
     * Returns the timestamp through which this replica durably has all that the application keeps beside the state. A member is
     * removed, and f rises, only if that is recent on f+1 members of the next epoch.
     */
    default long getHistoryMicros() {
        return Long.MAX_VALUE;
    }

    /** Returns {@code member} with the address that the configuration has for it. The first epoch stores none. */
    default Member addConfiguredAddress(Member member) {
        return member;
    }

    /** Returns why the cluster must not change to {@code successor} now. Its members are asked before the seal. */
    default Optional<String> findObjection(Epoch current, Epoch successor) {
        return Optional.empty();
    }
}
