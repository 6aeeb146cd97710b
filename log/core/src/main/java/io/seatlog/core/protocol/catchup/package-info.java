/** Dropping old state, and transferring state to a replica that lags. */
@NullMarked
package io.seatlog.core.protocol.catchup;

import org.jspecify.annotations.NullMarked;
