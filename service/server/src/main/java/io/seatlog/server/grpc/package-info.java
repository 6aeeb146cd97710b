/** The gRPC interface for commands. */
@NullMarked
package io.seatlog.server.grpc;

import org.jspecify.annotations.NullMarked;
