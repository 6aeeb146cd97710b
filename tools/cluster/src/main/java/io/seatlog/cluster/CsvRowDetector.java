package io.seatlog.cluster;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.regex.Pattern;

/** Recognizes rows in text that the reader would otherwise ignore: titles and quoted fields. */
final class CsvRowDetector {
    /** The shortest row of an import has four fields, besides the one with the stray quote. */
    private static final int MIN_ROW_SEPARATOR_COUNT = 4;

    private static final Splitter ANY_SEPARATOR_SPLITTER = Splitter.on(CharMatcher.anyOf(",;\t|\r\n"))
            .trimResults(CharMatcher.whitespace().or(CharMatcher.anyOf("\"\ufeff")))
            .omitEmptyStrings();
    private static final Pattern NUMBER =
            Pattern.compile("[\\s\"'=]*[-+]?\\p{Nd}[\\p{Nd}.'\u00a0\u202f]*([eE][-+]?\\d+)?[\\s\"]*");
    private static final Pattern DATE_OR_TIME = Pattern.compile(
            "(?<![\\d:])(\\d{4}-\\d\\d-\\d\\d|\\d\\d?[./]\\d\\d?[./]\\d{2,4}|\\d\\d?:\\d\\d(:\\d\\d)?)(?![\\d:])");
    private static final Pattern WORD_WITH_DIGIT = Pattern.compile("\\S*\\p{Nd}\\S*");
    private static final Pattern ADJACENT_NUMBERS = Pattern.compile("\\p{Nd}[\\s:\"]+\\p{Nd}");

    private CsvRowDetector() {}

    /** Whether {@code line} may be a row or a header. Concatenated files can differ in separator and encoding. */
    static boolean isPossibleRow(String line, List<String> columnNames) {
        String text = DATE_OR_TIME.matcher(line.replace("\0", "")).replaceAll("_");
        List<String> values = ANY_SEPARATOR_SPLITTER.splitToList(text);
        List<String> keys = Lists.transform(values, CsvLayout::getColumnKey);
        return values.stream().filter(WORD_WITH_DIGIT.asMatchPredicate()).count() > 1
                || (values.size() > 1 && NUMBER.matcher(values.getFirst()).matches())
                || ADJACENT_NUMBERS.matcher(text).find()
                || columnNames.stream()
                                .map(CsvLayout::getColumnKey)
                                .filter(keys::contains)
                                .count()
                        > 1;
    }

    /**
     * Two stray quotes are valid CSV. The field between them has at least the end of one row and the start of the next, and so
     * the separators and numbers of a whole row, unlike a note or a postal address.
     *
     * @param headerFieldCount 0 before the header
     */
    static boolean enclosesRows(String field, char separator, int headerFieldCount) {
        if ((field.indexOf('\n') < 0 && field.indexOf('\r') < 0) || field.indexOf(separator) < 0) {
            return false;
        }
        int separatorCount = CharMatcher.is(separator).countIn(field);
        long numberCount = Splitter.on(CharMatcher.anyOf("\r\n" + separator))
                .splitToStream(field)
                .filter(NUMBER.asMatchPredicate())
                .count();
        // A row that omits its empty trailing fields has fewer separators than the header.
        return (numberCount > 0 && separatorCount >= headerFieldCount - 1)
                || (numberCount > 1 && separatorCount >= MIN_ROW_SEPARATOR_COUNT);
    }
}
