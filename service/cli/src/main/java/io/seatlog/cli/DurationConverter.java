package io.seatlog.cli;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses durations such as {@code 500ms}, {@code 1.5s}, {@code 10m}, {@code 1h30m} and {@code 2d}. */
final class DurationConverter implements ITypeConverter<Duration> {
    private static final Pattern TERM = Pattern.compile("(\\d{1,9}(?:\\.\\d{1,9})?) *(ms|s|min|m|h|d) *");
    private static final Pattern DURATION = Pattern.compile("(" + TERM + "){1,5}");
    /** Keeps the nanoseconds within a long. */
    private static final Duration MAX_DURATION = Duration.ofDays(36_500);

    @Override
    public Duration convert(String text) {
        String normalized = text.strip().toLowerCase(Locale.ROOT);
        if (!DURATION.matcher(normalized).matches()) {
            throw new TypeConversionException(
                    "'" + text + "' is not a number with a unit (ms, s, m, h or d), such as 500ms, 10m or 1h30m");
        }
        Duration duration = Duration.ofMillis(TERM.matcher(normalized)
                .results()
                .mapToLong(DurationConverter::computeMillis)
                .sum());
        if (duration.compareTo(MAX_DURATION) > 0) {
            throw new TypeConversionException(
                    "'" + text + "' is out of range, expected at most " + MAX_DURATION.toDays() + "d");
        }
        return duration;
    }

    private static long computeMillis(MatchResult term) {
        long unitMillis = switch (term.group(2)) {
            case "ms" -> 1;
            case "s" -> 1000;
            case "h" -> 3_600_000;
            case "d" -> 86_400_000;
            default -> 60_000;
        };
        return new BigDecimal(term.group(1))
                .multiply(BigDecimal.valueOf(unitMillis))
                .longValue();
    }
}
