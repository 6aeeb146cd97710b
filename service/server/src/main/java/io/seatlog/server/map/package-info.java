/** The seat map: the states of a range of seats, read locally. */
@NullMarked
package io.seatlog.server.map;

import org.jspecify.annotations.NullMarked;
