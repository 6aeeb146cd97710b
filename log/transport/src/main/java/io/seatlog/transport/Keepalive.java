package io.seatlog.transport;

/** The byte that the receiver of a connection sends periodically. It shows whether the frames to it advance. */
final class Keepalive {
    private static final int READING_BIT = 0x80;
    private static final int COUNT_MASK = 0x7f;

    private Keepalive() {}

    /** @param hasReadBytes whether the socket has delivered anything since the previous keepalive */
    static byte encodeByte(boolean hasReadBytes, int receivedFrameCount) {
        return (byte) ((hasReadBytes ? READING_BIT : 0) | (receivedFrameCount & COUNT_MASK));
    }

    static boolean hasReadBytes(byte keepalive) {
        return (keepalive & READING_BIT) != 0;
    }

    /** Compares modulo 128, so a false match lasts until the next frame is written. */
    static boolean matchesFrameCount(byte keepalive, int writtenFrameCount) {
        return ((keepalive ^ writtenFrameCount) & COUNT_MASK) == 0;
    }
}
