package io.seatlog.transport;

import io.seatlog.transport.Transport.Lane;
import io.seatlog.transport.datagram.LossModel;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.DelayQueue;
import java.util.concurrent.Delayed;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Holds each frame until its emulated arrival time. The delay is at the receiver, so frames in flight outlive their
 * sender, and it counts from the send time, so a receiver that was paused does not add it twice.
 */
final class EmulatedDelivery implements Delivery {
    /** Per peer and lane. Frames beyond it are dropped. */
    private static final long MAX_IN_FLIGHT_BYTES = 96 << 20;

    /** How soon a change of the bandwidth applies to the frames that wait for it. */
    private static final long BANDWIDTH_POLL_NANOS = 1_000_000;

    private final int self;
    private final NetworkEmulation emulation;
    private final Delivery next;
    private final Link[][] links;
    private final DelayQueue<Arrival> arrivals = new DelayQueue<>();
    private final Thread thread;

    /** The frames that have arrived and wait for bandwidth. Only {@link #thread} uses these fields. */
    private final Queue<Arrival> consensusQueue = new ArrayDeque<>();

    private final Queue<Arrival> bulkQueue = new ArrayDeque<>();
    private long busyUntilNanos = System.nanoTime();

    private static final class Link {
        final AtomicLong inFlightBytes = new AtomicLong();
        final LossModel lossModel = new LossModel();
        long lastArrivalNanos = System.nanoTime();
    }

    private record Arrival(long dueNanos, Link link, Source source, Frame frame) implements Delayed {
        @Override
        public long getDelay(TimeUnit unit) {
            return unit.convert(dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        }

        @Override
        public int compareTo(Delayed other) {
            return Long.signum(dueNanos - ((Arrival) other).dueNanos);
        }
    }

    EmulatedDelivery(int self, NetworkEmulation emulation, Delivery next) {
        this.self = self;
        this.emulation = emulation;
        this.next = next;
        links = new Link[emulation.getReplicaCount()][Lane.values().length];
        for (Link[] peerLinks : links) {
            Arrays.setAll(peerLinks, lane -> new Link());
        }
        thread = Thread.ofPlatform().daemon().name("transport-delay-" + self).start(this::deliverArrivals);
    }

    @Override
    public synchronized void deliver(Source source, Frame frame) {
        Link link = links[source.peer()][source.lane().ordinal()];
        double lossRatio = emulation.getLossRatio();
        if (emulation.isBlocked(source.peer())
                || lossRatio == 1
                || link.inFlightBytes.get() + frame.getHeapBytes() > MAX_IN_FLIGHT_BYTES) {
            return;
        }
        ThreadLocalRandom random = ThreadLocalRandom.current();
        long delayNanos = emulation.getDelayNanos(source.peer(), self);
        long dueNanos = Math.min(frame.sendNanos(), System.nanoTime())
                + delayNanos
                + random.nextLong(emulation.getJitterNanos() + 1);
        if (lossRatio > 0) {
            dueNanos += link.lossModel.drawDelayNanos(
                    frame.message().length + Frame.HEADER_BYTES, lossRatio, 2 * delayNanos, random);
        }
        link.lastArrivalNanos = Math.max(link.lastArrivalNanos + 1, dueNanos);
        link.inFlightBytes.addAndGet(frame.getHeapBytes());
        arrivals.add(new Arrival(link.lastArrivalNanos, link, source, frame));
    }

    private void deliverArrivals() {
        try {
            while (true) {
                Arrival arrival = selectQueue().isEmpty()
                        ? arrivals.take()
                        : arrivals.poll(BANDWIDTH_POLL_NANOS, TimeUnit.NANOSECONDS);
                if (arrival != null) {
                    (arrival.source.lane() == Lane.BULK ? bulkQueue : consensusQueue).add(arrival);
                }
                deliverQueuedFrames();
            }
        } catch (InterruptedException e) {
            arrivals.clear();
        }
    }

    /** Catch-up gets only the bandwidth that consensus leaves, as between the UDP streams. */
    private Queue<Arrival> selectQueue() {
        return consensusQueue.isEmpty() ? bulkQueue : consensusQueue;
    }

    private void deliverQueuedFrames() {
        long bytesPerSecond = emulation.getBytesPerSecond();
        long now = System.nanoTime();
        while (!selectQueue().isEmpty() && (bytesPerSecond == 0 || busyUntilNanos - now <= 0)) {
            Arrival arrival = selectQueue().remove();
            arrival.link.inFlightBytes.addAndGet(-arrival.frame.getHeapBytes());
            boolean isExpired =
                    bytesPerSecond > 0 && now - arrival.dueNanos > SendQueue.getMaxAgeNanos(arrival.source.lane());
            if (!isExpired && !emulation.isBlocked(arrival.source.peer())) {
                long byteCount = (long) arrival.frame.message().length + Frame.HEADER_BYTES;
                busyUntilNanos = bytesPerSecond == 0
                        ? now
                        : Math.max(busyUntilNanos, arrival.dueNanos) + byteCount * 1_000_000_000 / bytesPerSecond;
                next.deliver(arrival.source, arrival.frame);
            }
        }
    }

    @Override
    public void close() {
        thread.interrupt();
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
