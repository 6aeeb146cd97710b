package io.seatlog.client;

import io.seatlog.api.Status;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.UUID;

/** How a command ended, after the client's own retries. */
public sealed interface SeatResult {
    /** The ID to pass to {@link SeatClient#submit(UUID, SeatCommand)} for a retry. */
    UUID requestId();

    /**
     * The command is durable and ordered; {@code status} says whether it changed the seats.
     *
     * <p>A retry with the same request ID returns the same status and changes nothing. To try again after a status such
     * as {@code SEAT_UNAVAILABLE}, use a new request ID.
     *
     * @param expiresAt after a successful hold or extension, the earliest expiry of the seats. It can be in the past:
     *     see {@link #isExpired}.
     * @param failedSeat after {@code SEAT_UNAVAILABLE}, {@code NOT_HELD} or {@code NOT_PURCHASED}, the first such seat
     */
    record Executed(UUID requestId, Status status, Optional<Instant> expiresAt, OptionalInt failedSeat)
            implements SeatResult {
        /** Returns true if the status is {@code OK}, also for a hold that {@linkplain #isExpired has expired} since. */
        public boolean isSuccessful() {
            return status == Status.OK;
        }

        /** Returns the time until {@link #expiresAt} by this machine's clock, which is negative after it. */
        public Optional<Duration> getRemainingTime() {
            return expiresAt.map(expiry -> Duration.between(Instant.now(), expiry));
        }

        /**
         * Returns true if {@link #expiresAt} has passed by this machine's clock. A TTL can count from as early as the
         * creation of the request ID, so after an outage or a late retry a new result can already be expired.
         */
        public boolean isExpired() {
            return getRemainingTime()
                    .filter(time -> time.compareTo(Duration.ZERO) <= 0)
                    .isPresent();
        }
    }

    /**
     * No attempt of this call has executed or ever will.
     *
     * <p>A retry after {@code retryDelay} is safe, with the same request ID or a new one. The exception is a call that
     * itself repeated the ID of an {@link Unknown} call: that earlier call is still unknown, so keep its ID.
     *
     * @param status {@code OVERLOADED} or {@code NO_QUORUM}
     */
    record Refused(UUID requestId, Status status, Duration retryDelay) implements SeatResult {}

    /**
     * The command may have executed, and may still execute.
     *
     * <p>A retry with the same request ID and command, within the retry window, executes it at most once and returns
     * its status. A retry with a new request ID can execute it twice.
     *
     * @param status {@code OUTCOME_UNKNOWN}, or a status after which the same retry is futile. {@code REQUEST_EXPIRED}: the ID is older than
     *     the retry window, so read the seats. {@code REQUEST_ID_CONFLICT}: the ID has executed with other content, such as the
     *     same seats in another order, so resend the first command unchanged.
     */
    record Unknown(UUID requestId, Status status) implements SeatResult {
        public Unknown(UUID requestId) {
            this(requestId, Status.OUTCOME_UNKNOWN);
        }
    }
}
