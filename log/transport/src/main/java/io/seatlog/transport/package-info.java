/**
 * Messages between replicas, and WAN emulation.
 *
 * <p>A lane's queue holds 32 MiB (BULK: 80 MiB), within a budget for all queues. A failed connection attempt drops
 * older queued messages. A malformed or oversized frame, or an exception of the receiver, closes only that connection.
 * {@code Hello}, {@code FrameWriter}, {@code Keepalive}, {@code TunnelSegment} and the classes of the package {@code datagram} define the wire
 * format.
 *
 * <p>The emulation differs from a real network: a paused replica loses as many datagrams, but those sent half a round
 * trip later; the end of a connection crosses a cut link; and with the TCP carrier the delay counts from the read, so a
 * paused receiver adds it again.
 */
@NullMarked
package io.seatlog.transport;

import org.jspecify.annotations.NullMarked;
