/**
 * The client's batching, retries and failover. Not part of the API: it is public only for the library and the simulator.
 * It is deterministic, given a {@link io.seatlog.client.internal.TaskScheduler}, a random generator and one {@link
 * io.seatlog.client.internal.ReplicaChannel} per replica.
 *
 * <p>While a command is outstanding, the client pings a replica that has sent nothing for 15 ms. The <em>fallback</em>
 * is the ready replica with the lowest sum of round trip and commit latency; without one, it is a replica that advises
 * hedging but still grants credits.
 *
 * <ul>
 *   <li>After silence, a broken stream or hedging advice, all outstanding commands and reads are hedged, and new ones
 *       go to the fallback. They return once the replica has been ready for as long as its outage lasted, and at most 2
 *       s.
 *   <li>After the attempt timeout, one command is hedged, once some replica has answered a later message. New ones go
 *       to the fallback until the link has delivered its backlog.
 *   <li>A refusal or an unknown outcome is retried at once on an untried replica, and otherwise after a backoff.
 *   <li>A command without credits goes to another replica once it has waited for as long as that one is slower. For 2.5
 *       s after an outage it waits as during one, since replicas refuse commands until they have recovered.
 *   <li>A silent connection is replaced after the request timeout, and at least 6 s.
 * </ul>
 *
 * <p>The first round of hedges has as many commands as were answered in the last second, or a tenth of that if their
 * replica still answers. Later rounds follow the measured speed of the link; see {@code HedgeWindow}.
 */
@NullMarked
package io.seatlog.client.internal;

import org.jspecify.annotations.NullMarked;
