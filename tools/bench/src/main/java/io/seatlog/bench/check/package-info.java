/**
 * The history checker. See docs/checker.md.
 *
 * <p>The model starts from the state of one replica. After a gap in a history, a command that is new to the model waits
 * until the model's watermark has passed the gap's horizon. If all replicas restart, it suffices that every history has
 * been silent for 2 s and the model's watermark has reached the gap's. If neither ever holds, the report counts the
 * unchecked replies. A false violation is possible if a timestamp leads the replica's clock by over 5 s, or if the
 * commands in a snapshot were not reported before a kill.
 *
 * <p>Details are compared modulo 65,536, and the instance and index of an execution by a 10-bit hash. Submission times
 * are the scheduled ones, rounded down to a millisecond, which misses an inversion of two commands that are closer than
 * that plus the generator's delay. {@code BadHistoryTest} has a history for each kind of violation.
 */
@NullMarked
package io.seatlog.bench.check;

import org.jspecify.annotations.NullMarked;
