/**
 * Feeding the executor, and comparing its results between replicas.
 *
 * <p>A replica keeps the last 4,096 changes of its sum, also in its snapshots, which retain about 500 more around each
 * replica's last report. It logs a dispute and its end, and passes it on in its reports. A laggard first executes what
 * it has, and then nothing until a peer's snapshot is saved; one whose sums are disputed is not installed.
 *
 * <p>Only sums with the same <em>origin</em> are compared. A backup or a snapshot of format 1 has no sums, so they
 * start after its last command, and all replicas move to the highest origin that they hear of.
 */
@NullMarked
package io.seatlog.core.protocol.results;

import org.jspecify.annotations.NullMarked;
