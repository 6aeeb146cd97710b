/** The seat service: gRPC and HTTP in front of a replica. */
@NullMarked
package io.seatlog.server;

import org.jspecify.annotations.NullMarked;
