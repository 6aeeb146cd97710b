/**
 * Generated workloads and trace files: which request each region submits, and when.
 *
 * <p>On numbered seats, groups of 1, 2, 3 and 4 seats have shares of 40, 40, 10 and 10%. A release or purchase follows
 * its hold within 1 s, whether that succeeded or not, and a few releases name another owner, so that holds also expire.
 * Open holds request at most 40% of the hot and 5% of the other seats, and all purchases of a run at most 20% of
 * either.
 */
@NullMarked
package io.seatlog.bench.workload;

import org.jspecify.annotations.NullMarked;
