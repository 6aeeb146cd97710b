package io.seatlog.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets an event loop sleep through arrivals that it need not read yet. Tasks and timers still wake it, and it sleeps only
 * once its sockets are empty. See journal/critical-path-turns.md.
 */
public final class PacedIoHandler implements IoHandler {
    private final IoHandler delegate;
    private final LongSupplier getReadDelayNanos;
    private volatile @Nullable Thread parkedThread;

    /** @param getReadDelayNanos runs on the event loop, and returns for how long arrivals may wait; at most 0 for no wait */
    public PacedIoHandler(IoHandler delegate, LongSupplier getReadDelayNanos) {
        this.delegate = delegate;
        this.getReadDelayNanos = getReadDelayNanos;
    }

    @Override
    public int run(IoHandlerContext context) {
        long delayNanos = context.canBlock() ? getReadDelayNanos.getAsLong() : 0;
        if (delayNanos <= 0) {
            return delegate.run(context);
        }
        int eventCount = delegate.run(FixedWait.NONE);
        if (eventCount == 0) {
            parkedThread = Thread.currentThread();
            if (context.canBlock()) {
                LockSupport.parkNanos(Math.min(delayNanos, context.delayNanos(System.nanoTime())));
            }
            parkedThread = null;
        }
        return eventCount;
    }

    @Override
    public void wakeup() {
        LockSupport.unpark(parkedThread);
        delegate.wakeup();
    }

    @Override
    public void initialize() {
        delegate.initialize();
    }

    @Override
    public void prepareToDestroy() {
        delegate.prepareToDestroy();
    }

    @Override
    public void destroy() {
        delegate.destroy();
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return delegate.register(handle);
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return delegate.isCompatible(handleType);
    }
}
