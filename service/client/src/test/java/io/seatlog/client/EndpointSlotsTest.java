package io.seatlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.api.members.EpochStatus;
import io.seatlog.api.members.Member;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A host is one letter, and its member ID is that letter's offset from a. */
class EndpointSlotsTest {
    private static final int PORT = 7100;

    private EndpointSlots slots = createSlots("abc");

    @Test
    void newMembersReplaceRemovedOnesAndThenExtendTheList() {
        applyEpoch('a', 1, "abc");
        applyEpoch('a', 3, "acde");

        assertThat(listHosts()).isEqualTo("adce");
    }

    @Test
    void olderEpochNeverReplacesANewerOne() {
        applyEpoch('a', 1, "abc");
        applyEpoch('a', 3, "acd");
        applyEpoch('c', 2, "abc");

        assertThat(listHosts()).isEqualTo("adc");
    }

    @Test
    void endpointsOfAProxyStay() {
        slots.applyStatus(new Endpoint("a", PORT), createStatus('x', 2, "xyz"));

        assertThat(listHosts()).isEqualTo("abc");
    }

    @Test
    void outdatedListGetsAllMembersAndKeepsWhatMayBeAReadReplica() {
        applyEpoch('a', 5, "ade");

        assertThat(listHosts()).isEqualTo("abcde");
    }

    @Test
    void singleEndpointGetsOnlyLaterMembersUntilItIsRemoved() {
        slots = createSlots("b");
        applyEpoch('b', 3, "abd");
        assertThat(listHosts()).isEqualTo("b");

        applyEpoch('b', 4, "ad");
        assertThat(listHosts()).isEqualTo("ad");
    }

    private void applyEpoch(char source, long number, String hosts) {
        slots.applyStatus(new Endpoint(String.valueOf(source), PORT), createStatus(source, number, hosts));
    }

    private String listHosts() {
        return IntStream.range(0, slots.getCount())
                .mapToObj(index -> slots.getEndpoint(index).host())
                .collect(Collectors.joining());
    }

    private static EndpointSlots createSlots(String hosts) {
        return new EndpointSlots(
                hosts.chars()
                        .mapToObj(host -> new Endpoint(Character.toString(host), PORT))
                        .toList(),
                () -> {});
    }

    private static EpochStatus createStatus(char self, long number, String hosts) {
        EpochStatus.Builder status = EpochStatus.newBuilder().setSelf(createMember(self));
        status.getEpochBuilder()
                .setNumber(number)
                .addAllMembers(
                        hosts.chars().mapToObj(EndpointSlotsTest::createMember).toList());
        return status.build();
    }

    private static Member createMember(int host) {
        return Member.newBuilder()
                .setId(host - 'a')
                .setHost(Character.toString(host))
                .setGrpcPort(PORT)
                .build();
    }
}
