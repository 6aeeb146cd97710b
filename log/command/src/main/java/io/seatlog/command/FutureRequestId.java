package io.seatlog.command;

import java.time.Instant;

/**
 * The result that goes with {@link Outcome#REQUEST_ID_IN_FUTURE}, in Unix milliseconds.
 *
 * @param requestMillis the time in the request ID
 * @param clusterMillis the timestamp of the attempt
 */
public record FutureRequestId(long requestMillis, long clusterMillis) {
    /** How far the time in a request ID may be ahead of its command's timestamp. */
    public static final long MAX_LEAD_MICROS = 10_000_000;

    public static FutureRequestId decodeResult(ByteReader result) {
        return new FutureRequestId(result.readLong(), result.readLong());
    }

    public void encodeResult(ByteWriter result) {
        result.writeLong(requestMillis);
        result.writeLong(clusterMillis);
    }

    /** Returns the error message, without the name of the field at its start. */
    public String describeProblem() {
        return "has the time " + Instant.ofEpochMilli(requestMillis) + "; expected at most "
                + MAX_LEAD_MICROS / 1_000_000 + " s after the cluster's time " + Instant.ofEpochMilli(clusterMillis);
    }
}
