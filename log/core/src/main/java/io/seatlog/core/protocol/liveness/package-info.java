/**
 * Which peers are reachable, suspected or late.
 *
 * <p>The announcement deadline grows to 1.5 times a gap that all links have had recently, up to 180 ms, and does not
 * apply for 600 ms after a pause of this replica. A replica that resumes stamps ahead by one message delay and 20 ms,
 * above the abstentions in transit. One that hears no quorum for two deadlines, or from which too many peers abstain,
 * advises its clients to hedge. One that hears no quorum is suspected once it reaches its timestamp limit, although its
 * heartbeats still arrive. A quorum's queueing delay above 25 ms adds twice its excess to the suspicion timeout.
 */
@NullMarked
package io.seatlog.core.protocol.liveness;

import org.jspecify.annotations.NullMarked;
