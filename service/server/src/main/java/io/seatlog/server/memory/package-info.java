/** The account of the heap that clients can fill: the state, commands in flight and open requests. See docs/sizing.md. */
@NullMarked
package io.seatlog.server.memory;

import org.jspecify.annotations.NullMarked;
