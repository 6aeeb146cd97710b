/** The durable consensus state. */
@NullMarked
package io.seatlog.core.protocol.store;

import org.jspecify.annotations.NullMarked;
