/** The seatlog command. */
@NullMarked
package io.seatlog.cli;

import org.jspecify.annotations.NullMarked;
