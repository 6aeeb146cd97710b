/** Prometheus metrics. */
@NullMarked
package io.seatlog.server.metrics;

import org.jspecify.annotations.NullMarked;
