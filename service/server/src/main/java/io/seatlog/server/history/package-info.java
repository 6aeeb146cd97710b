/** Streams what a replica executes, and its seat state, to a checker. */
@NullMarked
package io.seatlog.server.history;

import org.jspecify.annotations.NullMarked;
