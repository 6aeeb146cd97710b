package io.seatlog.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SmokeTest {
    @Test
    void deliversMessagesInOrderOnBothLanes() throws Exception {
        List<InetSocketAddress> addresses = new ArrayList<>();
        for (int index = 0; index < 2; index++) {
            try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
                addresses.add((InetSocketAddress) socket.getLocalSocketAddress());
            }
        }
        UUID id = UUID.randomUUID();
        var received = new LinkedBlockingQueue<byte[]>();
        try (Transport sender = Transports.create(new TransportOptions(id, 1, 0, addresses));
                Transport receiver = Transports.createEmulated(
                        new TransportOptions(id, 1, 1, addresses),
                        new NetworkEmulation(new int[][] {{0, 20}, {20, 0}}))) {
            receiver.start((_, message) -> received.add(message));
            sender.start((_, _) -> {});
            for (Transport.Lane lane : Transport.Lane.values()) {
                List<byte[]> messages = new ArrayList<>();
                for (int length : new int[] {0, 100, 100_000, Transport.MAX_MESSAGE_BYTES, 5}) {
                    byte[] message = new byte[length];
                    new Random(length).nextBytes(message);
                    messages.add(message);
                }
                messages.forEach(message -> sender.send(1, lane, message));
                for (byte[] message : messages) {
                    assertThat(received.poll(20, TimeUnit.SECONDS)).isEqualTo(message);
                }
            }
        }
    }
}
