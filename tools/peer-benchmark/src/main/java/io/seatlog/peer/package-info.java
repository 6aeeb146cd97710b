/** The seat service on SOFAJRaft, and the command that compares it with seatlog. See journal/raft-comparison.md. */
@NullMarked
package io.seatlog.peer;

import org.jspecify.annotations.NullMarked;
