/**
 * Cluster time, from which timestamps are taken.
 *
 * <p>The offset changes only while a majority of all replicas has been sampled in the last 600 ms. A wall clock is
 * <em>known to be wrong</em> if it is more than the retry window and 1.8 s before the stored time, less the lead that a
 * majority of the wall clocks has shown. The <em>proven time</em> is the latest that a majority of the wall clocks has
 * reached; each clock that is known to be wrong reduces that majority by one, and a forward step counts only if a
 * minority has stepped, to the time of a clock that has not. The <em>supported time</em> is the same, where a replica
 * counts with the later of its wall clock and its established time; it is at least the stored time. For it, a wall clock
 * also counts as wrong from 600 ms before the stored time less that lead. A timestamp limit is no evidence of the time.
 *
 * <ul>
 *   <li>A start samples all peers, or a majority for 400 ms (2 s in a restart while no peer has an established time).
 *       It takes a peer's established time, up to the supported time, unless that is over 1.8 s after the supported
 *       time or before the stored time. Until then, instances execute through the stored time plus half of the time since.
 *   <li>Without such a peer, it takes the proven time, but at least the stored time. If a majority of the wall clocks
 *       is over 1.8 s before that, it takes the latest running time, up to 3 s after it. This time is
 *       <em>provisional</em>, and rises by the same rule, here or at a provisional peer, until a majority of the clocks
 *       is not ahead of it.
 *   <li>A running replica slews while a majority of all wall clocks is on one side. It aims at the local clock if that
 *       is within 20 ms of this majority.
 *   <li>If established times differ by more than a message delay, it steps to the one that is nearest to the median
 *       wall clock. That target is at most the supported time, and at least the stored time and the established time that a majority has
 *       reached.
 *   <li>After stepping back from an established time, or taking it only in part, it returns to it as far as the proven
 *       time, unless that is over 1.8 s from it. It forgets it once a majority of the wall clocks is not ahead.
 *   <li>Proposals carry a lag from 250 ms up to the retry window plus 10 s, if no majority of the wall clocks rules it
 *       out.
 *   <li>A submission whose request ID is over 250 ms from cluster time waits until a majority has echoed a later
 *       heartbeat, with wall clocks at most 100 ms ahead of cluster time plus the lag. That takes a round trip and up
 *       to 120 ms.
 *   <li>If a peer's monotonic clock has gained over 100 ms, the own one may have stood still. The replica discards all
 *       samples, and proposes nothing until a majority has echoed later heartbeats. If those show a lag, it waits up to
 *       400 ms for the other recently sampled peers.
 *   <li>It starts again if its time is over 1.8 s before the stored time, or if a starting peer would ignore it and no
 *       majority reports nearly as late a time. It requests no limit while it is over 1.8 s after a majority's reports.
 * </ul>
 *
 * <p>A clock error below one round trip cannot be told from a delay, so a starting replica can take it over until it
 * has slewed.
 */
@NullMarked
package io.seatlog.core.protocol.clock;

import org.jspecify.annotations.NullMarked;
