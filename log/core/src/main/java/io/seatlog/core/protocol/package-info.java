/** Decides the dependencies of each instance. {@link io.seatlog.core.protocol.ReplicaCore} is the entry point. */
@NullMarked
package io.seatlog.core.protocol;

import org.jspecify.annotations.NullMarked;
