package io.seatlog.server.connection;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSessionContext;

/** Lets a gRPC server, whose context is fixed, use the current certificate for each new connection. */
final class ForwardingSslContext extends SslContext {
    private final Supplier<SslContext> currentContext;

    ForwardingSslContext(Supplier<SslContext> currentContext) {
        this.currentContext = currentContext;
    }

    @Override
    public boolean isClient() {
        return currentContext.get().isClient();
    }

    @Override
    public List<String> cipherSuites() {
        return currentContext.get().cipherSuites();
    }

    @Override
    @SuppressWarnings("deprecation") // The method is abstract, and gRPC calls it.
    public io.netty.handler.ssl.ApplicationProtocolNegotiator applicationProtocolNegotiator() {
        return currentContext.get().applicationProtocolNegotiator();
    }

    @Override
    public SSLEngine newEngine(ByteBufAllocator allocator) {
        return currentContext.get().newEngine(allocator);
    }

    @Override
    public SSLEngine newEngine(ByteBufAllocator allocator, String peerHost, int peerPort) {
        return currentContext.get().newEngine(allocator, peerHost, peerPort);
    }

    @Override
    public SSLSessionContext sessionContext() {
        return currentContext.get().sessionContext();
    }
}
