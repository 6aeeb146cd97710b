/**
 * Whether this replica may vote, given that its disk may be empty or old.
 *
 * <p>The renewal of a limit takes four syncs, so that much is added to it while every quorum has slow syncs, up to 40
 * s. Except in leases, a replica also stays within 2.1 s of the stored time, to which cluster time can step back. The
 * bound L of a rejoin is the replica's own limit, or a later one up to 3.6 s after the stored time.
 *
 * <p>A log from before 0.4.0 can hold a limit that a wrong clock has requested, years ahead. Its limits are therefore
 * read as one <em>inherited limit</em>, and its stored time is 1.5 s before its decided watermark. While the inherited
 * limit is above all others, a rejoin needs the replies of all replicas. They report their highest proposal, accepted
 * value or decided watermark, which replaces the inherited limit, since no message of the earlier release can still
 * arrive. The replica also learns its own timestamps that a peer has as decided, before it votes. With {@code
 * --trust-disk} it collects the same reports while it votes, and lowers its inherited limit once it has decided what
 * they name.
 */
@NullMarked
package io.seatlog.core.protocol.rejoin;

import org.jspecify.annotations.NullMarked;
