package io.seatlog.transport.datagram;

/** The memory that the queues and windows of one transport share. Thread-safe. */
public interface BufferBudget {
    BufferBudget UNLIMITED = new BufferBudget() {
        @Override
        public void addBytes(long deltaBytes) {}

        @Override
        public boolean hasRoom(long bufferBytes) {
            return true;
        }
    };

    void addBytes(long deltaBytes);

    /** Whether a queue or window of {@code bufferBytes} may grow. */
    boolean hasRoom(long bufferBytes);
}
