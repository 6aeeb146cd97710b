/**
 * The client's batching, retries and failover. Not part of the API: it is public only for the library and the simulator.
 * It is deterministic, given a {@link io.seatlog.client.internal.TaskScheduler}, a random generator and one {@link
 * io.seatlog.client.internal.ReplicaChannel} per replica.
 */
@NullMarked
package io.seatlog.client.internal;

import org.jspecify.annotations.NullMarked;
