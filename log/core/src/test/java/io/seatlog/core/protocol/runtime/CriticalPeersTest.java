package io.seatlog.core.protocol.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Epoch;
import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.protocol.runtime.CriticalPeers.Urgency;
import java.util.List;
import org.junit.jupiter.api.Test;

class CriticalPeersTest {
    private static final int SELF = 0;
    private static final int ACCEPTOR = 1;
    private static final int COORDINATOR = 2;
    private static final int OTHER = 3;
    private static final TimestampVector DEPS = TimestampVector.createZero(5);

    private final CriticalPeers peers =
            new CriticalPeers(Epoch.createFirst(5, 2, 2), SELF, 1 << ACCEPTOR, 1 << COORDINATOR);

    @Test
    void onlyTheMessagesOfACriticalRoundTripAreCritical() {
        assertThat(classifyMessage(ACCEPTOR, createReply(SELF))).isEqualTo(Urgency.CRITICAL);
        assertThat(classifyMessage(COORDINATOR, createAccept(COORDINATOR, 0))).isEqualTo(Urgency.CRITICAL);

        assertThat(classifyMessage(ACCEPTOR, createReply(OTHER))).isEqualTo(Urgency.DEFERRABLE);
        assertThat(classifyMessage(ACCEPTOR, createAccept(ACCEPTOR, 0))).isEqualTo(Urgency.DEFERRABLE);
        assertThat(classifyMessage(OTHER, createReply(SELF))).isEqualTo(Urgency.DEFERRABLE);
    }

    @Test
    void recoveryAndUnknownSendersAreExceptional() {
        assertThat(classifyMessage(OTHER, createAccept(COORDINATOR, 7))).isEqualTo(Urgency.EXCEPTIONAL);
        assertThat(classifyMessage(OTHER, new Message.Truncated(1))).isEqualTo(Urgency.EXCEPTIONAL);
        assertThat(classifyMessage(9, createReply(SELF))).isEqualTo(Urgency.EXCEPTIONAL);
    }

    @Test
    void criticalOutputHasAllRecordsAndLeavesTheOtherEffects() {
        var outbox = new Outbox(SELF, 5);
        outbox.appendRecord(createReply(OTHER), 1);
        outbox.sendToPeers(createReply(OTHER));
        outbox.sendToExecutor(new ExecutorInput.Committed(new InstanceId(OTHER, 1), DEPS));
        assertThat(outbox.findUrgentPeers(peers)).isZero();
        assertThat(outbox.hasOwnCommit()).isFalse();

        outbox.appendRecord(createReply(COORDINATOR), 1);
        outbox.sendToPeers(createReply(COORDINATOR));
        Output critical = outbox.takeOutput(1, true, _ -> true, 1, outbox.findUrgentPeers(peers), false);
        Output rest = outbox.takeOutput(1, true, _ -> true, 2);

        assertThat(critical.records().getFirst().envelope().messages()).hasSize(2);
        assertThat(critical.transmissions())
                .extracting(Output.Transmission::peer)
                .containsExactly(COORDINATOR);
        assertThat(critical.executorInputs()).isEmpty();
        assertThat(rest.records()).isEmpty();
        assertThat(rest.transmissions()).extracting(Output.Transmission::peer).containsExactly(ACCEPTOR, OTHER, 4);
        assertThat(rest.transmissions())
                .allMatch(transmission -> transmission.envelope().messages().size() == 2);
        assertThat(rest.executorInputs()).hasSize(1);
    }

    private Urgency classifyMessage(int sender, Message message) {
        return peers.classifyEnvelope(sender, new Envelope(1, 1, List.of(message)));
    }

    private static Message createAccept(int coordinator, long ballot) {
        return new Message.Accept(new InstanceId(coordinator, 1), ballot, DEPS, null);
    }

    private static Message createReply(int coordinator) {
        return new Message.AcceptOk(new InstanceId(coordinator, 1), 0, DEPS);
    }
}
