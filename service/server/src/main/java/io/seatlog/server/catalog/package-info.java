/** The gRPC services and HTTP routes of events and carts. */
@NullMarked
package io.seatlog.server.catalog;

import org.jspecify.annotations.NullMarked;
