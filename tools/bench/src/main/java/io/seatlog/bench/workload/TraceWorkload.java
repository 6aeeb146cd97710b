package io.seatlog.bench.workload;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import io.seatlog.api.Operation;
import io.seatlog.cluster.CsvRowReader;
import io.seatlog.seats.SeatCommands;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;

/** The rows of a trace file, in primitive columns. A submission's index is its row index. */
public final class TraceWorkload implements Workload {
    private static final List<String> COLUMNS =
            List.of("offset_us", "region", "request_id", "operation", "seats", "owner", "ttl_ms");
    private static final int OFFSET = 0;
    private static final int REGION = 1;
    private static final int REQUEST_ID = 2;
    private static final int OPERATION = 3;
    private static final int SEATS = 4;
    private static final int OWNER = 5;
    private static final int TTL = 6;
    private static final Operation[] OPERATIONS = {
        Operation.HOLD, Operation.RELEASE, Operation.PURCHASE, Operation.EXTEND, Operation.REFUND
    };
    private static final Splitter SEAT_SPLITTER = Splitter.on(';').trimResults().omitEmptyStrings();
    private static final long MAX_OFFSET_MICROS = 24 * 3_600_000_000L;
    private static final int MAX_ROW_COUNT = 200_000_000;
    private static final int MAX_TOTAL_SEAT_COUNT = 1_000_000_000;
    private static final int NO_ROW = (int) NO_INDEX;

    private final LongArrayList offsetsMicros = new LongArrayList();
    private final IntArrayList operationNumbers = new IntArrayList();
    private final LongArrayList owners = new LongArrayList();
    private final LongArrayList ttlsMillis = new LongArrayList();
    private final IntArrayList seats = new IntArrayList();
    private final IntArrayList seatEnds = new IntArrayList();
    private final IntArrayList originalRows = new IntArrayList();
    private final IntArrayList nextRepeats = new IntArrayList();
    private final List<IntArrayList> rowsByRegion;

    private TraceWorkload(int regionCount) {
        rowsByRegion = IntStream.range(0, regionCount)
                .mapToObj(_ -> new IntArrayList())
                .toList();
    }

    /** @throws IllegalArgumentException if a row is invalid; the message names the line, the column and the value */
    public static TraceWorkload load(Path file, List<String> regionNames, int seatCount) throws IOException {
        var trace = new TraceWorkload(regionNames.size());
        List<String> lowerCaseNames =
                regionNames.stream().map(name -> name.toLowerCase(Locale.ROOT)).toList();
        // Keyed by a 64-bit hash: among 50 million IDs, two collide with a probability below 0.0001.
        var lastRowsById = new Long2LongHashMap(NO_INDEX);
        try (CsvRowReader reader = CsvRowReader.open(file, COLUMNS)) {
            while (reader.readNextRow()) {
                int row = trace.offsetsMicros.size();
                if (row == MAX_ROW_COUNT || trace.seats.size() > MAX_TOTAL_SEAT_COUNT) {
                    throw reader.createRowError(
                            "a trace has at most " + MAX_ROW_COUNT + " rows and " + MAX_TOTAL_SEAT_COUNT + " seats");
                }
                int region = lowerCaseNames.indexOf(
                        reader.getText(REGION).toLowerCase(Locale.ROOT).replace(' ', '-'));
                if (region < 0) {
                    throw reader.createFieldError(REGION, "one of " + String.join(", ", regionNames));
                }
                trace.rowsByRegion.get(region).addInt(row);
                trace.readOffset(reader);
                trace.readRequestId(reader, row, lastRowsById);
                trace.readCommand(reader);
                trace.readSeats(reader, seatCount);
            }
        }
        if (trace.offsetsMicros.isEmpty()) {
            throw new IllegalArgumentException(file + " has no rows after its header");
        }
        return trace;
    }

    private long getLastOffsetMicros() {
        return offsetsMicros.isEmpty() ? 0 : offsetsMicros.getLong(offsetsMicros.size() - 1);
    }

    private void readOffset(CsvRowReader reader) {
        long offsetMicros = reader.getLong(OFFSET, 0, MAX_OFFSET_MICROS);
        if (offsetMicros < getLastOffsetMicros()) {
            throw reader.createFieldError(OFFSET, "at least the previous row's " + getLastOffsetMicros());
        }
        offsetsMicros.addLong(offsetMicros);
    }

    private void readRequestId(CsvRowReader reader, int row, Long2LongHashMap lastRowsById) {
        String requestId = reader.getText(REQUEST_ID);
        if (requestId.isEmpty()) {
            throw reader.createFieldError(REQUEST_ID, "any text that is not empty");
        }
        long hash =
                Hashing.farmHashFingerprint64().hashUnencodedChars(requestId).asLong();
        int previousRow = (int) lastRowsById.put(hash, row);
        originalRows.addInt(previousRow == NO_ROW ? row : originalRows.getInt(previousRow));
        nextRepeats.addInt(NO_ROW);
        if (previousRow != NO_ROW) {
            nextRepeats.setInt(previousRow, row);
        }
    }

    private void readCommand(CsvRowReader reader) {
        Operation operation = reader.getEnum(OPERATION, OPERATIONS);
        operationNumbers.addInt(operation.getNumber());
        owners.addLong(reader.getLong(OWNER, 1, Long.MAX_VALUE));
        boolean hasTtl = operation == Operation.HOLD || operation == Operation.EXTEND;
        ttlsMillis.addLong(hasTtl ? reader.getLong(TTL, 1, SeatCommands.MAX_API_TTL_MILLIS) : 0);
    }

    private void readSeats(CsvRowReader reader, int seatCount) {
        int start = seats.size();
        boolean isValid = true;
        for (String text : SEAT_SPLITTER.split(reader.getText(SEATS))) {
            int seat = parseSeat(text);
            isValid = seat >= 0 && seat < seatCount && seats.size() - start < SeatRequest.MAX_SEAT_COUNT;
            for (int index = start; index < seats.size(); index++) {
                isValid &= seats.getInt(index) != seat;
            }
            if (!isValid) {
                break;
            }
            seats.addInt(seat);
        }
        if (!isValid || seats.size() == start) {
            throw reader.createFieldError(
                    SEATS, "1 to 64 distinct seats from 0 to " + (seatCount - 1) + ", joined by ;");
        }
        seatEnds.addInt(seats.size());
    }

    private static int parseSeat(String text) {
        try {
            return Integer.parseInt(text);
        } catch (NumberFormatException _) {
            return -1;
        }
    }

    @Override
    public long getDurationMicros() {
        return getLastOffsetMicros() + 1;
    }

    @Override
    public void loadRequest(long index, SeatRequest request) {
        int row = (int) index;
        int start = row == 0 ? 0 : seatEnds.getInt(row - 1);
        request.operation = Operation.forNumber(operationNumbers.getInt(row));
        request.owner = owners.getLong(row);
        request.ttlMillis = ttlsMillis.getLong(row);
        request.seatCount = seatEnds.getInt(row) - start;
        for (int seatIndex = 0; seatIndex < request.seatCount; seatIndex++) {
            request.seats[seatIndex] = seats.getInt(start + seatIndex);
        }
    }

    @Override
    public long getOriginal(long index) {
        return originalRows.getInt((int) index);
    }

    @Override
    public long getNextRepeat(long index) {
        return nextRepeats.getInt((int) index);
    }

    @Override
    public Arrivals openArrivals(int region) {
        IntArrayList rows = rowsByRegion.get(region);
        return new Arrivals() {
            private int position = -1;

            @Override
            public boolean advanceCursor() {
                return ++position < rows.size();
            }

            @Override
            public long getIndex() {
                return rows.getInt(position);
            }

            @Override
            public long getOffsetMicros() {
                return offsetsMicros.getLong(rows.getInt(position));
            }

            @Override
            public long getOriginalOffsetMicros() {
                return offsetsMicros.getLong((int) getOriginal(getIndex()));
            }
        };
    }
}
