/** Snapshots as chunks on disk, and the tasks that write, read and transfer them. See docs/storage.md. */
@NullMarked
package io.seatlog.core.checkpoint;

import org.jspecify.annotations.NullMarked;
