/**
 * Streams what a replica executes, and its seat state, to a checker.
 *
 * <p>The executor only appends references to a queue per subscriber. All queues share 256 MiB, or a sixteenth of the
 * heap if that is less; beyond it, events are dropped and a gap follows. With {@code [emulation]} or {@code
 * startup_history}, a replica keeps its first events for 20 s, so that the checker sees the replay after a restart.
 */
@NullMarked
package io.seatlog.server.history;

import org.jspecify.annotations.NullMarked;
