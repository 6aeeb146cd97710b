package io.seatlog.applier;

import io.seatlog.command.Results;

/**
 * What an {@link OrderedBatch} has produced.
 *
 * @param resultSum the sum of a hash of each command's request ID, outcome and result
 * @param requestHashes for each entry of {@code results}, a seeded hash of its request ID; empty unless requested
 */
public record AppliedBatch(Results results, long resultSum, long[] requestHashes) {}
