package io.seatlog.transport.datagram;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.net.ProtocolException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;

/** Runs streams in virtual time over one path: a drop-tail bottleneck, then delay, loss, jitter and duplication. */
final class SimulatedPath {
    static final long MILLISECOND = 1_000_000;
    private static final long RECEIVER_CLOCK_OFFSET = -987_654_321_000L;

    long delayNanos = 125 * MILLISECOND;
    long jitterNanos;
    double lossRatio;
    int burstLength = 1;
    double duplicateRatio;
    double bottleneckBytesPerSecond = 125e6;
    long bufferNanos = 250 * MILLISECOND;
    int windowSymbols = Datagram.WINDOW_SYMBOLS;
    long offeredBytes;
    long overflowBytes;

    private final SplittableRandom random;
    private final Queue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::nanos).thenComparingLong(Event::order));
    private long eventCount;
    private long nowNanos;
    private long busyUntilNanos;
    private int burstRemaining;

    private interface Action {
        void run() throws ProtocolException;
    }

    private record Event(long nanos, long order, Action action) {}

    private record Message(long endOffset, long sendNanos) {}

    SimulatedPath(long seed) {
        random = new SplittableRandom(seed);
    }

    /** The consensus traffic's message sizes, for a uniform {@code draw} below 200. */
    static int getMessageBytes(int draw) {
        return draw == 0 ? 100_000 : draw < 100 ? 2_200 : 150;
    }

    void runMillis(long millis) throws ProtocolException {
        long endNanos = nowNanos + millis * MILLISECOND;
        while (!events.isEmpty() && events.element().nanos <= endNanos) {
            Event event = events.remove();
            nowNanos = event.nanos;
            event.action.run();
        }
        nowNanos = endNanos;
    }

    private void schedule(long nanos, Action action) {
        events.add(new Event(nanos, eventCount++, action));
    }

    private void forwardPacket(int wireBytes, Action onArrival) {
        offeredBytes += wireBytes;
        if (busyUntilNanos - nowNanos > bufferNanos) {
            overflowBytes += wireBytes;
            return;
        }
        busyUntilNanos = Math.max(busyUntilNanos, nowNanos) + (long) (wireBytes * 1e9 / bottleneckBytesPerSecond);
        if (burstRemaining == 0 && random.nextDouble() < lossRatio / burstLength) {
            burstRemaining = burstLength;
        }
        if (burstRemaining > 0) {
            burstRemaining--;
        } else {
            propagatePacket(busyUntilNanos, onArrival);
        }
    }

    private void propagatePacket(long startNanos, Action onArrival) {
        do {
            schedule(startNanos + delayNanos + random.nextLong(jitterNanos + 1), onArrival);
        } while (random.nextDouble() < duplicateRatio);
    }

    private static byte getStreamByte(long offset) {
        return (byte) ((offset * 0x9e3779b97f4a7c15L) >>> 56);
    }

    /** A sender and a receiver. It checks every delivered byte, and records each message's delay above the path's. */
    final class Stream implements StreamSender.Input {
        final List<Long> extraDelays = new ArrayList<>();
        long writtenBytes;
        long deliveredBytes;
        private final StreamSender sender;
        private final StreamReceiver receiver = new StreamReceiver(nowNanos + RECEIVER_CLOCK_OFFSET);
        private final Queue<Message> messages = new ArrayDeque<>();
        private long readBytes;
        private long timerNanos;

        Stream(RatePolicy policy) {
            sender = new StreamSender(this, this::sendDatagram, policy, windowSymbols, nowNanos);
        }

        void writeMessage(long length) {
            writtenBytes += length;
            messages.add(new Message(writtenBytes, nowNanos));
            pollSender();
        }

        /** Schedules about 2.5 MB/s in 1,500 messages a second, some of 100 KB. */
        void writeConsensusTraffic(int seconds) {
            long nanos = nowNanos;
            for (int index = 0; index < 1_500 * seconds; index++) {
                nanos += (long) (random.nextExponential() * 1e9 / 1_500);
                int length = getMessageBytes(random.nextInt(200));
                schedule(nanos, () -> writeMessage(length));
            }
        }

        double getExtraDelayMillis(double quantile) {
            extraDelays.sort(null);
            return (double) extraDelays.get((int) (quantile * (extraDelays.size() - 1))) / MILLISECOND;
        }

        @Override
        public int getReadableBytes() {
            return Math.clamp(writtenBytes - readBytes, 0, Integer.MAX_VALUE);
        }

        @Override
        public void readBytes(byte[] target, int offset, int length) {
            for (int index = 0; index < length; index++) {
                target[offset + index] = getStreamByte(readBytes++);
            }
        }

        private void pollSender() {
            long dueNanos = nowNanos + sender.sendDatagrams(nowNanos);
            if (timerNanos <= nowNanos || dueNanos < timerNanos) {
                timerNanos = dueNanos;
                schedule(dueNanos, () -> {
                    if (timerNanos == dueNanos) {
                        pollSender();
                    }
                });
            }
        }

        private void sendDatagram(Datagram datagram) {
            forwardPacket(
                    datagram.getWireBytes(),
                    () -> receiveDatagram(Datagram.decode(datagram.encode(Unpooled.buffer()))));
        }

        private void receiveDatagram(Datagram datagram) throws ProtocolException {
            ByteBuf output = Unpooled.buffer(Datagram.MAX_BYTES);
            Acknowledgment reply = receiver.receiveDatagram(datagram, nowNanos + RECEIVER_CLOCK_OFFSET, output);
            byte[] bytes = output.array();
            for (int index = 0, end = output.writerIndex(); index < end; index++) {
                if (bytes[index] != getStreamByte(deliveredBytes++)) {
                    throw new AssertionError("wrong byte at stream offset " + (deliveredBytes - 1));
                }
            }
            while (!messages.isEmpty() && messages.element().endOffset <= deliveredBytes) {
                extraDelays.add(nowNanos - messages.remove().sendNanos - delayNanos);
            }
            if (reply != null && random.nextDouble() >= lossRatio) {
                propagatePacket(nowNanos, () -> {
                    sender.receiveAcknowledgment(Acknowledgment.decode(reply.encode(Unpooled.buffer())), nowNanos);
                    pollSender();
                });
            }
        }
    }
}
