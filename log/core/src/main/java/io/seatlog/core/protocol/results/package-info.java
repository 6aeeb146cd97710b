/** Feeding the executor, and comparing its results between replicas. */
@NullMarked
package io.seatlog.core.protocol.results;

import org.jspecify.annotations.NullMarked;
