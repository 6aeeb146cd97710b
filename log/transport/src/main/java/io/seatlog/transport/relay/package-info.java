/**
 * Link-state routing of messages around links that are down. Only {@code RelayTransport} uses a thread or a clock.
 *
 * <p>Only the receiver's own report starts relaying. The source chooses among links that have worked for 500 ms, and
 * returns to the direct link once that has worked as long and is not degraded. A link is degraded for about a second
 * after it lost, reordered or queued a probe, and for about 6 s after many; it is left only for a route without such a
 * link. On the return to a shorter route, new messages overtake older ones. Relayed messages share the lane and the
 * limits of each link. The protocol measures round trips of up to 1.2 s.
 */
@NullMarked
package io.seatlog.transport.relay;

import org.jspecify.annotations.NullMarked;
