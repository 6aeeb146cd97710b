package io.seatlog.client;

import io.grpc.ClientStreamTracer;
import io.grpc.Metadata;
import io.seatlog.api.ResponseSizeHeader;
import java.util.function.DoubleConsumer;

/** Runs a task on the I/O thread whenever a part of a response message arrives, so that a slow transfer is not silence. */
final class ByteObserver extends ClientStreamTracer.Factory {
    private final DoubleConsumer onBytes;

    /** @param onBytes receives the fraction of the response that has arrived, or 0 if its size is unknown */
    ByteObserver(DoubleConsumer onBytes) {
        this.onBytes = onBytes;
    }

    @Override
    public ClientStreamTracer newClientStreamTracer(ClientStreamTracer.StreamInfo info, Metadata headers) {
        return new ClientStreamTracer() {
            private long responseBytes;
            private long receivedBytes;

            @Override
            public void inboundHeaders(Metadata responseHeaders) {
                String size = responseHeaders.get(ResponseSizeHeader.KEY);
                responseBytes = size != null && size.matches("[0-9]{1,10}") ? Long.parseLong(size) : 0;
            }

            @Override
            public void inboundWireSize(long byteCount) {
                receivedBytes += byteCount;
                onBytes.accept(responseBytes == 0 ? 0 : (double) receivedBytes / responseBytes);
            }
        };
    }
}
