package io.seatlog.client;

import io.grpc.ClientStreamTracer;
import io.grpc.Metadata;

/** Runs a task on the I/O thread whenever a part of a response message arrives, so that a slow transfer is not silence. */
final class ByteObserver extends ClientStreamTracer.Factory {
    private final Runnable onBytes;

    ByteObserver(Runnable onBytes) {
        this.onBytes = onBytes;
    }

    @Override
    public ClientStreamTracer newClientStreamTracer(ClientStreamTracer.StreamInfo info, Metadata headers) {
        return new ClientStreamTracer() {
            @Override
            public void inboundWireSize(long byteCount) {
                onBytes.run();
            }
        };
    }
}
