/** Cluster time, from which timestamps are taken. */
@NullMarked
package io.seatlog.core.protocol.clock;

import org.jspecify.annotations.NullMarked;
