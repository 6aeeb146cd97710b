/** The change feed: executed commands in per-seat order, resumable on any replica. */
@NullMarked
package io.seatlog.server.feed;

import org.jspecify.annotations.NullMarked;
