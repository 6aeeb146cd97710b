package io.seatlog.transport;

import io.netty.channel.ChannelHandlerContext;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Holds what a channel has read until its emulated arrival time. It needs one timer on the event loop, and no thread. */
final class ArrivalQueue<T> {
    private record Arrival<T>(long dueNanos, long sequence, T packet) implements Comparable<Arrival<T>> {
        @Override
        public int compareTo(Arrival<T> other) {
            return dueNanos == other.dueNanos
                    ? Long.compare(sequence, other.sequence)
                    : Long.compare(dueNanos, other.dueNanos);
        }
    }

    private final BiConsumer<ChannelHandlerContext, T> receiver;
    private final Queue<Arrival<T>> arrivals = new PriorityQueue<>();
    private long nextSequence;
    private @Nullable ScheduledFuture<?> timer;
    private long timerNanos;

    ArrivalQueue(BiConsumer<ChannelHandlerContext, T> receiver) {
        this.receiver = receiver;
    }

    /** Call {@link #deliverPackets} after the last packet of a read cycle. */
    void addPacket(long dueNanos, T packet) {
        arrivals.add(new Arrival<>(dueNanos, nextSequence++, packet));
    }

    /** Delivers the packets that are due as one read cycle, and sets the timer for the others. */
    void deliverPackets(ChannelHandlerContext context) {
        long nowNanos = System.nanoTime();
        boolean hasDelivered = false;
        while (!arrivals.isEmpty() && arrivals.element().dueNanos <= nowNanos) {
            receiver.accept(context, arrivals.remove().packet);
            hasDelivered = true;
        }
        if (hasDelivered) {
            context.fireChannelReadComplete();
        }
        if (!arrivals.isEmpty() && (timer == null || arrivals.element().dueNanos < timerNanos)) {
            setTimer(context, arrivals.element().dueNanos);
        }
    }

    /** Returns the time until the next delivery, or Long.MAX_VALUE. */
    long getDelayNanos() {
        return timer == null ? Long.MAX_VALUE : Math.max(0, timer.getDelay(TimeUnit.NANOSECONDS));
    }

    private void setTimer(ChannelHandlerContext context, long dueNanos) {
        if (timer != null) {
            timer.cancel(false);
        }
        Runnable task = () -> {
            timer = null;
            deliverPackets(context);
        };
        timerNanos = dueNanos;
        timer = context.executor().schedule(task, dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }

    void releasePackets() {
        arrivals.forEach(arrival -> ReferenceCountUtil.release(arrival.packet));
        arrivals.clear();
    }
}
