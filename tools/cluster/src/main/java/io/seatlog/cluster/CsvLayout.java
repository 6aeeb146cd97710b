package io.seatlog.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The separator and the header of a CSV file: those that yield the most of the expected columns.
 *
 * @param headerLineNumber 0 if no line names any column
 */
record CsvLayout(char separator, long headerLineNumber) {
    /** The header must end within these. */
    static final int MAX_START_BYTES = 64 << 10;

    private static final char[] SEPARATORS = {',', ';', '\t'};
    private static final CharMatcher WORD_SEPARATORS = CharMatcher.whitespace().or(CharMatcher.anyOf("_-"));

    /** @param start the first bytes of the file */
    static CsvLayout findLayout(byte[] start, List<String> columnNames) {
        Set<String> keys = columnNames.stream().map(CsvLayout::getColumnKey).collect(Collectors.toSet());
        var layout = new CsvLayout(SEPARATORS[0], 0);
        long maxMatchCount = 0;
        for (char separator : SEPARATORS) {
            try {
                for (CsvRecord record : openRecords(new ByteArrayInputStream(start), separator)) {
                    long matchCount = record.getFields().stream()
                            .map(CsvLayout::getColumnKey)
                            .filter(keys::contains)
                            .distinct()
                            .count();
                    if (matchCount > maxMatchCount) {
                        maxMatchCount = matchCount;
                        layout = new CsvLayout(separator, record.getStartingLineNumber());
                    }
                }
            } catch (CsvParseException _) {
                // The separator is another, the bytes end within a field, or reading the rows will report it.
            }
        }
        return layout;
    }

    static CsvReader<CsvRecord> openRecords(InputStream input, char separator) {
        return CsvReader.builder()
                .fieldSeparator(separator)
                .detectBomHeader(true)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .allowUnclosedQuote(false)
                .trimWhitespacesAroundQuotes(true)
                .ofCsvRecord(input, UTF_8);
    }

    /** Equates {@code first_seat}, {@code First Seat} and {@code firstSeat}. */
    static String getColumnKey(String name) {
        return WORD_SEPARATORS.removeFrom(name).toLowerCase(Locale.ROOT);
    }
}
