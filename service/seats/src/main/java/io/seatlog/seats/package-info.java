/** The seat inventory state machine. */
@NullMarked
package io.seatlog.seats;

import org.jspecify.annotations.NullMarked;
