package io.seatlog.command;

import java.time.Instant;
import java.util.List;
import java.util.UUID;

/**
 * A committed command in a log of a release before 0.4.0. It may have been acknowledged, but the log does not show
 * whether a peer was idle before it, or proposed a conflicting command that the log lacks.
 */
public record UndeterminedCommand(Instant timestamp, UUID requestId, List<Long> keys) {}
