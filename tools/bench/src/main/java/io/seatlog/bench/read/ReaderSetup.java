package io.seatlog.bench.read;

import static com.google.common.base.Preconditions.checkArgument;

import io.seatlog.cluster.LocalReaders;

/**
 * The read replicas of a run. Direct connections send their commands to them, and not to the voters.
 *
 * @param readRate HTTP reads of section maps per second, at all readers together
 */
public record ReaderSetup(int readerCount, double readRate) {
    public static final ReaderSetup NONE = new ReaderSetup(0, 0);

    private static final long MAX_READ_RATE = 10_000_000;

    public ReaderSetup {
        LocalReaders.checkCount(readerCount);
        if (!(readRate >= 0 && readRate <= MAX_READ_RATE)) {
            throw new IllegalArgumentException("--read-rate is " + readRate + "; expected 0 to " + MAX_READ_RATE);
        }
        checkArgument(readRate == 0 || readerCount > 0, "--readers is 0; expected at least 1 for --read-rate");
    }
}
