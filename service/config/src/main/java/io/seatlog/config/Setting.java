package io.seatlog.config;

import java.util.List;
import java.util.Locale;

/**
 * The top-level settings of {@code cluster.toml}: integers, or choices held as their index. A new constant is all that a new setting needs: loading,
 * saving and validation follow from it. Its key is its name in lower case. One that requires agreement changes the
 * fingerprint that data directories store, so existing directories then need a migration.
 */
public enum Setting {
    SEAT_COUNT(3_000_000, 1, 1_000_000_000, true, "Seats are numbered from 0 to seat_count - 1."),
    CATALOG_SEATS(10_000_000, 1, 4_000_000_000L, true, "The most seats of all unarchived events together."),
    RETRY_WINDOW_MS(60_000, 1_000, 3_600_000, true, "How long a request ID is deduplicated."),
    MAX_BATCH_COMMANDS(8192, 1, 65_536, false, "The most commands that a replica proposes as one batch."),
    FEED_RETENTION_MIB(256, 1, 16_384, false, "The memory for the latest changes, with the failed commands."),
    FEED_RETENTION_DAYS(397, 1, 36_500, false, "How long a replica keeps the successful changes on disk."),
    FEED_MAX_DISK_MIB(65_536, 64, 1L << 30, false, "Beyond this size, a replica deletes its oldest changes early."),
    WARMUP_MS(
            30_000,
            0,
            600_000,
            false,
            "The longest time that a started replica spends compiling its code on synthetic load."),
    STARTUP_HISTORY(List.of("off", "on"), "on lets bench check a restart of all replicas, for up to 256 MiB of heap."),
    PEER_CARRIER(
            List.of("auto", "tcp", "udp"),
            "auto is UDP beyond loopback or with emulation; choose tcp if UDP is blocked."),
    LOOKAHEAD(List.of("auto", "on", "off"), "Lookahead keeps contention on the fast path; off is plain EPaxos*.");

    private final long defaultValue;
    private final long minimum;
    private final long maximum;
    private final boolean agreementRequired;
    private final String description;

    @SuppressWarnings("ImmutableEnumChecker") // Created by List.of.
    private final List<String> choices;

    Setting(long defaultValue, long minimum, long maximum, boolean agreementRequired, String description) {
        this.defaultValue = defaultValue;
        this.minimum = minimum;
        this.maximum = maximum;
        this.agreementRequired = agreementRequired;
        this.description = description;
        choices = List.of();
    }

    /** The first choice is the default. */
    Setting(List<String> choices, String description) {
        defaultValue = 0;
        minimum = 0;
        maximum = choices.size() - 1L;
        agreementRequired = false;
        this.description = description;
        this.choices = choices;
    }

    public boolean hasChoices() {
        return !choices.isEmpty();
    }

    public String getChoice(long value) {
        return choices.get((int) value);
    }

    /** @throws IllegalArgumentException if {@code text} is not one of the choices, in any letter case */
    public long parseChoice(String text) {
        int index = choices.indexOf(text.toLowerCase(Locale.ROOT));
        if (index < 0) {
            throw Checks.createError(getKey(), text, "one of " + choices);
        }
        return index;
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
