/** A read replica and gateway: it follows the voters' change feed, and forwards commands. See docs/readers.md. */
@NullMarked
package io.seatlog.reader;

import org.jspecify.annotations.NullMarked;
