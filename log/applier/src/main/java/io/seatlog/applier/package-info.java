/** Applies ordered commands to a state machine at most once per request ID. */
@NullMarked
package io.seatlog.applier;

import org.jspecify.annotations.NullMarked;
