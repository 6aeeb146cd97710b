/** Messages between replicas, and WAN emulation. */
@NullMarked
package io.seatlog.transport;

import org.jspecify.annotations.NullMarked;
