package io.seatlog.core.model;

/**
 * Whether a replica's instances cover the concurrent instances that it has not received yet. If all replicas do so,
 * contention never leaves the fast path; in exchange, every command waits while a replica is newly silent. Any mix of
 * settings is safe.
 */
public enum Lookahead {
    /** On while conflicts are frequent. */
    AUTO,
    ON,
    /** Plain EPaxos*. It triples p99 under contention; use it only to compare. See journal/lookahead.md. */
    OFF
}
