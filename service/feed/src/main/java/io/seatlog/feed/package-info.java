/**
 * The change feed of one replica, independent of the state machine and of the network. {@link io.seatlog.feed.ChangeFeed}
 * is the entry point.
 *
 * <p>Every command has a <em>rank</em> on which all replicas agree. A <em>cursor</em> is a rank, and stands after all
 * commands through it. Ranges of ranks are therefore open at the start and closed at the end, and any replica's copy of a
 * range can replace another's.
 */
@NullMarked
package io.seatlog.feed;

import org.jspecify.annotations.NullMarked;
