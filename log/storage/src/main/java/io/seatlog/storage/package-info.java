/**
 * Write-ahead log and snapshot files; see docs/storage.md. The package has no clocks, so the simulator runs the same classes.
 *
 * <p>It cannot detect files that are replaced by older copies, the removal of all files of one kind, or zeroed sectors in the last
 * group of a log that was not closed. Its caller must. Files from several times of one directory yield a prefix of one history of
 * the log, or {@link io.seatlog.storage.CorruptedStorageException}. So does a sector that is torn in its middle only.
 */
@NullMarked
package io.seatlog.storage;

import org.jspecify.annotations.NullMarked;
