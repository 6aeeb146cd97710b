package io.seatlog.cluster;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Longs;
import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the integers of spreadsheets and data frames, unless a form is ambiguous or may hide lost digits. */
final class CsvIntegers {
    /** Spreadsheets keep 15 digits. */
    private static final long SPREADSHEET_LIMIT = 1_000_000_000_000_000L;

    /** A data frame stores a column with empty cells as doubles, and writes them with the suffix {@code .0}. */
    private static final long DOUBLE_LIMIT = 1L << 53;

    /** The formula {@code ="7"} keeps a spreadsheet from rounding the digits. */
    private static final Pattern EXACT = Pattern.compile("(?:'|=\")?([-+]?\\p{Nd}+)\"?");

    private static final Pattern ONE_GROUP = Pattern.compile("-?[1-9]\\d{0,2}[.,]\\d{3}");
    private static final Pattern GROUPS =
            Pattern.compile("(-?[1-9]\\d{0,2}([,.'\u00a0\u202f])\\d{3}(?:\\2\\d{3})*)(?:(?!\\2)[.,]0+)?");
    private static final Pattern ZERO_FRACTION = Pattern.compile("([-+]?\\d+)[.,]0+");
    private static final Pattern EXPONENT = Pattern.compile("[-+]?\\d+(\\.\\d+)?[eE][-+]?\\d{1,3}");

    private CsvIntegers() {}

    /**
     * @param hasDecimalPoint whether the file's numbers are known to have no decimal comma
     * @throws NumberFormatException with a message that can follow "expected an integer"; it may be empty
     */
    static long parseInteger(String text, boolean hasDecimalPoint) {
        Long plainValue = Longs.tryParse(text);
        if (plainValue != null) {
            return plainValue;
        }
        Matcher matcher = EXACT.matcher(text);
        if (matcher.matches()) {
            return parseDigits(matcher.group(1));
        }
        if (ONE_GROUP.matcher(text).matches() && !(hasDecimalPoint && text.contains(","))) {
            throw new NumberFormatException(" without a separator, which may mark thousands or decimals");
        }
        long value = parseFormatted(text);
        long limit = text.matches("[-+]?\\d+\\.0") ? DOUBLE_LIMIT : SPREADSHEET_LIMIT;
        if (value >= limit || value <= -limit) {
            throw new NumberFormatException(
                    " as plain digits; a floating-point number of this size may be rounded, so export the column as text");
        }
        return value;
    }

    private static long parseFormatted(String text) {
        Matcher matcher = GROUPS.matcher(text);
        if (matcher.matches()) {
            return parseDigits(CharMatcher.anyOf(matcher.group(2)).removeFrom(matcher.group(1)));
        }
        if (matcher.usePattern(ZERO_FRACTION).matches()) {
            return parseDigits(matcher.group(1));
        }
        if (!matcher.usePattern(EXPONENT).matches()) {
            throw new NumberFormatException("");
        }
        // A spreadsheet writes 123456789012 as 1.23457E+11, whereas 1.01E+02 has all its digits.
        var number = new BigDecimal(text);
        if (number.scale() < 0) {
            throw new NumberFormatException(" without an exponent, which may hide lost digits");
        }
        return parseDigits(number.stripTrailingZeros().toPlainString());
    }

    private static long parseDigits(String digits) {
        try {
            return Long.parseLong(digits);
        } catch (NumberFormatException _) {
            throw new NumberFormatException("");
        }
    }
}
