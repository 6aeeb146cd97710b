/** The clients through which the load reaches the replicas. */
@NullMarked
package io.seatlog.bench.client;

import org.jspecify.annotations.NullMarked;
