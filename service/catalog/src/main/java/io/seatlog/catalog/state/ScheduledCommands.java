package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.ImportCarts;
import io.seatlog.catalog.CatalogKeys;
import io.seatlog.catalog.CatalogOperation;
import io.seatlog.command.ByteReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A sequence of commands, cut into windows whose lanes can execute concurrently, and their results. */
final class ScheduledCommands {
    private static final int TYPICAL_COMMAND_WORDS = 11;

    private final int minLaneSize;
    private final int shardMask;
    private final @Nullable LaneScheduler scheduler;
    private final List<Window> windows = new ArrayList<>();
    private final LongList words;
    private final ByteReader resultReader = new ByteReader();

    // By position in the sequence.
    private final CatalogCommand[] commands;
    private final int[] offsets;
    private final byte[] lanes;

    private int count;
    private int windowStart;

    // The cursor of readNextResult.
    private int readCount;
    private int readWindowCount;
    private int readWindowEnd;
    private List<LaneWork> readWindow = List.of();

    ScheduledCommands(int maxCount, int shardMask, int minLaneSize) {
        this(maxCount, shardMask, minLaneSize, new LongList(TYPICAL_COMMAND_WORDS * maxCount));
    }

    /** @param words a buffer that no other schedule uses any longer */
    ScheduledCommands(int maxCount, int shardMask, int minLaneSize, LongList words) {
        this.minLaneSize = minLaneSize;
        this.shardMask = shardMask;
        scheduler = maxCount < 2 * minLaneSize
                ? null
                : new LaneScheduler(
                        shardMask, Math.ceilDiv(maxCount, Math.ceilDiv(maxCount, LaneScheduler.MAX_WINDOW_SIZE)));
        this.words = words;
        words.clearValues();
        commands = new CatalogCommand[maxCount];
        offsets = new int[maxCount];
        lanes = new byte[maxCount];
    }

    /** @param keys those of {@code command} */
    void addCommand(CatalogCommand command, CatalogKeys keys, long timestampMs, long startMs) {
        // The catalog's key guards the arrays of all events and groups, and an import touches too many shards.
        boolean isExclusive = keys.getArray()[0] == CatalogKeys.CATALOG_KEY || command instanceof ImportCarts;
        if (scheduler != null && (isExclusive || scheduler.isFull())) {
            endWindow();
        }
        commands[count] = command;
        offsets[count] = words.getSize();
        LaneWork.writeCommand(words, command, count++, timestampMs, startMs);
        if (scheduler != null && isExclusive) {
            fillLanes(1);
        } else if (scheduler != null) {
            scheduler.addCommand(keys);
        }
    }

    /** Like {@link #addCommand} for the command that {@code reader} has read. */
    void addSimpleCommand(SimpleCommandReader reader, CatalogKeys keys, long timestampMs, long startMs) {
        if (scheduler != null) {
            if (scheduler.isFull()) {
                endWindow();
            }
            scheduler.addCommand(keys);
        }
        offsets[count] = words.getSize();
        LaneWork.startCartCommand(words, count++, timestampMs, startMs);
        reader.writeRequest(words);
    }

    /** Supplies the object that {@link #addSimpleCommand} has omitted. */
    void setLastCommand(CatalogCommand command) {
        commands[count - 1] = command;
    }

    /** Must follow the last {@link #addCommand}. */
    void endWindow() {
        if (count > windowStart) {
            fillLanes(scheduler == null ? 1 : scheduler.assignLanes(minLaneSize, lanes, windowStart));
        }
    }

    private void fillLanes(int laneCount) {
        var window = new LaneWork[laneCount];
        for (int lane = 0; lane < laneCount; lane++) {
            window[lane] = new LaneWork(commands, words.getArray(), count - windowStart);
        }
        var request = new CartRequest();
        var cartShards = new BitSet(laneCount > 1 ? shardMask + 1 : 0);
        for (int position = windowStart; position < count; position++) {
            LaneWork work = window[lanes[position]];
            work.addCommand(offsets[position]);
            if (laneCount > 1 && work.isCartCommand(work.getCount() - 1)) {
                request.moveTo(work.words, offsets[position] + LaneWork.PREFIX_WORDS);
                int itemCount = request.getReferenceCount() - request.getItemStart();
                int holdCount = request.getOperationOrdinal() == CatalogOperation.HOLD.ordinal() ? 1 : 0;
                cartShards.set(CatalogKeys.hashId(request.getCartId()) & shardMask);
                work.cellCount += holdCount;
                // An exchange adds its items to a cart that may keep all of its own.
                work.extensionCount += CartCells.countExtensions(itemCount + 1 - holdCount);
            }
        }
        windows.add(new Window(List.of(window), cartShards, shardMask));
        windowStart = count;
    }

    /** Follows the last {@link #endWindow}, at most once. The lanes stay independent, and their bounds stay valid. */
    void omitCommands(BitSet positions) {
        windows.forEach(window -> window.lanes().forEach(work -> work.omitCommands(positions)));
        windows.removeIf(window -> window.countCommands() == 0);
        int keptCount = 0;
        for (int position = 0; position < count; position++) {
            lanes[keptCount] = lanes[position];
            keptCount += positions.get(position) ? 0 : 1;
        }
    }

    List<Window> getWindows() {
        return windows;
    }

    /** Returns each command's result in turn, valid until the next call. */
    ByteReader readNextResult() {
        if (readCount == readWindowEnd) {
            Window window = windows.get(readWindowCount++);
            readWindow = window.lanes();
            readWindowEnd += window.countCommands();
        }
        return readWindow.get(lanes[readCount++]).readNextResult(resultReader);
    }
}
