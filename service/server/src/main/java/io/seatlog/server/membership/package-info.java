/** The members of the current epoch, and the gRPC service that changes them. */
@NullMarked
package io.seatlog.server.membership;

import org.jspecify.annotations.NullMarked;
