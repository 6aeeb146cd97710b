package io.seatlog.feed;

import io.seatlog.command.ByteReader;

/**
 * A change whose keys and payload have the encoding of a {@link io.seatlog.command.Batch}, so that they are copied without
 * decoding. The keys are decoded on demand. Not thread-safe.
 */
abstract sealed class EncodedChange implements Change permits BlockReader {
    private static final byte[] NO_KEYS = {0};

    long rankMicros;
    long timestampMicros;
    long maxLagMillis;
    long requestIdHigh;
    long requestIdLow;
    boolean isSuccessful;

    /** The key count and the keys. */
    byte[] keyData = NO_KEYS;

    int keyStart;
    int keyEnd;

    /** The payload's length, and from {@link #contentStart} the payload. */
    byte[] payloadData = NO_KEYS;

    int payloadStart;
    int payloadEnd;

    private final ByteReader view = new ByteReader();
    private final ByteReader keyReader = new ByteReader();
    private int contentStart;
    private int keyCount;
    private long[] keys = new long[16];
    private boolean hasDecodedKeys;

    /** Advances {@code input}, which reads {@code data}, past the keys. */
    final void loadKeys(byte[] data, ByteReader input) {
        // The comparison avoids a garbage collector write barrier per command.
        if (keyData != data) {
            keyData = data;
        }
        keyStart = input.getPosition();
        keyCount = input.readCount();
        input.skipVarints(keyCount);
        keyEnd = input.getPosition();
        hasDecodedKeys = false;
    }

    final void clearKeys() {
        if (keyData != NO_KEYS) {
            keyData = NO_KEYS;
        }
        keyStart = 0;
        keyEnd = NO_KEYS.length;
        keyCount = 0;
    }

    /** Like {@link #loadKeys}. */
    final void loadPayload(byte[] data, ByteReader input) {
        if (payloadData != data) {
            payloadData = data;
        }
        payloadStart = input.getPosition();
        contentStart = input.skipBytes(input.readCount());
        payloadEnd = input.getPosition();
    }

    @Override
    public final long getRankMicros() {
        return rankMicros;
    }

    @Override
    public final long getTimestampMicros() {
        return timestampMicros;
    }

    @Override
    public final long getMaxLagMillis() {
        return maxLagMillis;
    }

    @Override
    public final boolean isSuccessful() {
        return isSuccessful;
    }

    @Override
    public final long getRequestIdHigh() {
        return requestIdHigh;
    }

    @Override
    public final long getRequestIdLow() {
        return requestIdLow;
    }

    @Override
    public final int getKeyCount() {
        return keyCount;
    }

    @Override
    public final long getKey(int index) {
        if (!hasDecodedKeys) {
            decodeKeys();
        }
        return keys[index];
    }

    /** Returns a view that starts with the key count. */
    final ByteReader readKeys() {
        return keyReader.reset(keyData, keyStart, keyEnd);
    }

    private void decodeKeys() {
        if (keys.length < keyCount) {
            keys = new long[2 * keyCount];
        }
        var _ = readKeys().readVarint();
        long key = 0;
        for (int index = 0; index < keyCount; index++) {
            key += keyReader.readSignedVarint();
            keys[index] = key;
        }
        hasDecodedKeys = true;
    }

    @Override
    public final ByteReader readPayload() {
        return view.reset(payloadData, contentStart, payloadEnd);
    }
}
