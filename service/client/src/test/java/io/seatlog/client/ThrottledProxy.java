package io.seatlog.client;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A TCP proxy on loopback that limits each direction of each connection to {@code bytesPerSecond}. */
final class ThrottledProxy implements AutoCloseable {
    private static final int CHUNK_BYTES = 1000;

    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final int targetPort;
    private final int bytesPerSecond;

    ThrottledProxy(int targetPort, int bytesPerSecond) throws IOException {
        this.targetPort = targetPort;
        this.bytesPerSecond = bytesPerSecond;
        threads.execute(this::acceptConnections);
    }

    Endpoint getEndpoint() {
        return new Endpoint("127.0.0.1", listener.getLocalPort());
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket client = listener.accept();
                var server = new Socket(InetAddress.getLoopbackAddress(), targetPort);
                threads.execute(() -> copyBytes(client, server));
                threads.execute(() -> copyBytes(server, client));
            }
        } catch (IOException expected) {
            // The proxy is closed.
        }
    }

    private void copyBytes(Socket source, Socket target) {
        byte[] chunk = new byte[CHUNK_BYTES];
        try (source;
                target) {
            target.setTcpNoDelay(true);
            for (int byteCount = source.getInputStream().read(chunk);
                    byteCount >= 0;
                    byteCount = source.getInputStream().read(chunk)) {
                target.getOutputStream().write(chunk, 0, byteCount);
                Thread.sleep(1000L * byteCount / bytesPerSecond);
            }
        } catch (IOException | InterruptedException expected) {
            // One side or the proxy is closed.
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
        threads.shutdownNow();
    }
}
