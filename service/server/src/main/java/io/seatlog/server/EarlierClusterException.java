package io.seatlog.server;

/** Stops a replica without state whose peers' cluster was created with a lower version than it assumed. Start it again with that. */
public final class EarlierClusterException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int firstClusterVersion;

    EarlierClusterException(int firstClusterVersion) {
        super("the cluster was created with the cluster version " + firstClusterVersion);
        this.firstClusterVersion = firstClusterVersion;
    }

    public int getFirstClusterVersion() {
        return firstClusterVersion;
    }
}
