/** The stages of a replica. They have no threads, clocks or files of their own, so the simulator runs them too. */
@NullMarked
package io.seatlog.replica.pipeline;

import org.jspecify.annotations.NullMarked;
