package io.seatlog.transport;

/**
 * A message on its way to a peer.
 *
 * @param sendNanos the sender's {@link System#nanoTime} at {@link Transport#send}; not transmitted
 */
record Frame(long sendNanos, byte[] message) {
    /** What the frame counts toward a queue's bound, so that empty messages are bounded too. */
    int getHeapBytes() {
        return message.length + 96;
    }
}
