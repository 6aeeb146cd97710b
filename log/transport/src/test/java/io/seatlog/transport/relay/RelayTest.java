package io.seatlog.transport.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.seatlog.transport.Transport.Lane;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replica 1 of three. */
class RelayTest {
    private static final byte[] MESSAGE = {1, 0, 7};

    private final List<String> events = new ArrayList<>();
    private final List<byte[]> arrays = new ArrayList<>();
    private final Relay relay =
            new Relay(1, 3, (peer, lane, bytes) -> recordEvent(lane + " to " + peer, bytes), () -> 0, _ -> {});

    @Test
    void directMessagesAreNotCopied() {
        relay.sendMessage(2, Lane.BULK, MESSAGE);
        receiveBytes(0, MESSAGE);
        assertThat(events).containsExactly("BULK to 2", "from 0");
        assertThat(arrays).allSatisfy(array -> assertThat(array).isSameAs(MESSAGE));
    }

    @Test
    void forwarderPassesTheSameArrayToTheSameLane() {
        byte[] frame = RelayCodec.encodeRouted(new Route(List.of(0, 1, 2)), Lane.BULK, MESSAGE);
        receiveBytes(0, frame);
        assertThat(events).containsExactly("BULK to 2");
        assertThat(arrays.getFirst()).isSameAs(frame);
    }

    @Test
    void destinationAttributesTheMessageToItsSource() {
        receiveBytes(2, RelayCodec.encodeRouted(new Route(List.of(0, 2, 1)), Lane.CONSENSUS, MESSAGE));
        assertThat(events).containsExactly("from 0");
        assertThat(arrays).containsExactly(MESSAGE);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            00                   | truncated after 1 bytes
            00 03                | type is 3, expected 0 to 2
            00 02 00             | truncated after 3 bytes
            00 00 ff             | lane is 255, expected 0 to 1
            00 00 00 03          | hop count is 3, expected 0 to 2
            00 00 00 02 00 01    | truncated after 6 bytes
            00 00 00 02 00 01 03 | replica is 3, expected 0 to 2
            00 00 00 02 00 01 00 | contains replica 0 twice
            00 00 00 01 00 02    | route is [0, 2], expected a hop from 0 to 1
            00 00 00 01 01 00    | route is [1, 0], expected a hop from 0 to 1
            00 00 00 01 02 01    | route is [2, 1], expected a hop from 0 to 1
            00 01 00 00          | truncated after 4 bytes
            """)
    void malformedFrameIsRejected(String hexBytes, String expectedMessage) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> receiveBytes(0, HexFormat.ofDelimiter(" ").parseHex(hexBytes)))
                .withMessageContaining(expectedMessage);
        assertThat(events).isEmpty();
    }

    @Test
    void bytesAfterTheReportsAreRejected() {
        byte[] frame = RelayCodec.encodeReports(new RelayFrame.Probe(0, 0), new LinkStateTable(3).listReports());
        assertThatIllegalArgumentException()
                .isThrownBy(() -> receiveBytes(0, Arrays.copyOf(frame, frame.length + 2)))
                .withMessageContaining("2 bytes follow the last report");
    }

    @Test
    void messageThatStartsLikeAFrameIsRejected() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> relay.sendMessage(0, Lane.CONSENSUS, new byte[1]))
                .withMessageContaining("starts with the byte 0");
    }

    private void receiveBytes(int peer, byte[] bytes) {
        relay.receiveBytes(peer, bytes, (source, message) -> recordEvent("from " + source, message));
    }

    private void recordEvent(String event, byte[] array) {
        events.add(event);
        arrays.add(array);
    }
}
