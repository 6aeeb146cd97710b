/**
 * Admitting, batching and answering the commands of clients.
 *
 * <p>The rate limit of each queue is (recent rate + headroom) * gain. The delay omits the part of a log sync that does
 * not depend on its size. Every link counts as long as each quorum with this replica has a peer that lacks overdue
 * decisions, and for 1 s after the links to every quorum were above the target. An executor's delay counts a
 * quarter, except in a recovery storm. The f slowest executors of the replicas that are up count only by the part of
 * their backlog that exceeds three quarters of the instance store, and only if every quorum has such a replica. Once
 * 160,000 commands more than 1.5 s of the recent rate wait, every executor but an outlier counts by half, until nothing
 * has waited for 1 s.
 *
 * <ul>
 *   <li>The recent rate is the queue's average over 1 s. For new commands it is at least the mean of the replicas, and
 *       for retries half of their sum. While the links to every quorum are saturated, retries also leave at the mean.
 *   <li>When a delay ends, the recent rate returns to three quarters of what it was before commands had to wait, then to half
 *       of that, and so on.
 *   <li>The headroom is 32,768 commands/s per core. It halves in 50 ms at twice the target delay. Without delay it
 *       doubles in 100 ms, or in 1 s while commands are refused. After a storm of a suspected replica, it does not fall
 *       for 2.5 s.
 *   <li>The gain is 1.5 without delay, 1 at the target, and 0 from 150 ms. For the headroom it is 0 from 100 ms.
 * </ul>
 *
 * <p>A queue holds 2.5 s of its rate, or 1.5 s for retries, of which all but 250 ms is reserved for batches with {@code
 * may_have_executed}. After a refusal, the queue of new commands holds 250 ms until nothing has waited for 1 s. If the
 * verification of the clock takes over 125 ms, both limits of 250 ms grow by the excess, up to 1 s. Retries wait for
 * the decision of a storm, and for up to 600 ms before one is certain.
 *
 * <p>New commands also wait while the unexecuted commands of all replicas but the busiest exceed what was executed in
 * about the last 2.5 s, plus 40,000. That step costs about a fifth of the throughput for some seconds on cores that
 * cannot carry a sudden load. With slow syncs in every quorum, the window is the step or 1 s of the executor's work, and
 * also holds retries back. A new command may then wait up to 2 s while the executor has no delay. From about 900 ms per
 * sync, commands are refused until the timeouts have grown.
 */
@NullMarked
package io.seatlog.core.protocol.admission;

import org.jspecify.annotations.NullMarked;
