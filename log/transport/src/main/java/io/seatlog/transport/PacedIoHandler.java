package io.seatlog.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Lets an event loop sleep through arrivals and timers until its receiver's next turn, and then read everything at once.
 * Tasks, such as a send, still wake it. See journal/paced-turns.md.
 */
final class PacedIoHandler implements IoHandler {
    /** Bounds the receiver's wait while the sockets never run empty. */
    private static final int MAX_POLLS_PER_TURN = 4;

    private static final IoHandlerContext NON_BLOCKING = new IoHandlerContext() {
        @Override
        public boolean canBlock() {
            return false;
        }

        @Override
        public long delayNanos(long currentTimeNanos) {
            return 0;
        }

        @Override
        public long deadlineNanos() {
            return -1;
        }
    };

    private record Turn(long dueNanos, long intervalNanos, Runnable onReceived) {}

    private final IoHandler delegate;
    private volatile @Nullable Turn requestedTurn;
    private volatile @Nullable Thread parkedThread;
    private @Nullable Turn finishedTurn;
    private long finishedNanos;
    private int pollCount;
    private boolean hadEvents;

    PacedIoHandler(IoHandler delegate) {
        this.delegate = delegate;
    }

    /** See {@link Transport#deferReceiving}. Thread-safe. */
    void deferReceiving(long delayNanos, Runnable onReceived) {
        requestedTurn = new Turn(System.nanoTime() + delayNanos, delayNanos, onReceived);
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // Each request is finished once.
    public int run(IoHandlerContext context) {
        Turn turn = requestedTurn;
        if (turn == null) {
            return delegate.run(context);
        }
        if (turn == finishedTurn) {
            // Under load, the receiver is about to request its next turn.
            return parkUntil(finishedNanos + turn.intervalNanos, context) ? 0 : delegate.run(context);
        }
        if (parkUntil(turn.dueNanos, context)) {
            pollCount = 0;
            return 0;
        }
        // The loop runs its tasks and timers between two calls, so those of the last poll have run too.
        if (pollCount == 0 || (hadEvents && pollCount < MAX_POLLS_PER_TURN)) {
            pollCount++;
            int eventCount = delegate.run(NON_BLOCKING);
            hadEvents = eventCount > 0;
            return eventCount;
        }
        pollCount = 0;
        finishedTurn = turn;
        finishedNanos = System.nanoTime();
        turn.onReceived.run();
        return 0;
    }

    /** Returns false if {@code deadlineNanos} has passed. Otherwise it may return early. */
    private boolean parkUntil(long deadlineNanos, IoHandlerContext context) {
        long delayNanos = deadlineNanos - System.nanoTime();
        if (delayNanos <= 0) {
            return false;
        }
        parkedThread = Thread.currentThread();
        if (context.canBlock()) {
            LockSupport.parkNanos(delayNanos);
        }
        parkedThread = null;
        return true;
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
