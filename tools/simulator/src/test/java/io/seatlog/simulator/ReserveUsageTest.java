package io.seatlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Batch;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.TimestampVector;
import org.junit.jupiter.api.Test;

class ReserveUsageTest {
    @Test
    void creditsOnlyVotesForRequestingPeerOnce() {
        var proposal = new Proposal(new InstanceId(1, 9), 0, TimestampVector.createZero(3), new Batch(new byte[0], 0));
        var usage = new ReserveUsage();
        usage.setRequesting(1, true);

        usage.onMessage(1, new Message.PreAccept(proposal));
        usage.onMessage(1, new Message.Payload(proposal));
        usage.onMessage(2, new Message.PreAccept(proposal));

        assertThat(usage.takeProposals()).containsExactly(proposal);
        assertThat(usage.takeProposals()).isEmpty();
    }
}
