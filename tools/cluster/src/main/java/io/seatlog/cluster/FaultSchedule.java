package io.seatlog.cluster;

import com.google.common.base.Splitter;
import io.seatlog.cluster.Fault.Action;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** The faults of a CSV file with the header {@code offset_ms,action,target,value}. See docs/bench.md. */
public final class FaultSchedule {
    private static final List<String> COLUMNS = List.of("offset_ms", "action", "target", "value");
    private static final int OFFSET = 0;
    private static final int ACTION = 1;
    private static final int TARGET = 2;
    private static final int VALUE = 3;
    private static final long MAX_OFFSET_MS = 365L * 24 * 3_600_000;
    private static final long MAX_DISK_DELAY_MS = 3_600_000;
    private static final long MAX_BYTES_PER_SECOND = 1_000_000_000_000L;
    private static final int MAX_FAULT_COUNT = 100_000;

    private record Row(Fault fault, String location) {}

    private final List<Row> rows = new ArrayList<>();

    private FaultSchedule(String sourceName, CsvRowReader reader) {
        while (reader.readNextRow()) {
            if (rows.size() == MAX_FAULT_COUNT) {
                throw reader.createRowError("a fault file has at most " + MAX_FAULT_COUNT + " rows");
            }
            rows.add(new Row(readFault(reader), sourceName + " line " + reader.getLineNumber()));
        }
        rows.sort(Comparator.comparingLong(row -> row.fault().offsetMs()));
    }

    public static FaultSchedule load(Path file) throws IOException {
        try (CsvRowReader reader = CsvRowReader.open(file, COLUMNS)) {
            return new FaultSchedule(file.toString(), reader);
        }
    }

    public static FaultSchedule parse(String text) {
        return new FaultSchedule("fault schedule", CsvRowReader.fromText("fault schedule", text, COLUMNS));
    }

    public static FaultSchedule fromFaults(List<Fault> faults) {
        return parse(formatRows(faults));
    }

    /** Returns the content of an equivalent fault file. */
    public String formatCsv() {
        return formatRows(getFaults());
    }

    private static String formatRows(List<Fault> faults) {
        var text = new StringBuilder(String.join(",", COLUMNS)).append('\n');
        faults.forEach(fault -> text.append(fault.formatRow()).append('\n'));
        return text.toString();
    }

    /** Returns the faults by offset. Faults with equal offsets keep the order of their rows. */
    public List<Fault> getFaults() {
        return rows.stream().map(Row::fault).toList();
    }

    /** Throws an {@link IllegalArgumentException} if a target is not among {@code replicaNames}. */
    public void checkTargets(List<String> replicaNames) {
        for (Row row : rows) {
            for (String target : row.fault().targets()) {
                if (!replicaNames.contains(target)) {
                    throw new IllegalArgumentException("%s: target is \"%s\", expected one of %s"
                            .formatted(row.location(), target, String.join(", ", replicaNames)));
                }
            }
        }
    }

    private static Fault readFault(CsvRowReader reader) {
        long offsetMs = reader.getLong(OFFSET, 0, MAX_OFFSET_MS);
        Action action = reader.getEnum(ACTION, Action.values());
        List<String> targets = Splitter.on(';')
                .trimResults()
                .omitEmptyStrings()
                .splitToList(reader.getText(TARGET).toLowerCase(Locale.ROOT));
        if (targets.equals(List.of("*")) || targets.equals(List.of("all"))) {
            targets = List.of();
        }
        String expectedTargets = action.describeExpectedTargets(targets);
        if (!expectedTargets.isEmpty()) {
            throw reader.createFieldError(TARGET, expectedTargets);
        }
        return new Fault(offsetMs, action, targets, readValue(reader, action));
    }

    private static double readValue(CsvRowReader reader, Action action) {
        return switch (action) {
            case LOSS -> reader.getDouble(VALUE, 0, 1);
            case BANDWIDTH, DISK_BANDWIDTH -> (double) reader.getLong(VALUE, 0, MAX_BYTES_PER_SECOND);
            case DISK_DELAY -> (double) reader.getLong(VALUE, 0, MAX_DISK_DELAY_MS);
            case CLOCK_OFFSET -> (double) reader.getLong(VALUE, -MAX_OFFSET_MS, MAX_OFFSET_MS);
            default -> {
                // A value here is probably meant as a duration, which would silently have no effect.
                if (!List.of("", "0").contains(reader.getText(VALUE))) {
                    throw reader.createFieldError(VALUE, "no value for " + action + "; a later row ends a fault");
                }
                yield 0;
            }
        };
    }
}
