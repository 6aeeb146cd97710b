/** The open-loop load generator. */
@NullMarked
package io.seatlog.bench.load;

import org.jspecify.annotations.NullMarked;
