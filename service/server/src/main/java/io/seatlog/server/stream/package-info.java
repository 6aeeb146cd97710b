/** Sends gRPC streams from threads of their own. */
@NullMarked
package io.seatlog.server.stream;

import org.jspecify.annotations.NullMarked;
