package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogCommand;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import java.util.BitSet;

/** The commands of one lane in one window, and their encoded results. */
final class LaneWork {
    /** The words that precede a command's {@link CartRequest}s. */
    static final int PREFIX_WORDS = 3;

    private static final int TIMESTAMP = 0;
    private static final int START = 1;

    /** The command's position, and above it one bit that is set for a cart command, and the number of requests. */
    private static final int POSITION = 2;

    static final int TYPICAL_RESULT_BYTES = 24;

    final long[] words;

    /** Bounds on the cells that the commands allocate. */
    int cellCount;

    int extensionCount;

    private final CatalogCommand[] commands;
    private final int[] offsets;
    private int count;

    private ByteWriter results = new ByteWriter(0);
    private int[] resultEnds = {};
    private int readCount;

    /** @param commands by position */
    LaneWork(CatalogCommand[] commands, long[] words, int capacity) {
        this.commands = commands;
        this.words = words;
        offsets = new int[capacity];
    }

    /** Appends a cart command's request, or one for each cart of an import. */
    static void writeCommand(LongList output, CatalogCommand command, int position, long timestampMs, long startMs) {
        if (command instanceof CatalogCommand.CartCommand cartCommand) {
            startCartCommand(output, position, timestampMs, startMs);
            CartRequest.writeRequest(output, cartCommand);
        } else if (command instanceof CatalogCommand.ImportCarts importCarts) {
            output.addValues(timestampMs, startMs);
            output.addValue((long) importCarts.carts().size() << (Integer.SIZE + 1) | position);
            importCarts.carts().forEach(cart -> CartRequest.writeRequest(output, cart));
        } else {
            output.addValues(timestampMs, startMs);
            output.addValue(position);
        }
    }

    /** Appends what precedes the request. */
    static void startCartCommand(LongList output, int position, long timestampMs, long startMs) {
        output.addValues(timestampMs, startMs);
        output.addValue(3L << Integer.SIZE | position);
    }

    /** @param offset where {@link #writeCommand} has started */
    void addCommand(int offset) {
        offsets[count++] = offset;
    }

    void omitCommands(BitSet positions) {
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            offsets[keptCount] = offsets[index];
            keptCount += positions.get((int) words[offsets[index] + POSITION]) ? 0 : 1;
        }
        count = keptCount;
    }

    int getCount() {
        return count;
    }

    /** Not for one from {@link ScheduledCommands#addSimpleCommand}, unless the catalog has access listeners. */
    CatalogCommand getCommand(int index) {
        return commands[(int) words[offsets[index] + POSITION]];
    }

    boolean isCartCommand(int index) {
        return (words[offsets[index] + POSITION] >>> Integer.SIZE & 1) != 0;
    }

    int getRequestCount(int index) {
        return (int) (words[offsets[index] + POSITION] >>> (Integer.SIZE + 1));
    }

    int getRequestOffset(int index) {
        return offsets[index] + PREFIX_WORDS;
    }

    long getTimestampMs(int index) {
        return words[offsets[index] + TIMESTAMP];
    }

    long getStartMs(int index) {
        return words[offsets[index] + START];
    }

    /** For a prefetch: returns a sum of words from all lines of the typical commands in a range. */
    long loadCommands(int start, int end) {
        long sum = 0;
        for (int index = start; index < end; index++) {
            sum += words[offsets[index]] + words[Math.min(words.length - 1, offsets[index] + Prefetching.LINE_WORDS)];
        }
        return sum;
    }

    /** The executing thread allocates the buffers, so that they are in its cache. */
    ByteWriter startResults() {
        results = new ByteWriter(TYPICAL_RESULT_BYTES * count + 2 * Long.BYTES);
        resultEnds = new int[count + 1];
        return results;
    }

    void endResult(int index) {
        resultEnds[index + 1] = results.getLength();
    }

    /** Points {@code reader} at the next result. */
    ByteReader readNextResult(ByteReader reader) {
        readCount++;
        return reader.reset(results.getArray(), resultEnds[readCount - 1], resultEnds[readCount]);
    }
}
