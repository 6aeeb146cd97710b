package io.seatlog.bench.report;

/**
 * What a run did to the cluster beside the ordinary load.
 *
 * @param startUnixMillis the end of the warm-up
 * @param firstKillUnixMillis 0 if no replica was killed
 * @param endUnixMillis the last row of the fault schedule or the end of an overload; the start if there is neither
 */
public record Disturbance(long startUnixMillis, long firstKillUnixMillis, long endUnixMillis) {}
