/** Link-state routing of messages around links that are down. Only {@code RelayTransport} uses a thread or a clock. */
@NullMarked
package io.seatlog.transport.relay;

import org.jspecify.annotations.NullMarked;
