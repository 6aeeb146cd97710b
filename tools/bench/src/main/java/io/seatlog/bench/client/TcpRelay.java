package io.seatlog.bench.client;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;

/**
 * Forwards TCP connections to one local address. While it is blocked, neither end receives a byte or a close. Both arrive
 * afterwards, as they would through retransmission.
 */
final class TcpRelay implements Closeable {
    private static final int BUFFER_BYTES = 64 << 10;

    private final InetSocketAddress target;
    private final ServerSocket listener;
    /** Interrupting a virtual thread closes the socket on which it blocks. */
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    private boolean isBlocked;

    /** Listens on the host of {@code target}, so that the target's certificate is valid for the relay too. */
    TcpRelay(InetSocketAddress target) throws IOException {
        this.target = target;
        listener = new ServerSocket(0, 0, target.getAddress());
        threads.execute(this::acceptConnection);
    }

    int getPort() {
        return listener.getLocalPort();
    }

    synchronized void setBlocked(boolean blocked) {
        isBlocked = blocked;
        notifyAll();
    }

    private synchronized void awaitUnblocked() throws InterruptedException {
        while (isBlocked) {
            wait();
        }
    }

    private void acceptConnection() {
        try (Socket client = listener.accept();
                var server = new Socket()) {
            threads.execute(this::acceptConnection);
            awaitUnblocked();
            server.connect(target);
            threads.execute(() -> forwardBytes(server, client));
            forwardBytes(client, server);
        } catch (IOException | InterruptedException | RejectedExecutionException _) {
            // The target is down or the relay is closed. The client sees its connection close.
        }
    }

    private void forwardBytes(Socket source, Socket destination) {
        try (destination) {
            try {
                destination.setTcpNoDelay(true);
                byte[] buffer = new byte[BUFFER_BYTES];
                int byteCount;
                while ((byteCount = source.getInputStream().read(buffer)) >= 0) {
                    awaitUnblocked();
                    destination.getOutputStream().write(buffer, 0, byteCount);
                }
            } finally {
                awaitUnblocked();
            }
        } catch (IOException | InterruptedException _) {
            // Closing the destination propagates the failure, and ends the opposite direction.
        }
    }

    @Override
    public void close() throws IOException {
        threads.shutdownNow();
        listener.close();
        threads.close();
    }
}
