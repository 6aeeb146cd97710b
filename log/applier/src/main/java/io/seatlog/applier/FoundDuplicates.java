package io.seatlog.applier;

import io.seatlog.command.Results;

/**
 * The answer of {@link CommandApplier#findDuplicatesAndConflicts}.
 *
 * @param requestHashes for each selected command, found or not, the hash that {@link BatchObserver#onStored} gets for its request ID
 */
public record FoundDuplicates(Results results, long[] requestHashes) {}
