/** Write-ahead log and snapshot files. */
@NullMarked
package io.seatlog.storage;

import org.jspecify.annotations.NullMarked;
