package io.seatlog.cli.imports;

/** The bounds on the rate of an import, in carts per second. The maximum takes precedence. */
public record RateRange(double minRate, double maxRate) {
    double clampRate(double rate) {
        return Math.min(Math.max(rate, minRate), maxRate);
    }
}
