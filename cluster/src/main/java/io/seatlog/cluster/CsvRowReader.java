package io.seatlog.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Doubles;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;

/**
 * Streams the rows of a CSV file with a header. It accepts a byte order mark, any line ending, spaces around fields,
 * empty rows, columns in any order and letter case, and additional named columns, which it ignores.
 *
 * <p>A {@code column} parameter is an index into the {@code columnNames} that the reader was opened with. Invalid input
 * throws an {@link IllegalArgumentException} that names the file, the line, the column and the value.
 */
public final class CsvRowReader implements Closeable {
    private static final CharMatcher WHITESPACE = CharMatcher.whitespace();
    private static final int MAX_QUOTED_LENGTH = 200;

    private final String sourceName;
    private final List<String> columnNames;
    private final CsvReader<CsvRecord> csvReader;
    private final Iterator<CsvRecord> records;
    private final int[] fieldIndexes;
    private int headerFieldCount;
    private List<String> fields = List.of();
    private long lineNumber;

    private CsvRowReader(String sourceName, InputStream input, List<String> columnNames) {
        this.sourceName = sourceName;
        this.columnNames = List.copyOf(columnNames);
        this.fieldIndexes = new int[columnNames.size()];
        this.csvReader = CsvReader.builder()
                .detectBomHeader(true)
                .allowExtraFields(true)
                .allowMissingFields(true)
                .trimWhitespacesAroundQuotes(true)
                .ofCsvRecord(input, UTF_8);
        this.records = csvReader.iterator();
    }

    /** Opens {@code file} and checks that its header has every one of the lower-case {@code columnNames}. */
    public static CsvRowReader open(Path file, List<String> columnNames) throws IOException {
        if (Files.isDirectory(file)) {
            throw new IllegalArgumentException(file + " is a directory, expected a CSV file");
        }
        InputStream input = Files.newInputStream(file);
        try {
            return new CsvRowReader(file.toString(), input, columnNames).readHeader();
        } catch (RuntimeException e) {
            input.close();
            throw e;
        }
    }

    /** Like {@link #open}, for {@code text} in memory. Errors name {@code sourceName}. */
    public static CsvRowReader fromText(String sourceName, String text, List<String> columnNames) {
        return new CsvRowReader(sourceName, new ByteArrayInputStream(text.getBytes(UTF_8)), columnNames).readHeader();
    }

    private CsvRowReader readHeader() {
        String expectedHeader = String.join(",", columnNames);
        if (!readNonEmptyRecord()) {
            throw new IllegalArgumentException(sourceName + " is empty, expected the header " + expectedHeader);
        }
        List<String> header = fields.stream().map(CsvRowReader::normalizeName).toList();
        for (int column = 0; column < fieldIndexes.length; column++) {
            String name = columnNames.get(column);
            fieldIndexes[column] = header.indexOf(name);
            if (fieldIndexes[column] < 0) {
                throw createRowError("the header %s has no column %s, expected the comma-separated header %s"
                        .formatted(quote(String.join(",", fields)), name, expectedHeader));
            }
            if (fieldIndexes[column] != header.lastIndexOf(name)) {
                throw createRowError("the header has the column " + name + " twice");
            }
        }
        headerFieldCount = countFieldsWithoutEmptyTail();
        return this;
    }

    /** Advances to the next row that is not empty. Returns false at the end of the file. */
    public boolean readNextRow() {
        if (!readNonEmptyRecord()) {
            return false;
        }
        if (fields.size() > headerFieldCount && countFieldsWithoutEmptyTail() > headerFieldCount) {
            throw createRowError("the row %s has more fields than the header's %d"
                    .formatted(quote(String.join(",", fields)), headerFieldCount));
        }
        return true;
    }

    private boolean readNonEmptyRecord() {
        try {
            while (records.hasNext()) {
                CsvRecord record = records.next();
                fields = record.getFields();
                lineNumber = record.getStartingLineNumber();
                if (countFieldsWithoutEmptyTail() > 0) {
                    return true;
                }
            }
            return false;
        } catch (CsvParseException e) {
            Throwable reason = e.getCause() == null ? e : e.getCause();
            throw new IllegalArgumentException(
                    "%s after line %d: %s".formatted(sourceName, lineNumber, reason.getMessage()), e);
        }
    }

    private int countFieldsWithoutEmptyTail() {
        int count = fields.size();
        while (count > 0 && WHITESPACE.matchesAllOf(fields.get(count - 1))) {
            count--;
        }
        return count;
    }

    public long getLineNumber() {
        return lineNumber;
    }

    /** Returns the field without surrounding spaces; an empty string if the row ends before it. */
    public String getText(int column) {
        int index = fieldIndexes[column];
        return index < fields.size() ? WHITESPACE.trimFrom(fields.get(index)) : "";
    }

    /** Also accepts the suffix {@code .0}, which data frames write in a column that has empty cells. */
    public long getLong(int column, long min, long max) {
        String text = getText(column);
        try {
            long value = Long.parseLong(text, 0, text.length() - (text.endsWith(".0") ? 2 : 0), 10);
            if (value >= min && value <= max) {
                return value;
            }
        } catch (NumberFormatException _) {
            // Reported below, with the range.
        }
        throw createFieldError(column, "an integer from " + min + " to " + max);
    }

    public double getDouble(int column, long min, long max) {
        Double value = Doubles.tryParse(getText(column));
        if (value == null || !(value >= min && value <= max)) {
            throw createFieldError(column, "a number from " + min + " to " + max);
        }
        return value;
    }

    /** Returns the one of {@code constants} that the field names, in any letter case. */
    public <E extends Enum<E>> E getEnum(int column, E[] constants) {
        String text = getText(column).replace(' ', '_').replace('-', '_');
        for (E constant : constants) {
            if (constant.name().equalsIgnoreCase(text)) {
                return constant;
            }
        }
        List<String> names =
                Arrays.stream(constants).map(c -> normalizeName(c.name())).toList();
        throw createFieldError(column, "one of " + String.join(", ", names));
    }

    /** Returns an exception such as {@code f.csv line 3: action is "stop", expected one of ...}. */
    public IllegalArgumentException createFieldError(int column, String expected) {
        return createRowError(columnNames.get(column) + " is " + quote(getText(column)) + ", expected " + expected);
    }

    public IllegalArgumentException createRowError(String message) {
        return new IllegalArgumentException(sourceName + " line " + lineNumber + ": " + message);
    }

    private static String normalizeName(String name) {
        return WHITESPACE.trimAndCollapseFrom(name, '_').replace('-', '_').toLowerCase(Locale.ROOT);
    }

    private static String quote(String value) {
        return '"' + (value.length() > MAX_QUOTED_LENGTH ? value.substring(0, MAX_QUOTED_LENGTH) + "..." : value) + '"';
    }

    @Override
    public void close() throws IOException {
        csvReader.close();
    }
}
