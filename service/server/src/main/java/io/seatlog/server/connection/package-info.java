/** Authentication and resource limits of client connections. */
@NullMarked
package io.seatlog.server.connection;

import org.jspecify.annotations.NullMarked;
