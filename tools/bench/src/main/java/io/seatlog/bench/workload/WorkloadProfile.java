package io.seatlog.bench.workload;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** The generated workloads. Each on numbered seats differs from {@link #ONSALE} in one respect. */
public enum WorkloadProfile {
    /** The reference workload. */
    ONSALE(30, 2_000),
    UNIFORM(0, 0),
    HOT_1000(30, 1_000),
    ONE_SEAT(25, 1),
    /** Each group of hot seats overlaps the previous group of its region. */
    CHAIN(30, 2_000),
    /** The first region submits 80% of the commands. */
    ONE_REGION(30, 2_000),
    /** The hot seats change every two seconds. */
    MOVING(30, 2_000),
    /** No load, then the full rate. */
    STEP(30, 2_000),
    /** Every command names one seat. */
    NARROW(30, 2_000),
    /** Every command names 64 adjacent seats. */
    WIDE(30, 2_000),
    /** Events and carts instead of numbered seats; see {@link PlatformWorkload}. */
    PLATFORM(30, 2_000);

    final int hotPercent;
    final int hotSeatCount;

    WorkloadProfile(int hotPercent, int hotSeatCount) {
        this.hotPercent = hotPercent;
        this.hotSeatCount = hotSeatCount;
    }

    public String getName() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    public static List<String> listNames() {
        return Arrays.stream(values()).map(WorkloadProfile::getName).toList();
    }

    public static WorkloadProfile parseName(String name) {
        return Arrays.stream(values())
                .filter(profile -> profile.getName().equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow(() ->
                        new IllegalArgumentException("workload is '" + name + "'; expected one of " + listNames()));
    }

    double getRegionShare(int region, int regionCount) {
        if (this != ONE_REGION || regionCount == 1) {
            return 1.0 / regionCount;
        }
        return region == 0 ? 0.8 : 0.2 / (regionCount - 1);
    }

    /** Maps {@code decile}, from 0 to 9, to a number of adjacent seats. */
    int getGroupSize(int decile, boolean isHot) {
        if (this == NARROW || this == WIDE) {
            return this == NARROW ? 1 : SeatRequest.MAX_SEAT_COUNT;
        }
        int size = decile < 8 ? 1 + decile / 4 : decile - 5;
        if (!isHot) {
            return size;
        }
        return this == CHAIN ? Math.max(2, size) : Math.min(size, hotSeatCount);
    }
}
