package io.seatlog.cli;

import com.google.common.base.Strings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;

/** Left-aligned columns for a terminal. */
final class TextTable {
    private static final int COLUMN_GAP = 2;

    private final List<List<String>> rows = new ArrayList<>();
    private final int[] columnWidths;

    TextTable(String... header) {
        columnWidths = new int[header.length];
        addRow((Object[]) header);
    }

    void addRow(Object... cells) {
        List<String> row = Arrays.stream(cells).map(String::valueOf).toList();
        for (int column = 0; column < row.size(); column++) {
            columnWidths[column] =
                    Math.max(columnWidths[column], row.get(column).length());
        }
        rows.add(row);
    }

    /** Returns the lines, without a final line break. */
    @Override
    public String toString() {
        var lines = new StringJoiner("\n");
        for (List<String> row : rows) {
            var line = new StringBuilder();
            for (int column = 0; column < row.size(); column++) {
                line.append(Strings.padEnd(row.get(column), columnWidths[column] + COLUMN_GAP, ' '));
            }
            lines.add(line.toString().stripTrailing());
        }
        return lines.toString();
    }
}
