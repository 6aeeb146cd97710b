package io.seatlog.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.primitives.Doubles;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import io.seatlog.config.FileErrors;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;

/**
 * Streams the rows of a CSV file with a header. It accepts a byte order mark, any line ending, commas, semicolons or
 * tabs as separators, spaces around fields, empty rows, columns in any order and letter case, and additional named
 * columns, which it ignores.
 *
 * <p>A {@code column} parameter is an index into the {@code columnNames} that the reader was opened with. Invalid input
 * throws an {@link IllegalArgumentException} that names the file, the line, the column and the value.
 */
public final class CsvRowReader implements Closeable {
    private static final CharMatcher WHITESPACE = CharMatcher.whitespace();
    private static final int MAX_QUOTED_LENGTH = 200;
    private static final int MAX_HEADER_BYTES = 4096;

    private final String sourceName;
    private final List<String> columnNames;
    private final char separator;
    private final CsvReader<CsvRecord> csvReader;
    private final Iterator<CsvRecord> records;
    private final int[] fieldIndexes;
    private List<String> header = List.of();
    private int headerFieldCount;
    private List<String> fields = List.of();
    private long lineNumber;

    private CsvRowReader(String sourceName, InputStream input, char separator, List<String> columnNames) {
        this.sourceName = sourceName;
        this.columnNames = List.copyOf(columnNames);
        this.separator = separator;
        this.fieldIndexes = new int[columnNames.size()];
        this.csvReader = CsvReader.builder()
                .fieldSeparator(separator)
                .detectBomHeader(true)
                .allowExtraFields(true)
                .allowMissingFields(true)
                .trimWhitespacesAroundQuotes(true)
                .ofCsvRecord(input, UTF_8);
        this.records = csvReader.iterator();
    }

    /** Opens {@code file} and checks that its header has every one of the lower-case {@code columnNames}. */
    public static CsvRowReader open(Path file, List<String> columnNames) throws IOException {
        return open(file, columnNames, columnNames.size());
    }

    /** Requires only the first {@code requiredCount} columns. An absent one is empty in every row. */
    public static CsvRowReader open(Path file, List<String> columnNames, int requiredCount) throws IOException {
        if (Files.isDirectory(file)) {
            throw new IllegalArgumentException(file + " is a directory, expected a CSV file");
        }
        var input = new PushbackInputStream(Files.newInputStream(file), MAX_HEADER_BYTES);
        try {
            byte[] start = input.readNBytes(MAX_HEADER_BYTES);
            input.unread(start);
            return new CsvRowReader(file.toString(), input, findSeparator(start), columnNames)
                    .readHeader(requiredCount);
        } catch (IOException | RuntimeException e) {
            input.close();
            throw e;
        }
    }

    /** Like {@link #open}, for {@code text} in memory. Errors name {@code sourceName}. */
    public static CsvRowReader fromText(String sourceName, String text, List<String> columnNames) {
        byte[] bytes = text.getBytes(UTF_8);
        return new CsvRowReader(sourceName, new ByteArrayInputStream(bytes), findSeparator(bytes), columnNames)
                .readHeader(columnNames.size());
    }

    /** No column name contains a separator, so the header is unambiguous. A tab beside another one is white space. */
    private static char findSeparator(byte[] start) {
        return new String(start, ISO_8859_1)
                .lines()
                .filter(line ->
                        line.contains(",") || line.contains(";") || line.strip().contains("\t"))
                .map(line -> line.contains(",") ? ',' : line.contains(";") ? ';' : '\t')
                .findFirst()
                .orElse(',');
    }

    private CsvRowReader readHeader(int requiredCount) {
        String expectedHeader = String.join(",", columnNames);
        if (!readNonEmptyRecord()) {
            throw new IllegalArgumentException(sourceName + " is empty, expected the header " + expectedHeader);
        }
        header = fields.stream().map(CsvRowReader::normalizeName).toList();
        for (int column = 0; column < fieldIndexes.length; column++) {
            String name = columnNames.get(column);
            fieldIndexes[column] = header.indexOf(name);
            if (fieldIndexes[column] < 0 && column < requiredCount) {
                throw createRowError("the header %s has no column %s, expected the header %s in the first row"
                        .formatted(quoteRow(), name, expectedHeader));
            }
            if (fieldIndexes[column] != header.lastIndexOf(name)) {
                throw createRowError("the header has the column " + name + " twice");
            }
        }
        headerFieldCount = separator == ';' ? fields.size() : countFieldsWithoutEmptyTail();
        return this;
    }

    /** Advances to the next row that is not empty. Returns false at the end of the file. */
    public boolean readNextRow() {
        if (!readNonEmptyRecord()) {
            return false;
        }
        // Semicolons also join the values of one field, so an additional empty field may be a shifted one.
        if (separator == ';' && fields.size() != headerFieldCount) {
            throw createRowError("the row %s has %d fields, expected %d; put a field that contains ; in quotes"
                    .formatted(quoteRow(), fields.size(), headerFieldCount));
        }
        if (fields.size() > headerFieldCount && countFieldsWithoutEmptyTail() > headerFieldCount) {
            throw createRowError(
                    "the row %s has more fields than the header's %d".formatted(quoteRow(), headerFieldCount));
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

    public List<String> listIgnoredColumns() {
        return header.stream()
                .filter(name -> !name.isEmpty() && !columnNames.contains(name))
                .toList();
    }

    public long getLineNumber() {
        return lineNumber;
    }

    /** Returns the field without surrounding spaces; an empty string if the row ends before it. */
    public String getText(int column) {
        int index = fieldIndexes[column];
        return index >= 0 && index < fields.size() ? WHITESPACE.trimFrom(fields.get(index)) : "";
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
        // A spreadsheet writes the owner 123456789012 as 1.23457E+11.
        String hint = text.matches("[-+.\\d]+[eE][-+]?\\d+") ? " without an exponent, which may hide lost digits" : "";
        throw createFieldError(column, "an integer from " + min + " to " + max + hint);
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

    private String quoteRow() {
        return quote(String.join(String.valueOf(separator), fields));
    }

    private static String quote(String value) {
        return '"' + FileErrors.escapeInvisibleCharacters(Ascii.truncate(value, MAX_QUOTED_LENGTH, "...")) + '"';
    }

    @Override
    public void close() throws IOException {
        csvReader.close();
    }
}
