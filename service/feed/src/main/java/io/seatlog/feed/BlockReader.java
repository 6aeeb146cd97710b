package io.seatlog.feed;

import io.seatlog.command.ByteReader;

/** Presents the changes of a {@link ChangeBlock} one at a time. Not thread-safe. */
public final class BlockReader implements Change {
    private final ChangeBlock block;
    private final ByteReader shapes;
    private final ByteReader runs;
    private final ByteReader requestAges;
    private final ByteReader requestBits;
    private final ByteReader keyDifferences;
    private final ByteReader payload = new ByteReader();
    private final ByteReader result = new ByteReader();
    private long[] keys = new long[16];
    private int keyCount;
    private boolean isSuccessful;
    private long timestampMicros;
    private long rankMicros;
    private long maxLagMillis;
    private long requestIdHigh;
    private long requestIdLow;
    private int payloadStart;
    private int payloadEnd;
    private int resultStart;
    private int resultEnd;

    public BlockReader(ChangeBlock block) {
        this.block = block;
        shapes = ByteReader.wrap(block.columns()[ChangeBlock.SHAPES]);
        runs = ByteReader.wrap(block.columns()[ChangeBlock.RUNS]);
        requestAges = ByteReader.wrap(block.columns()[ChangeBlock.REQUEST_AGES]);
        requestBits = ByteReader.wrap(block.columns()[ChangeBlock.REQUEST_BITS]);
        keyDifferences = ByteReader.wrap(block.columns()[ChangeBlock.KEYS]);
    }

    /** Returns false after the last change. */
    public boolean moveToNext() {
        if (shapes.getRemaining() == 0) {
            return false;
        }
        int shape = (int) shapes.readVarint();
        isSuccessful = (shape & ChangeBlock.SUCCESS_FLAG) != 0;
        if ((shape & ChangeBlock.NEW_RUN_FLAG) != 0) {
            timestampMicros = runs.readVarint();
            rankMicros = timestampMicros + runs.readVarint();
            maxLagMillis = runs.readSignedVarint();
        }
        long requestMillis = timestampMicros / 1000 - requestAges.readSignedVarint();
        requestIdHigh = requestMillis << Short.SIZE | requestBits.readUnsigned(Short.BYTES);
        requestIdLow = requestBits.readLong();
        readKeys(shape >>> ChangeBlock.FLAG_BITS);
        payloadStart = payloadEnd;
        payloadEnd += (int) shapes.readVarint();
        resultStart = resultEnd;
        resultEnd += (int) shapes.readVarint();
        return true;
    }

    private void readKeys(int count) {
        keyCount = count;
        if (keys.length < count) {
            keys = new long[2 * count];
        }
        long key = 0;
        for (int index = 0; index < count; index++) {
            key += keyDifferences.readSignedVarint();
            keys[index] = key;
        }
    }

    @Override
    public long getRankMicros() {
        return rankMicros;
    }

    @Override
    public long getTimestampMicros() {
        return timestampMicros;
    }

    @Override
    public long getMaxLagMillis() {
        return maxLagMillis;
    }

    @Override
    public boolean isSuccessful() {
        return isSuccessful;
    }

    @Override
    public long getRequestIdHigh() {
        return requestIdHigh;
    }

    @Override
    public long getRequestIdLow() {
        return requestIdLow;
    }

    @Override
    public int getKeyCount() {
        return keyCount;
    }

    @Override
    public long getKey(int index) {
        return keys[index];
    }

    @Override
    public ByteReader readPayload() {
        return payload.reset(block.columns()[ChangeBlock.PAYLOADS], payloadStart, payloadEnd);
    }

    @Override
    public ByteReader readResult() {
        return result.reset(block.columns()[ChangeBlock.RESULTS], resultStart, resultEnd);
    }
}
