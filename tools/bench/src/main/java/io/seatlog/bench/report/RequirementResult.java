package io.seatlog.bench.report;

import org.jspecify.annotations.Nullable;

/** @param measured null if the run gave no value, as for a replica that never served again; that is a miss */
public record RequirementResult(
        String requirement, @Nullable Double measured, boolean passed) {}
