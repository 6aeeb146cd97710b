package io.seatlog.client;

import java.time.Instant;

/**
 * One executed command of the change feed. It changed its seats only if its result is successful.
 *
 * @param timestamp the time at which the command took effect; it can decrease, even on one seat
 */
public record Change(Instant timestamp, SeatCommand command, SeatResult.Executed result) {}
