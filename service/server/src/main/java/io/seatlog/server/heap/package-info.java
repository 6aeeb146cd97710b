/** Sizes the heap of a replica or a load generator. */
@NullMarked
package io.seatlog.server.heap;

import org.jspecify.annotations.NullMarked;
