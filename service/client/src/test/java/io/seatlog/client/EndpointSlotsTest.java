package io.seatlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.api.members.Epoch;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EndpointSlotsTest {
    private static final int PORT = 7100;

    private final EndpointSlots slots =
            new EndpointSlots(List.of(createEndpoint("a"), createEndpoint("b"), createEndpoint("c")));

    @Test
    void newestMembersReplaceOnlyRemovedOnes() {
        slots.replaceRemovedMembers(createEndpoint("a"), createEpoch(2, "a", "c", "d", "e"));

        assertThat(listHosts()).containsExactly("a", "e", "c");
    }

    @Test
    void olderEpochNeverReplacesANewerOne() {
        slots.replaceRemovedMembers(createEndpoint("a"), createEpoch(3, "a", "c", "d"));
        slots.replaceRemovedMembers(createEndpoint("c"), createEpoch(2, "a", "b", "c"));

        assertThat(listHosts()).containsExactly("a", "d", "c");
    }

    @Test
    void endpointsOfAProxyStay() {
        slots.replaceRemovedMembers(createEndpoint("a"), createEpoch(2, "x", "y", "z"));

        assertThat(listHosts()).containsExactly("a", "b", "c");
    }

    private List<String> listHosts() {
        return IntStream.range(0, 3)
                .mapToObj(index -> slots.getEndpoint(index).host())
                .toList();
    }

    private static Endpoint createEndpoint(String host) {
        return new Endpoint(host, PORT);
    }

    private static Epoch createEpoch(long number, String... hosts) {
        Epoch.Builder epoch = Epoch.newBuilder().setNumber(number);
        for (String host : hosts) {
            epoch.addMembersBuilder().setHost(host).setGrpcPort(PORT);
        }
        return epoch.build();
    }
}
