/**
 * Open-loop load generator and history checker.
 *
 * <p>A request counts as refused, and is never sent, if its client holds 2,000,000 commands. On direct connections that
 * limit is 250,000 per region, or 1 s in the generator's queue. A generator for one region checks its own replies, and
 * the content, order and result of all regions' commands. {@code Bench.runBenchmark} is the entry point for programs,
 * and {@code LocalClusterOptions.withProgram} runs another server under the same load and checker. That server has to
 * serve {@code History}, and to advance its watermark while it is idle.
 */
@NullMarked
package io.seatlog.bench;

import org.jspecify.annotations.NullMarked;
