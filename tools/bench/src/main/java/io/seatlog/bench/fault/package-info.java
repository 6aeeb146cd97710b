/** Fault schedules: fixed ones, and those that a seed determines. */
@NullMarked
package io.seatlog.bench.fault;

import org.jspecify.annotations.NullMarked;
