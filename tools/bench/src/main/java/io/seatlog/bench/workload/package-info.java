/** Generated workloads and trace files: which request each region submits, and when. */
@NullMarked
package io.seatlog.bench.workload;

import org.jspecify.annotations.NullMarked;
