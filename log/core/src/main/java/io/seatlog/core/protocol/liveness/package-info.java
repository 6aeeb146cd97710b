/** Which peers are reachable, suspected or late. */
@NullMarked
package io.seatlog.core.protocol.liveness;

import org.jspecify.annotations.NullMarked;
