package io.seatlog.transport.datagram;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Runs streams in virtual time over one path: a drop-tail bottleneck, then delay, loss, jitter and duplication. */
final class SimulatedPath {
    static final long MILLISECOND = 1_000_000;
    private static final long RECEIVER_CLOCK_OFFSET = -987_654_321_000L;
    private static final int MAX_MESSAGE_BYTES = 100_000;

    /** About what Linux's traditional default receive buffer holds. */
    private static final int SOCKET_BUFFER_DATAGRAMS = 180;

    long delayNanos = 125 * MILLISECOND;
    long jitterNanos;
    double lossRatio;
    int burstLength = 1;
    double duplicateRatio;
    double bottleneckBytesPerSecond = 125e6;
    long bufferNanos = 250 * MILLISECOND;
    boolean isReverseCut;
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

    private record Write(long endOffset, long nanos) {}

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

    private static byte[] createMessage(int index, int length) {
        byte[] message = new byte[length];
        new SplittableRandom(index + ((long) length << 32)).nextBytes(message);
        return ByteBuffer.wrap(message).putInt(index).array();
    }

    /** A sender and a receiver. It checks every delivered message, and records its delay above the path's. */
    final class Stream {
        long writtenBytes;
        long deliveredBytes;
        int reorderedCount;
        private final StreamSender sender;
        private final StreamReceiver receiver;
        private final Queue<Write> writes = new ArrayDeque<>();
        private final List<Long> writeNanosByIndex = new ArrayList<>();
        private final Map<Integer, Long> extraDelaysByIndex = new HashMap<>();
        private final Queue<Datagram> socketBuffer = new ArrayDeque<>();
        private boolean isReceiverPaused;
        private long readBytes;
        private long timerNanos;

        Stream(StreamPolicy policy) {
            this(policy, BufferBudget.UNLIMITED, BufferBudget.UNLIMITED);
        }

        Stream(StreamPolicy policy, BufferBudget senderBudget, BufferBudget receiverBudget) {
            sender = new StreamSender(
                    this::pollMessage, this::sendDatagram, policy, new WindowLimit(senderBudget), nowNanos);
            var assembler = new MessageAssembler(MAX_MESSAGE_BYTES, this::deliverMessage);
            receiver = new StreamReceiver(
                    assembler, policy, new WindowLimit(receiverBudget), nowNanos + RECEIVER_CLOCK_OFFSET);
        }

        /** {@code length} is at least 4. Above 100,000 it is split into several messages. */
        void writeMessage(long length) {
            writtenBytes += length;
            writes.add(new Write(writtenBytes, nowNanos));
            pollSender();
        }

        void pauseReceiver(long millis) throws ProtocolException {
            isReceiverPaused = true;
            runMillis(millis);
            isReceiverPaused = false;
            while (!socketBuffer.isEmpty()) {
                receiveDatagram(socketBuffer.remove());
            }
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
            List<Long> delays = extraDelaysByIndex.values().stream().sorted().toList();
            return (double) delays.get((int) (quantile * (delays.size() - 1))) / MILLISECOND;
        }

        /** Counts the messages, if none was split. */
        int getWrittenCount() {
            return writeNanosByIndex.size() + writes.size();
        }

        /** Returns Long.MAX_VALUE if a message from {@code firstIndex} on is not delivered. */
        long getMaxExtraDelayNanos(int firstIndex) {
            return IntStream.range(firstIndex, getWrittenCount())
                    .mapToLong(index -> extraDelaysByIndex.getOrDefault(index, Long.MAX_VALUE))
                    .max()
                    .orElseThrow();
        }

        private byte[] pollMessage() {
            Write write = writes.peek();
            if (write == null) {
                return null;
            }
            int length = (int) Math.min(write.endOffset - readBytes, MAX_MESSAGE_BYTES);
            readBytes += length;
            if (readBytes == write.endOffset) {
                writes.remove();
            }
            writeNanosByIndex.add(write.nanos);
            return createMessage(writeNanosByIndex.size() - 1, length);
        }

        private void deliverMessage(byte[] message) {
            int index = ByteBuffer.wrap(message).getInt();
            reorderedCount += index == extraDelaysByIndex.size() ? 0 : 1;
            if (!Arrays.equals(message, createMessage(index, message.length))
                    || extraDelaysByIndex.put(index, nowNanos - writeNanosByIndex.get(index) - delayNanos) != null) {
                throw new AssertionError("message " + index + " is corrupt or a duplicate");
            }
            deliveredBytes += message.length;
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
            ByteBuf packet = datagram.encode(Unpooled.buffer());
            forwardPacket(datagram.getWireBytes(), () -> receiveDatagram(Datagram.decode(packet.duplicate())));
        }

        private void receiveDatagram(Datagram datagram) throws ProtocolException {
            if (isReceiverPaused) {
                if (socketBuffer.size() < SOCKET_BUFFER_DATAGRAMS) {
                    socketBuffer.add(datagram);
                }
                return;
            }
            Acknowledgment reply = receiver.receiveDatagram(datagram, nowNanos + RECEIVER_CLOCK_OFFSET);
            if (reply != null && !isReverseCut && random.nextDouble() >= lossRatio) {
                propagatePacket(nowNanos, () -> {
                    sender.receiveAcknowledgment(Acknowledgment.decode(reply.encode(Unpooled.buffer())), nowNanos);
                    pollSender();
                });
            }
        }
    }
}
