package io.seatlog.transport;

import io.netty.channel.IoHandlerContext;
import org.jspecify.annotations.Nullable;

/** Lets an I/O handler wait for a given time, whatever the timers of its event loop. */
final class FixedWait implements IoHandlerContext {
    static final FixedWait NONE = new FixedWait(null, 0);

    private final @Nullable IoHandlerContext loopContext;
    private final long deadlineNanos;

    /** @param loopContext tells whether the loop has tasks, which prevent the wait */
    FixedWait(@Nullable IoHandlerContext loopContext, long delayNanos) {
        this.loopContext = loopContext;
        deadlineNanos = System.nanoTime() + delayNanos;
    }

    @Override
    public boolean canBlock() {
        return loopContext != null && loopContext.canBlock();
    }

    @Override
    public long delayNanos(long currentTimeNanos) {
        return Math.max(0, deadlineNanos - currentTimeNanos);
    }

    @Override
    public long deadlineNanos() {
        return deadlineNanos;
    }
}
