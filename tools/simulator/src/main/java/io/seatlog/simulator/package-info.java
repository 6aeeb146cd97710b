/** Deterministic simulation of the core and the storage code. */
@NullMarked
package io.seatlog.simulator;

import org.jspecify.annotations.NullMarked;
