/** The load on read replicas. */
@NullMarked
package io.seatlog.bench.read;

import org.jspecify.annotations.NullMarked;
