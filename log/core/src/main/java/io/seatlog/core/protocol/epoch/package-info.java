/** Sealing an epoch, and moving to the next one. See docs/protocol.md#epochs. */
@NullMarked
package io.seatlog.core.protocol.epoch;

import org.jspecify.annotations.NullMarked;
