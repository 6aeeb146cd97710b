/** Who calls the client APIs, and what each caller may do. */
@NullMarked
package io.seatlog.server.access;

import org.jspecify.annotations.NullMarked;
