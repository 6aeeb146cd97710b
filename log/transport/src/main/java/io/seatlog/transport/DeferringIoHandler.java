package io.seatlog.transport;

import io.netty.channel.Channel;
import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.UnixChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Implements {@link Transport#deferReceiving} with a second epoll instance, which watches only the sockets of the critical
 * peers. Whenever the loop is awake, it reads all sockets and runs its timers. See journal/critical-path-turns.md.
 */
final class DeferringIoHandler implements IoHandler {
    private record Deferral(long endNanos, IntPredicate isCritical) {}

    private final IoHandler delegate;
    private final IoHandler criticalHandler;
    private final Network network;
    private final List<PeerSocket> sockets = new ArrayList<>();
    private volatile Deferral deferral = new Deferral(System.nanoTime(), _ -> true);

    /** Both handlers use epoll, and belong to the same event loop. */
    DeferringIoHandler(IoHandler delegate, IoHandler criticalHandler, Network network) {
        this.delegate = delegate;
        this.criticalHandler = criticalHandler;
        this.network = network;
    }

    /** Thread-safe. It applies from the loop's next wake-up. */
    void deferReceiving(long delayNanos, IntPredicate isCritical) {
        deferral = new Deferral(System.nanoTime() + delayNanos, isCritical);
    }

    /** Runs on the event loop. {@code socket} receives the consensus messages of {@code peer}. */
    void addSocket(int peer, Channel socket) {
        var entry = new PeerSocket(peer, socket);
        sockets.add(entry);
        socket.closeFuture().addListener(_ -> {
            sockets.remove(entry);
            entry.setWatched(false);
        });
    }

    @Override
    public int run(IoHandlerContext context) {
        Deferral current = deferral;
        long delayNanos = current.endNanos - System.nanoTime();
        if (delayNanos <= 0 || sockets.isEmpty() || !context.canBlock()) {
            return delegate.run(context);
        }
        int eventCount = delegate.run(FixedWait.NONE);
        if (eventCount > 0) {
            return eventCount;
        }
        for (PeerSocket entry : sockets) {
            boolean isCritical = current.isCritical.test(entry.peer);
            entry.setWatched(isCritical && !network.delaysArrivals());
            if (isCritical) {
                delayNanos = Math.min(delayNanos, network.getArrivalDelayNanos(entry.socket));
            }
        }
        if (criticalHandler.run(new FixedWait(context, delayNanos)) == 0) {
            return 0;
        }
        return delegate.run(FixedWait.NONE);
    }

    /** Only the handler that is waiting makes a system call. */
    @Override
    public void wakeup() {
        criticalHandler.wakeup();
        delegate.wakeup();
    }

    @Override
    public void initialize() {
        criticalHandler.initialize();
        delegate.initialize();
    }

    @Override
    public void prepareToDestroy() {
        delegate.prepareToDestroy();
        criticalHandler.prepareToDestroy();
    }

    @Override
    public void destroy() {
        delegate.destroy();
        criticalHandler.destroy();
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return delegate.register(handle);
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return delegate.isCompatible(handleType);
    }

    /** Its events only end the wait. The socket's own registration reads the datagrams. */
    private final class PeerSocket implements EpollIoHandle {
        final int peer;
        final Channel socket;
        private @Nullable IoRegistration registration;

        PeerSocket(int peer, Channel socket) {
            this.peer = peer;
            this.socket = socket;
        }

        void setWatched(boolean isWatched) {
            if (isWatched && registration == null && socket.isOpen()) {
                try {
                    registration = criticalHandler.register(this);
                } catch (Exception exception) {
                    throw new IllegalStateException("cannot watch the socket of replica " + peer, exception);
                }
                registration.submit(EpollIoOps.EPOLLIN);
            } else if (!isWatched && registration != null) {
                registration.cancel();
                registration = null;
            }
        }

        @Override
        public FileDescriptor fd() {
            return ((UnixChannel) socket).fd();
        }

        @Override
        public void handle(IoRegistration source, IoEvent event) {}

        @Override
        public void close() {}
    }
}
