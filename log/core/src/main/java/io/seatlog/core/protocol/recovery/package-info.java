/**
 * Deciding the timestamps that their coordinator has left open.
 *
 * <p>Candidates take turns in index order, starting at the coordinator. Those whose prefix of that coordinator trails
 * another candidate's by over 1 s follow the rest. While at most f prefixes are stuck at a quorum, their coordinators
 * come last and nobody waits for their ballots. A coordinator recovers its own instance once that is overdue and a peer
 * has rejected it. Once its own prefix is stuck, it refuses new commands until that lags by less than 1 s, since they
 * would probably need a second ballot.
 *
 * <p>A promise outlives its ballot. A rejection whose range is already decided therefore shows no rival, and the
 * recoverer retries at once. An acceptor that knows every decision in a requested range answers without a promise.
 *
 * <p>A replica sends nothing until its turn ends, so a storm is handled in many short turns, and a peer with deferred
 * messages is not suspected. One answer to Recover omits the proposals that the recoverer has, and ends at the peer's
 * repair window or at 8 MiB.
 */
@NullMarked
package io.seatlog.core.protocol.recovery;

import org.jspecify.annotations.NullMarked;
