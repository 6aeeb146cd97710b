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
public final class PacedIoHandler implements IoHandler {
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

    private static final ThreadLocal<@Nullable PacedIoHandler> CURRENT = new ThreadLocal<>();

    /** @param renewalNanos how long the loop then sleeps on, in expectation of the next request */
    private record Turn(long dueNanos, long renewalNanos, Runnable onReceived) {}

    private final IoHandler delegate;
    private volatile @Nullable Turn requestedTurn;
    private volatile @Nullable Thread parkedThread;
    private @Nullable Turn finishedTurn;
    private long finishedNanos;
    private int pollCount;
    private boolean hadEvents;

    public PacedIoHandler(IoHandler delegate) {
        this.delegate = delegate;
    }

    /** See {@link Transport#deferReceiving}. Thread-safe. */
    void deferReceiving(long delayNanos, Runnable onReceived) {
        requestedTurn = new Turn(System.nanoTime() + delayNanos, delayNanos, onReceived);
    }

    /** Lets the calling event loop, if it has this handler, sleep for {@code delayMicros} once its sockets are empty. */
    public static void deferCurrentLoop(long delayMicros) {
        PacedIoHandler handler = CURRENT.get();
        if (handler != null && delayMicros > 0) {
            handler.requestedTurn = new Turn(System.nanoTime() + delayMicros * 1000, 0, () -> {});
        }
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // Each request is finished once.
    public int run(IoHandlerContext context) {
        Turn turn = requestedTurn;
        if (turn == null) {
            return pollSockets(context);
        }
        if (turn == finishedTurn) {
            return awaitTime(finishedNanos + turn.renewalNanos, context) ? 0 : pollSockets(context);
        }
        if (awaitTime(turn.dueNanos, context)) {
            pollCount = 0;
            return 0;
        }
        // The loop runs its tasks and timers between two calls, so those of the last poll have run too.
        if (pollCount == 0 || (hadEvents && pollCount < MAX_POLLS_PER_TURN)) {
            pollCount++;
            return pollSockets(NON_BLOCKING);
        }
        pollCount = 0;
        finishedTurn = turn;
        finishedNanos = System.nanoTime();
        turn.onReceived.run();
        return 0;
    }

    private int pollSockets(IoHandlerContext context) {
        int eventCount = delegate.run(context);
        hadEvents = eventCount > 0;
        return eventCount;
    }

    /** Returns false if {@code deadlineNanos} has passed. Otherwise it may return early. A backlog is read, not slept on. */
    private boolean awaitTime(long deadlineNanos, IoHandlerContext context) {
        long delayNanos = deadlineNanos - System.nanoTime();
        if (delayNanos <= 0) {
            return false;
        }
        if (hadEvents) {
            pollSockets(NON_BLOCKING);
            return true;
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
        CURRENT.set(this);
        delegate.initialize();
    }

    @Override
    public void prepareToDestroy() {
        delegate.prepareToDestroy();
    }

    @Override
    public void destroy() {
        CURRENT.remove();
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
