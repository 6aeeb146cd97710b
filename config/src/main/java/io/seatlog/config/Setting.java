package io.seatlog.config;

import java.util.Locale;

/**
 * The top-level integer settings of {@code cluster.toml}. A new constant is all that a new setting needs: loading,
 * saving and validation follow from it. Its key is its name in lower case.
 */
public enum Setting {
    SEAT_COUNT(3_000_000, 1, 100_000_000, true, "Seats are numbered from 0 to seat_count - 1."),
    RETRY_WINDOW_MS(60_000, 1_000, 3_600_000, true, "How long a request ID is deduplicated."),
    MAX_BATCH_COMMANDS(8192, 1, 65_536, false, "The most commands that a replica proposes as one batch.");

    private final long defaultValue;
    private final long minimum;
    private final long maximum;
    private final boolean agreementRequired;
    private final String description;

    Setting(long defaultValue, long minimum, long maximum, boolean agreementRequired, String description) {
        this.defaultValue = defaultValue;
        this.minimum = minimum;
        this.maximum = maximum;
        this.agreementRequired = agreementRequired;
        this.description = description;
    }

    public String getKey() {
        return name().toLowerCase(Locale.ROOT);
    }

    public long getDefaultValue() {
        return defaultValue;
    }

    /** Returns true if replicas with different values could diverge. */
    boolean isAgreementRequired() {
        return agreementRequired;
    }

    String getDescription() {
        return description;
    }

    void checkValue(long value) {
        Checks.checkRange(getKey(), value, minimum, maximum);
    }
}
