package io.seatlog.bench.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import org.junit.jupiter.api.Test;

class TcpRelayTest {
    private static final InetAddress HOST = InetAddress.getLoopbackAddress();

    @Test
    void withholdsBytesClosesAndConnectionsWhileBlocked() throws IOException {
        try (var listener = new ServerSocket(0, 0, HOST);
                var relay = new TcpRelay(new InetSocketAddress(HOST, listener.getLocalPort()));
                var client = new Socket(HOST, relay.getPort());
                Socket server = listener.accept()) {
            relay.setBlocked(true);
            client.getOutputStream().write(1);
            server.getOutputStream().write(2);
            assertNothingArrives(server);
            assertNothingArrives(client);
            relay.setBlocked(false);
            assertThat(server.getInputStream().read()).isEqualTo(1);
            assertThat(client.getInputStream().read()).isEqualTo(2);

            relay.setBlocked(true);
            server.shutdownOutput();
            assertNothingArrives(client);
            try (var _ = new Socket(HOST, relay.getPort())) {
                listener.setSoTimeout(100);
                assertThatThrownBy(listener::accept).isInstanceOf(SocketTimeoutException.class);
                relay.setBlocked(false);
                listener.setSoTimeout(30_000);
                listener.accept().close();
            }
            assertThat(client.getInputStream().read()).isEqualTo(-1);
        }
    }

    private static void assertNothingArrives(Socket socket) throws IOException {
        socket.setSoTimeout(100);
        assertThatThrownBy(() -> socket.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);
        socket.setSoTimeout(30_000);
    }
}
