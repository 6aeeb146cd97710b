/**
 * Deterministic simulation of the core and the storage code.
 *
 * <p>If reboots and lost disks leave no quorum, either an operator confirms current disks, or all replicas heal and
 * must serve unaided within 10 s, unless {@code AmbiguityChecker} finds two histories. With relaying, half of the
 * healings leave only routes of up to four hops, on which a command must still execute or be refused within 5 s. {@code
 * SweepTest} runs the first seeds, and those that have failed. The recovery branch WAITING_SUSPECT_WAITING needs eight
 * replicas or a reduced e, so {@code ValidationTest} scripts it.
 *
 * <p>A latency run sends Poisson load for 20 s, with 30% on 2,000 seats. Its client connections have no handshake, loss
 * or flow control, and the server's refusals before admission do not run.
 */
@NullMarked
package io.seatlog.simulator;

import org.jspecify.annotations.NullMarked;
