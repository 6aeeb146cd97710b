/** The history checker. See docs/checker.md. */
@NullMarked
package io.seatlog.bench.check;

import org.jspecify.annotations.NullMarked;
