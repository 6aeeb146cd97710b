/** The deterministic EPaxos* protocol and dependency graph: no I/O, threads or clocks. */
@NullMarked
package io.seatlog.core;

import org.jspecify.annotations.NullMarked;
