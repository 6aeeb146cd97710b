/** Backups of a running cluster, and their file format. */
@NullMarked
package io.seatlog.server.backup;

import org.jspecify.annotations.NullMarked;
