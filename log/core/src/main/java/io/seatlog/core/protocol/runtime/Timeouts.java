package io.seatlog.core.protocol.runtime;

import io.seatlog.core.model.Proposal;

/** The durations of the protocol, in microseconds. Safety depends on none of them. See docs/protocol.md. */
public final class Timeouts {
    /** Under load, a turn proposes what has arrived in this time. See journal/critical-path-turns.md. */
    public static final long MAX_TURN_INTERVAL = 4_000;

    /** Between nearer replicas the turn interval is shorter, so that it adds the same share to a command's latency. */
    public static final long TURNS_PER_ROUND_TRIP = 40;

    /** The shortest time between two proposals of batches that are not full. */
    public static final long MIN_BATCH_INTERVAL = 2_000;

    /** Above 333,000 commands/s on one replica, this raises the interval: fewer instances save CPU time. */
    public static final long BATCH_INTERVAL_PER_COMMAND = 3;

    public static final long MAX_BATCH_INTERVAL = 6_000;

    public static final long HEARTBEAT_INTERVAL = 25_000;

    /** Heartbeats are nearly all the work of an idle replica. */
    public static final long IDLE_HEARTBEAT_INTERVAL = 60_000;

    /** With lookahead every command waits for each replica's next proposal or heartbeat, so these are more frequent. */
    public static final long ANNOUNCEMENT_INTERVAL = 8_000;

    /** The shortest time between two runs of the periodic checks. */
    public static final long CHECK_INTERVAL = 5_000;

    /** Under load, the silence after which replicas abstain from a peer's timestamps. */
    public static final long ANNOUNCEMENT_DEADLINE = 40_000;

    /** Silence after which a peer is suspected. It rises towards the maximum for a peer whose messages had gaps. */
    public static final long MIN_SUSPICION = 120_000;

    public static final long MAX_SUSPICION = 320_000;

    /** Two-way contact with a peer needs a message this recent. */
    public static final long CONTACT = 600_000;

    /** The timeouts of recovery suit round trips up to this, and grow in proportion on a longer, relayed route. */
    public static final long REFERENCE_ROUND_TRIP = 260_000;

    /** A new connection takes three round trips, and the probe and the first clock sample take up to three more. */
    public static final long CONNECT = 6 * REFERENCE_ROUND_TRIP;

    /** An instance that is undecided for this long shows congestion. The slow path takes two round trips. */
    public static final long COMMIT = 600_000;

    /** The timeouts allow for syncs up to this duration, and grow if every quorum has a slower one. */
    public static final long HEALTHY_SYNC = 100_000;

    /** A minority with slower syncs recovers last. The margin keeps disks near {@link #HEALTHY_SYNC} from changing the order. */
    public static final long SLOW_SYNC = 2 * HEALTHY_SYNC;

    /** The most by which slow syncs extend a timeout per message. */
    public static final long MAX_SYNC_DELAY = 20_000_000;

    /** Added to a round trip before a request is sent again. */
    public static final long RETRANSMISSION_MARGIN = 150_000;

    /** Each byte that a catch-up transfer delivers extends its timeout by this much: enough for 250 KB/s. */
    public static final long TRANSFER_PER_BYTE = 4;

    /** A prefix that lags this far is stuck if it has stopped advancing, or if it lags twice as far. */
    public static final long STUCK_LAG = 1_000_000;

    /** Replaces {@link #STUCK_LAG} for the stopped prefix of a coordinator that has failed in the last seconds. */
    public static final long REPEATED_STUCK_LAG = 600_000;

    /** The delay between one candidate recoverer and the next: long enough to hear of the earlier one's ballot. */
    public static final long RECOVERY_STAGGER = 300_000;

    /** The shortest time for which a rival's ballot may be quiet before it is preempted. */
    public static final long RECOVERY_BACKOFF = 700_000;

    /** A recovery ballot without progress for this long is replaced. */
    public static final long RECOVERY_BALLOT = 1_200_000;

    /** Each instance of a ballot extends its timeouts by this much, since every replica has to process it. */
    public static final long RECOVERY_PER_INSTANCE = 10;

    /** The most by which a suspect's open instances and slow log syncs extend the suspicion timeouts. */
    public static final long MAX_SUSPICION_EXTENSION = 400_000;

    /** The pause after a ballot that no quorum answered. It lets another recoverer back off and finish a ballot. */
    public static final long RECOVERY_PAUSE = 2_000_000;

    /** How far ahead of the clock a unanimous ballot reaches. */
    public static final long UNANIMOUS_LEAD = 200_000;

    /** How far ahead of the clock a replica abstains from a silent peer's timestamps, and how often. */
    public static final long MIN_ABSTENTION_LEAD = 20_000;

    public static final long MAX_ABSTENTION_LEAD = Proposal.STALENESS_BOUND_MICROS + 500_000;

    /** How far beyond the stored time a replica uses timestamps: an abstention, and the age of a majority's reports. */
    public static final long MAX_LEAD_OVER_STORED_TIME = MAX_ABSTENTION_LEAD + CONTACT;

    /** How far ahead of the clock a lease ends. It outlasts a failure until abstentions replace it. */
    public static final long LEASE_LEAD = 2_000_000;

    /** The lead of the timestamp limit with healthy disks. It exceeds the abstention lead, a step and a round trip. */
    public static final long LIMIT_LEAD = 3_000_000;

    public static final long LIMIT_STEP = 400_000;

    /** How many timestamps one log record reserves for announcements. A restart skips those that remain. */
    public static final long RESERVATION_STEP = 400_000;

    /** What a slow disk of a minority adds to the reservation and the limit: enough for two syncs of 700 ms. */
    public static final long SLOW_DISK_LEAD = 1_400_000;

    /** Commands are refused while the next timestamp is further ahead of the clock. */
    public static final long MAX_TIMESTAMP_LEAD = 1_000_000;

    /**
     * Clients should hedge if their replica adds this delay. It is about the cost of a hedge, and long enough for peers to
     * show that they have the same delay.
     */
    public static final long HEDGING_DELAY = 190_000;

    /** Admission holds the wait at the cluster's slowest stage at this. See journal/admission-controller.md. */
    public static final long TARGET_QUEUE_DELAY = 50_000;

    /** A new command is refused instead of waiting longer for admission and the slowest stage. */
    public static final long MAX_QUEUE_DELAY = 1_000_000;

    /** A retry is refused instead of waiting longer for admission. With its deadline, that leaves 1 s of the 5 s promise. */
    public static final long MAX_RETRY_DELAY = 1_500_000;

    /** A request with an older ID counts as a retry. */
    public static final long PRIORITY_REQUEST_AGE = 1_500_000;

    /** An admitted command is answered after this time, with OUTCOME_UNKNOWN if necessary. */
    public static final long REQUEST_DEADLINE = 2_500_000;

    /** A round trip above this is not that of a direct link, even with the syncs at both ends. */
    public static final long LONG_ROUND_TRIP = 300_000;

    /**
     * Extends {@link #REQUEST_DEADLINE} on long routes. A recovery and a second attempt do not fit into 5 s there, but a command
     * whose instance becomes Nop can still be refused, unless it has been answered with OUTCOME_UNKNOWN. It counts from the
     * arrival, so it includes the wait for admission.
     */
    public static final long LONG_ROUTE_DEADLINE = 4_700_000;

    /** How long an instance that a peer in contact lacks outlasts the retention: enough for a pull from a second source. */
    public static final long PULL_RETENTION = 1_000_000;

    /** Executed instances stay in memory at most this long, for peers that lag. */
    public static final long RETENTION = 30_000_000;

    private Timeouts() {}
}
