package io.seatlog.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.api.Faults;
import io.seatlog.cluster.Fault.Action;
import java.util.List;
import org.junit.jupiter.api.Test;

class FaultStateTest {
    private static final List<String> NAMES = List.of("a", "b", "c", "d");
    private final FaultState state = new FaultState(NAMES);

    @Test
    void partitionBlocksBothDirectionsButNotInsideASide() {
        state.applyFault(Fault.of(Action.PARTITION, "a", "b"));
        assertThat(getBlockedSenders()).containsExactly("cd", "cd", "ab", "ab");
        state.applyFault(Fault.of(Action.HEAL, "a"));
        assertThat(getBlockedSenders()).containsExactly("", "cd", "b", "b");
    }

    @Test
    void onlyIsolationBlocksClients() {
        state.applyFault(Fault.of(Action.ISOLATE, "a", "b"));
        assertThat(getBlockedSenders()).containsExactly("cd", "cd", "ab", "ab");
        state.applyFault(Fault.of(Action.PARTITION, "c"));
        assertThat(getBlockedClients()).containsExactly("cd", "cd", "ab", "ab");
        state.applyFault(Fault.of(Action.HEAL, "a"));
        assertThat(getBlockedClients()).containsExactly("", "cd", "b", "b");
    }

    @Test
    void cutsBlockOneDirectionAndAccumulate() {
        state.applyFault(Fault.of(Action.CUT, "a", "b"));
        state.applyFault(Fault.of(Action.CUT, "c", "b"));
        assertThat(getBlockedSenders()).containsExactly("", "ac", "", "");
    }

    @Test
    void healEndsOnlyPartitionsAndCuts() {
        state.applyFault(Fault.of(Action.PARTITION, "a"));
        state.applyFault(new Fault(0, Action.LOSS, List.of(), 0.1));
        state.applyFault(new Fault(0, Action.CLOCK_OFFSET, List.of("a"), -5));
        state.applyFault(Fault.of(Action.HEAL));
        assertThat(state.getFaults("a"))
                .isEqualTo(Faults.newBuilder()
                        .setLossRatio(0.1)
                        .setClockOffsetMs(-5)
                        .build());
        assertThat(state.getFaults("b"))
                .isEqualTo(Faults.newBuilder().setLossRatio(0.1).build());
    }

    private List<String> getBlockedClients() {
        return NAMES.stream()
                .map(replica -> NAMES.stream()
                        .filter(region -> state.isClientLinkBlocked(NAMES.indexOf(region), NAMES.indexOf(replica)))
                        .reduce("", String::concat))
                .toList();
    }

    private List<String> getBlockedSenders() {
        return NAMES.stream()
                .map(name -> String.join("", state.getFaults(name).getBlockedSendersList()))
                .toList();
    }
}
