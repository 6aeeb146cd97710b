/** The HTTP interface. */
@NullMarked
package io.seatlog.server.http;

import org.jspecify.annotations.NullMarked;
