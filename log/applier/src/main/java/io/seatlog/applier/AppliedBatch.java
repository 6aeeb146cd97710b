package io.seatlog.applier;

import io.seatlog.command.Results;

/**
 * What an {@link OrderedBatch} has produced.
 *
 * @param resultSum the sum of a hash of each command's request ID, outcome and result
 */
public record AppliedBatch(Results results, long resultSum) {}
