/** Compiles the hot code on a disposable cluster before the first sale. */
@NullMarked
package io.seatlog.server.warmup;

import org.jspecify.annotations.NullMarked;
