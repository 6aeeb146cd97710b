/** Deciding the timestamps that their coordinator has left open. */
@NullMarked
package io.seatlog.core.protocol.recovery;

import org.jspecify.annotations.NullMarked;
