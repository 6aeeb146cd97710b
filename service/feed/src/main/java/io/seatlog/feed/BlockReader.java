package io.seatlog.feed;

import io.seatlog.command.ByteReader;
import java.util.stream.Stream;

/** Presents the changes of a {@link ChangeBlock} one at a time. Not thread-safe. */
public final class BlockReader extends EncodedChange {
    private final byte[][] columns;
    private final ByteReader shapes;
    private final ByteReader runs;
    private final ByteReader requestAges;
    private final ByteReader requestBits;
    private final ByteReader keys;
    private final ByteReader payloads;
    private final ByteReader results;
    private final ByteReader transients;
    private final boolean hasTransients;
    private final ByteReader result = new ByteReader();
    private long timestampMillis;
    private int resultStart;
    private int resultLength;
    private boolean areKeysStored;

    public BlockReader(ChangeBlock block) {
        columns = block.columns();
        shapes = ByteReader.wrap(columns[ChangeBlock.SHAPES]);
        runs = ByteReader.wrap(columns[ChangeBlock.RUNS]);
        requestAges = ByteReader.wrap(columns[ChangeBlock.REQUEST_AGES]);
        requestBits = ByteReader.wrap(columns[ChangeBlock.REQUEST_BITS]);
        keys = ByteReader.wrap(columns[ChangeBlock.KEYS]);
        payloads = ByteReader.wrap(columns[ChangeBlock.PAYLOADS]);
        results = ByteReader.wrap(columns[ChangeBlock.RESULTS]);
        transients = ByteReader.wrap(columns[ChangeBlock.TRANSIENTS]);
        hasTransients = transients.getRemaining() > 0;
    }

    /** Returns false after the last change. */
    public boolean moveToNext() {
        while (shapes.getRemaining() > 0) {
            if (loadCommand()) {
                return true;
            }
        }
        return false;
    }

    /** Returns false for a failed command of which the block has only the shape. */
    private boolean loadCommand() {
        int shape = (int) shapes.readVarint();
        if ((shape & ChangeBlock.NEW_RUN_FLAG) != 0) {
            timestampMicros = runs.readVarint();
            timestampMillis = timestampMicros / 1000;
            rankMicros = timestampMicros + runs.readVarint();
            maxLagMillis = runs.readSignedVarint();
        }
        isSuccessful = (shape & ChangeBlock.SUCCESS_FLAG) != 0;
        if (isSuccessful) {
            loadSuccessfulChange(shape);
        } else if (hasTransients) {
            loadFailedCommand();
        }
        return isSuccessful || hasTransients;
    }

    /** Stops before the first command of a higher rank, which starts a run. Returns the number of successful commands that it has passed. */
    int skipRanksThrough(long maxRankMicros) {
        int changeCount = 0;
        while (shapes.getRemaining() > 0 && peekRankMicros() <= maxRankMicros) {
            var _ = loadCommand();
            changeCount += isSuccessful ? 1 : 0;
        }
        return changeCount;
    }

    private long peekRankMicros() {
        if ((columns[ChangeBlock.SHAPES][shapes.getPosition()] & ChangeBlock.NEW_RUN_FLAG) == 0) {
            return rankMicros;
        }
        ByteReader run = ByteReader.wrap(columns[ChangeBlock.RUNS]);
        run.skipBytes(runs.getPosition());
        return run.readVarint() + run.readVarint();
    }

    /** Returns the offset of the next command in each column. */
    int[] listPositions() {
        return Stream.of(shapes, runs, requestAges, requestBits, keys, payloads, results, transients)
                .mapToInt(ByteReader::getPosition)
                .toArray();
    }

    private void loadSuccessfulChange(int shape) {
        long requestMillis = timestampMillis - requestAges.readSignedVarint();
        requestIdHigh = requestMillis << Short.SIZE | requestBits.readUnsigned(Short.BYTES);
        requestIdLow = requestBits.readLong();
        areKeysStored = (shape & ChangeBlock.STORED_KEYS_FLAG) != 0;
        if (areKeysStored) {
            loadKeys(columns[ChangeBlock.KEYS], keys);
        } else if (hasTransients) {
            loadKeys(columns[ChangeBlock.TRANSIENTS], transients);
        } else {
            clearKeys();
        }
        loadPayload(columns[ChangeBlock.PAYLOADS], payloads);
        resultLength = shape >>> ChangeBlock.FLAG_BITS;
        resultStart = results.skipBytes(resultLength);
    }

    private void loadFailedCommand() {
        requestIdHigh = transients.readLong();
        requestIdLow = transients.readLong();
        loadKeys(columns[ChangeBlock.TRANSIENTS], transients);
        loadPayload(columns[ChangeBlock.TRANSIENTS], transients);
        resultLength = transients.readCount();
        resultStart = transients.skipBytes(resultLength);
    }

    boolean areKeysStored() {
        return areKeysStored;
    }

    @Override
    public ByteReader readResult() {
        return result.reset(
                columns[isSuccessful ? ChangeBlock.RESULTS : ChangeBlock.TRANSIENTS],
                resultStart,
                resultStart + resultLength);
    }
}
