package io.seatlog.command;

/** What a replica measures. A name that ends in {@code _TOTAL} is a counter since process start; others are gauges. */
public enum Metric {
    FAST_PATH_COMMANDS_TOTAL("Commands coordinated here that committed in one round trip"),
    SLOW_PATH_COMMANDS_TOTAL("Commands coordinated here that needed a second round trip or recovery"),
    PROPOSED_INSTANCES_TOTAL("Instances coordinated here"),
    STORED_COMMAND_BYTES_TOTAL("Bytes of the commands of all coordinators that this replica has stored"),
    EXECUTED_COMMANDS_TOTAL("Commands of all coordinators that the executor has processed"),
    JOINED_COMMANDS_TOTAL("Retries answered with the result of another attempt before their own instance executed"),
    REFUSED_COMMANDS_TOTAL("Commands refused with OVERLOADED or NO_QUORUM"),
    UNKNOWN_COMMANDS_TOTAL("Commands answered with OUTCOME_UNKNOWN"),
    RECOVERIES_TOTAL("Recovery ballots started here"),
    RECOVERED_INSTANCES_TOTAL("Instances learned here to be decided by a recovery ballot"),
    RECOVERED_COMMANDS_TOTAL("Commands in the instances learned here to be decided by a recovery ballot"),
    SUSPICIONS_TOTAL("Times that this replica began to suspect a peer"),
    CLUSTER_TIME_DISAGREEMENTS_TOTAL(
            "Times that a majority of the clocks began to differ from cluster time by over 1 s"),
    SNAPSHOTS_SAVED_TOTAL("Snapshots written to disk"),
    SNAPSHOT_RECEIVED_BYTES_TOTAL("Bytes of snapshots received from peers"),
    SNAPSHOTS_INSTALLED_TOTAL("Snapshots received from a peer and installed"),
    DISCARDED_BACKLOGS_TOTAL(
            "Times that this replica, too far behind, dropped instances that enough peers have executed"),
    PEER_DATAGRAM_BYTES_TOTAL("Bytes sent to peers over UDP, with repair datagrams and retransmissions"),
    IN_FLIGHT_COMMANDS("Commands admitted here and not yet answered"),
    ADMISSION_RATE_LIMIT("New commands per second that this replica would now propose at most"),
    QUEUE_DELAY_MICROS("How long work waits for the slowest of the protocol, log and executor threads"),
    EXECUTION_LAG_MICROS("Cluster time minus the executed watermark"),
    EXECUTED_WATERMARK_MICROS("Timestamp through which every instance has executed here"),
    DECIDED_WATERMARK_MICROS("Timestamp through which every instance is known here to be decided"),
    CLOCK_OFFSET_MICROS("This machine's clock minus cluster time"),
    CLUSTER_TIME_OFFSET_MICROS(
            "How far cluster time is ahead of a majority of the replicas' clocks; negative if behind"),
    EPOCH("The number of this replica's epoch, which rises with each change of members, capacity or cluster version"),
    EPOCH_ENDING(
            "1 while this replica knows that its epoch ends, and has not started the next; on a read replica, while no voter confirms its epoch"),
    CLUSTER_VERSION("The cluster version of this replica's epoch"),
    CONFIRMED_RESULTS_MICROS("Timestamp through which a quorum is known to have this replica's results"),
    DIVERGED("1 if this replica has stopped because its results differ from those of a quorum"),
    DIFFERING_PEERS("Peers whose results differ from those of this replica, and that no quorum has outvoted"),
    RELAYED_PEERS("Peers to which this replica sends through others, because the direct link is down"),
    DISK_LOST("1 while the replica rejoins because its disk was empty, damaged or rolled back"),
    LOOKAHEAD_ON("1 while lookahead is on"),
    WARMING_UP("1 while the process compiles its code on synthetic load; a peak would still be served slowly"),
    WARM_PEERS("Peers in contact that serve commands and have finished their warm-up"),
    GRAPH_INSTANCES("Instances in the dependency graph"),
    LARGEST_COMPONENT_INSTANCES("Instances in the largest strongly connected component since process start"),
    RETAINED_BYTES("Memory of the instances that the protocol retains"),
    SNAPSHOT_TRANSFER_BYTES("Bytes that the current snapshot transfer from a peer has received"),
    SPARE_HEAP_BYTES("Unused heap of the shares for instances, the deduplication table and snapshot transfers"),
    DEDUPLICATION_BYTES("Memory of the deduplication table"),
    DEDUPLICATION_LIMIT_BYTES(
            "Size of the deduplication table from which commands are refused; the smallest heap sets it");

    private final String description;

    Metric(String description) {
        this.description = description;
    }

    public String getDescription() {
        return description;
    }
}
