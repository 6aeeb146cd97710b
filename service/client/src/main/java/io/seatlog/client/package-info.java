/** The Java client library. */
@NullMarked
package io.seatlog.client;

import org.jspecify.annotations.NullMarked;
