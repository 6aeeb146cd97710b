package io.seatlog.cli;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** A TCP proxy on loopback that adds a round trip to each exchange, and another for the TCP handshake. */
final class DelayingProxy implements Closeable {
    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    final AtomicInteger openConnectionCount = new AtomicInteger();
    private final int targetPort;
    private final Duration roundTrip;

    DelayingProxy(int targetPort, Duration roundTrip) throws IOException {
        this.targetPort = targetPort;
        this.roundTrip = roundTrip;
        Thread.startVirtualThread(this::acceptConnections);
    }

    int getPort() {
        return listener.getLocalPort();
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket client = listener.accept();
                var server = new Socket(InetAddress.getLoopbackAddress(), targetPort);
                openConnectionCount.incrementAndGet();
                Thread.startVirtualThread(() -> {
                    copyBytes(client, server, roundTrip);
                    openConnectionCount.decrementAndGet();
                });
                Thread.startVirtualThread(() -> copyBytes(server, client, Duration.ZERO));
            }
        } catch (IOException _) {
            // The proxy or its target is closed.
        }
    }

    private void copyBytes(Socket source, Socket target, Duration initialDelay) {
        byte[] buffer = new byte[1 << 16];
        // The scheduler closes first, after its pending writes.
        try (target;
                ScheduledExecutorService writer = Executors.newSingleThreadScheduledExecutor()) {
            target.setTcpNoDelay(true);
            Thread.sleep(initialDelay);
            for (int byteCount; (byteCount = source.getInputStream().read(buffer)) >= 0; ) {
                byte[] chunk = Arrays.copyOf(buffer, byteCount);
                var _ = writer.schedule(
                        () -> {
                            target.getOutputStream().write(chunk);
                            return null;
                        },
                        roundTrip.toNanos() / 2,
                        TimeUnit.NANOSECONDS);
            }
        } catch (IOException | InterruptedException _) {
            // One side is closed.
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }
}
