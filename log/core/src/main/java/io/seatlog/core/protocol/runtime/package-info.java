/** The inputs, outputs, counters and timeouts that all parts of the protocol share. */
@NullMarked
package io.seatlog.core.protocol.runtime;

import org.jspecify.annotations.NullMarked;
