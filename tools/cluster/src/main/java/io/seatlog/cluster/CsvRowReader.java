package io.seatlog.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Streams the rows of a CSV file with a header. It accepts a byte order mark, any line ending, commas, semicolons or
 * tabs as separators, spaces around fields, empty rows, title rows, columns in any order and spelling, and additional
 * named columns, which it ignores.
 *
 * <p>A {@code column} parameter is an index into the {@code columnNames} that the reader was opened with. Invalid input
 * throws an {@link IllegalArgumentException} that names the file, the line, the column and the value.
 */
public final class CsvRowReader implements Closeable {
    private static final CharMatcher WHITESPACE = CharMatcher.whitespace();
    private static final int MAX_QUOTED_LENGTH = 200;
    private static final Pattern GROUPED_NUMBER = Pattern.compile("\\s*[1-9]\\d{0,2}(,\\d{3})+");

    private final String sourceName;
    private final List<String> columnNames;
    private final char separator;
    private final CsvReader<CsvRecord> csvReader;
    private final Iterator<CsvRecord> records;
    private final int[] fieldIndexes;
    private final List<String> quotedTitles = new ArrayList<>();
    private List<String> header = List.of();
    private int namedFieldCount;
    private List<String> fields = List.of();
    private long lineNumber;

    private CsvRowReader(String sourceName, InputStream input, char separator, List<String> columnNames) {
        this.sourceName = sourceName;
        this.columnNames = List.copyOf(columnNames);
        this.separator = separator;
        this.fieldIndexes = new int[columnNames.size()];
        this.csvReader = CsvLayout.openRecords(input, separator);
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
        var input = new PushbackInputStream(Files.newInputStream(file), CsvLayout.MAX_START_BYTES);
        try {
            byte[] start = input.readNBytes(CsvLayout.MAX_START_BYTES);
            input.unread(start);
            CsvLayout layout = CsvLayout.findLayout(start, columnNames);
            return new CsvRowReader(file.toString(), input, layout.separator(), columnNames)
                    .readHeader(layout.headerLineNumber(), requiredCount);
        } catch (IOException | RuntimeException e) {
            input.close();
            throw e;
        }
    }

    /** Like {@link #open}, for {@code text} in memory. Errors name {@code sourceName}. */
    public static CsvRowReader fromText(String sourceName, String text, List<String> columnNames) {
        byte[] bytes = text.getBytes(UTF_8);
        CsvLayout layout = CsvLayout.findLayout(bytes, columnNames);
        return new CsvRowReader(sourceName, new ByteArrayInputStream(bytes), layout.separator(), columnNames)
                .readHeader(layout.headerLineNumber(), columnNames.size());
    }

    private CsvRowReader readHeader(long headerLineNumber, int requiredCount) {
        String expectedHeader = String.join(",", columnNames);
        do {
            if (!readNonEmptyRecord()) {
                throw new IllegalArgumentException(sourceName + " is empty, expected the header " + expectedHeader);
            }
            if (lineNumber < headerLineNumber) {
                skipTitle(headerLineNumber);
            }
        } while (lineNumber < headerLineNumber);
        header = fields;
        namedFieldCount = countFieldsWithoutEmptyTail();
        List<String> keys = Lists.transform(header, CsvLayout::getColumnKey);
        for (int column = 0; column < fieldIndexes.length; column++) {
            String name = columnNames.get(column);
            fieldIndexes[column] = keys.indexOf(CsvLayout.getColumnKey(name));
            if (fieldIndexes[column] < 0 && column < requiredCount) {
                throw createRowError("the header %s has no column %s, expected the header %s"
                        .formatted(quoteRow(), name, expectedHeader));
            }
            if (fieldIndexes[column] != keys.lastIndexOf(CsvLayout.getColumnKey(name))) {
                throw createRowError("the header has the column " + name + " twice");
            }
        }
        return this;
    }

    /** Sorting a whole file moves its header below the data, and concatenated files have several. */
    private void skipTitle(long headerLineNumber) {
        if (CsvRowDetector.isPossibleRow(String.join(String.valueOf(separator), fields), columnNames)) {
            throw createRowError(
                    "the row %s precedes the header in line %d, and may be data; delete it if it is a title, or use one file for each header"
                            .formatted(quoteRow(), headerLineNumber));
        }
        quotedTitles.add(quoteRow());
    }

    /** Advances to the next row that is not empty. Returns false at the end of the file. */
    public boolean readNextRow() {
        return readNextRow(() -> true);
    }

    /**
     * @param isRowValid is called while this reader presents the row with two fields joined as one number, such as {@code 2,500};
     *     if it returns true, the row is ambiguous
     */
    public boolean readNextRow(BooleanSupplier isRowValid) {
        if (!readNonEmptyRecord()) {
            return false;
        }
        // Semicolons also join the values of one field, and commas the digits, so even an empty field may be a shifted
        // one.
        if (separator == ';' && fields.size() != header.size()) {
            throw createRowError("the row %s has %d fields, expected %d; put a field that contains ; in quotes"
                    .formatted(quoteRow(), fields.size(), header.size()));
        }
        if ((separator == ',' && fields.size() > header.size()) || countFieldsWithoutEmptyTail() > namedFieldCount) {
            throw createRowError(
                    "the row %s has more fields than the header's %d; put a field that contains the separator in quotes"
                            .formatted(quoteRow(), namedFieldCount));
        }
        if (separator == ',' && fields.size() < header.size()) {
            checkShortRow(isRowValid);
        }
        return true;
    }

    /** The number of its fields cannot reveal a thousands separator. */
    private void checkShortRow(BooleanSupplier isRowValid) {
        for (int index = 1; index < fields.size(); index++) {
            if (isGroupedNumber(index) && isAmbiguousComma(index, isRowValid)) {
                throw createRowError(
                        "%s may be one number or two, since the row has %d of %d fields; write all of them, and no thousands separator"
                                .formatted(quote(joinFields(index)), fields.size(), header.size()));
            }
        }
    }

    /** Whether joining the number at {@code firstIndex}, and possibly later ones, gives a valid row with other values. */
    private boolean isAmbiguousComma(int firstIndex, BooleanSupplier isRowValid) {
        List<String> originalFields = fields;
        List<String> originalValues = listValues();
        fields = new ArrayList<>(originalFields);
        try {
            for (int index = firstIndex; index < fields.size(); index++) {
                while (index < fields.size() && isGroupedNumber(index)) {
                    fields.set(index - 1, joinFields(index));
                    fields.remove(index);
                    if (!listValues().equals(originalValues) && isRowValid.getAsBoolean()) {
                        return true;
                    }
                }
            }
            return false;
        } finally {
            fields = originalFields;
        }
    }

    private boolean isGroupedNumber(int index) {
        return fields.get(index).length() == 3
                && GROUPED_NUMBER.matcher(joinFields(index)).matches();
    }

    private String joinFields(int index) {
        return fields.get(index - 1) + "," + fields.get(index);
    }

    private List<String> listValues() {
        return IntStream.range(0, fieldIndexes.length).mapToObj(this::getText).toList();
    }

    private boolean readNonEmptyRecord() {
        try {
            while (records.hasNext()) {
                CsvRecord record = records.next();
                fields = record.getFields();
                lineNumber = record.getStartingLineNumber();
                fields.forEach(this::checkLineBreaks);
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

    private void checkLineBreaks(String field) {
        if (CsvRowDetector.enclosesRows(field, separator, header.size())) {
            throw createRowError("the quoted field %s seems to enclose rows; close its quote, or remove its line breaks"
                    .formatted(quote(field)));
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
        return IntStream.range(0, header.size())
                .filter(index -> !Ints.contains(fieldIndexes, index))
                .mapToObj(index -> normalizeName(header.get(index)))
                .filter(name -> !name.isEmpty())
                .toList();
    }

    /** Returns the lines before the header, quoted for a message. */
    public List<String> listQuotedTitles() {
        return List.copyOf(quotedTitles);
    }

    /** Returns the column's index in the file's header, or -1. */
    public int getFieldIndex(int column) {
        return fieldIndexes[column];
    }

    public long getLineNumber() {
        return lineNumber;
    }

    /** Returns the field without surrounding spaces; an empty string if the row ends before it. */
    public String getText(int column) {
        int index = fieldIndexes[column];
        return index >= 0 && index < fields.size() ? WHITESPACE.trimFrom(fields.get(index)) : "";
    }

    /** Accepts the forms of {@link CsvIntegers}. */
    public long getLong(int column, long min, long max) {
        String hint = "";
        try {
            long value = CsvIntegers.parseInteger(getText(column), separator == ',');
            if (value >= min && value <= max) {
                return value;
            }
        } catch (NumberFormatException e) {
            hint = e.getMessage();
        }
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
