/** Measurements and their text and JSON forms. */
@NullMarked
package io.seatlog.bench.report;

import org.jspecify.annotations.NullMarked;
