package io.seatlog.cli;

import com.google.common.base.Strings;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Left-aligned columns for a terminal. A row may have fewer cells than the header. */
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

    void print(PrintWriter output) {
        for (List<String> row : rows) {
            var line = new StringBuilder();
            for (int column = 0; column < row.size(); column++) {
                line.append(Strings.padEnd(row.get(column), columnWidths[column] + COLUMN_GAP, ' '));
            }
            output.println(line.toString().stripTrailing());
        }
    }
}
