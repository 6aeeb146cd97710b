/** Open-loop load generator and history checker. */
@NullMarked
package io.seatlog.bench;

import org.jspecify.annotations.NullMarked;
