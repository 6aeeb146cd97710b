package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.Exchange;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.CatalogCommand.ImportCarts;
import io.seatlog.catalog.CatalogKeys;
import io.seatlog.catalog.CatalogResult;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A sequence of commands, cut into windows whose lanes can execute concurrently, and their results. A position counts in the original
 * order. An index counts in the order of the windows and their lanes, so that two lanes write no common cache line.
 */
final class ScheduledCommands {
    /** A lane's indexes, and bounds on the cells that its commands allocate. */
    record LaneRange(int start, int end, int cellCount, int extensionCount) {}

    private final int minLaneSize;
    private final @Nullable LaneScheduler scheduler;
    private final List<List<LaneRange>> windows = new ArrayList<>();

    // By position.
    private final CatalogCommand[] commands;
    private final long[] timestampsMs;
    private final long[] startsMs;
    private final byte[] lanes;
    private final int[] indexes;

    // By index.
    private final int[] positions;
    private final CatalogResult[] results;

    private int count;
    private int windowStart;

    ScheduledCommands(int maxCount, int shardMask, int minLaneSize) {
        this.minLaneSize = minLaneSize;
        scheduler = maxCount < 2 * minLaneSize
                ? null
                : new LaneScheduler(
                        shardMask, Math.ceilDiv(maxCount, Math.ceilDiv(maxCount, LaneScheduler.MAX_WINDOW_SIZE)));
        commands = new CatalogCommand[maxCount];
        timestampsMs = new long[maxCount];
        startsMs = new long[maxCount];
        lanes = new byte[maxCount];
        indexes = new int[maxCount];
        positions = new int[maxCount];
        results = new CatalogResult[maxCount];
    }

    /** @param keys those of {@code command} */
    void addCommand(CatalogCommand command, CatalogKeys keys, long timestampMs, long startMs) {
        // The catalog's key guards the arrays of all events and groups, and an import touches too many shards.
        boolean isExclusive = keys.getArray()[0] == CatalogKeys.CATALOG_KEY || command instanceof ImportCarts;
        if (scheduler != null && (isExclusive || scheduler.isFull())) {
            endWindow();
        }
        commands[count] = command;
        timestampsMs[count] = timestampMs;
        startsMs[count++] = startMs;
        if (scheduler != null && isExclusive) {
            sortWindow();
        } else if (scheduler != null) {
            scheduler.addCommand(keys);
        }
    }

    /** Must follow the last {@link #addCommand}. */
    void endWindow() {
        if (count > windowStart) {
            if (scheduler != null) {
                scheduler.assignLanes(minLaneSize, lanes, windowStart);
            }
            sortWindow();
        }
    }

    private void sortWindow() {
        int[] sizes = new int[Lane.COUNT];
        int[] cellCounts = new int[Lane.COUNT];
        int[] extensionCounts = new int[Lane.COUNT];
        for (int position = windowStart; position < count; position++) {
            int lane = lanes[position];
            indexes[position] = sizes[lane]++;
            if (commands[position] instanceof Hold hold) {
                cellCounts[lane]++;
                extensionCounts[lane] += CartCells.countExtensions(hold.items().size());
            } else if (commands[position] instanceof Exchange exchange) {
                extensionCounts[lane] +=
                        CartCells.countExtensions(exchange.items().size() + 1);
            }
        }
        List<LaneRange> ranges = new ArrayList<>(Lane.COUNT);
        for (int lane = 0, start = windowStart; start < count; start += sizes[lane++]) {
            ranges.add(new LaneRange(start, start + sizes[lane], cellCounts[lane], extensionCounts[lane]));
        }
        for (int position = windowStart; position < count; position++) {
            indexes[position] += ranges.get(lanes[position]).start;
            positions[indexes[position]] = position;
        }
        windows.add(ranges);
        windowStart = count;
    }

    List<List<LaneRange>> getWindows() {
        return windows;
    }

    CatalogCommand getCommand(int index) {
        return commands[positions[index]];
    }

    long getTimestampMs(int index) {
        return timestampsMs[positions[index]];
    }

    long getStartMs(int index) {
        return startsMs[positions[index]];
    }

    void setResult(int index, CatalogResult result) {
        results[index] = result;
    }

    CatalogResult getResultAt(int position) {
        return results[indexes[position]];
    }
}
