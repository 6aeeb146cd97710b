package io.seatlog.core.protocol.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.core.message.Message.AcceptOk;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.Thresholds;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.protocol.runtime.Counters;
import io.seatlog.core.protocol.runtime.Outbox;
import io.seatlog.core.protocol.store.InstanceStore;
import io.seatlog.core.testing.Request;
import java.util.List;
import org.junit.jupiter.api.Test;

class LearnerTest {
    private static final TimestampVector DEPS = TimestampVector.createZero(3);

    private final InstanceStore store = new InstanceStore(3, new Outbox(0, 3));
    private final Learner learner = new Learner(Thresholds.createDefault(3), store, new Counters());

    @Test
    void fullTablesTakeOnlyInstancesWhoseProposalIsStored() {
        for (long timestamp = 1; timestamp <= 125_000; timestamp++) {
            learner.onCommit(new InstanceId(1, timestamp), DEPS);
            learner.onAcceptOk(1, new AcceptOk(new InstanceId(2, timestamp), 0, DEPS));
        }
        var id = new InstanceId(0, 1);
        acceptByQuorum(id);
        learner.onCommit(id, DEPS);
        storeProposal(id);
        assertThat(store.isDecided(id)).isFalse();

        acceptByQuorum(id);
        assertThat(store.isDecided(id)).isTrue();

        var earlierId = new InstanceId(1, 125_000);
        storeProposal(earlierId);
        assertThat(store.isDecided(earlierId)).isTrue();
    }

    private void acceptByQuorum(InstanceId id) {
        learner.onAcceptOk(1, new AcceptOk(id, 0, DEPS));
        learner.onAcceptOk(2, new AcceptOk(id, 0, DEPS));
    }

    private void storeProposal(InstanceId id) {
        store.storeProposal(
                new Proposal(id, id.timestamp() - 1, DEPS, Request.createBatch(List.of(new Request("x", 0, 0, 1)))));
        learner.onProposalReceived(id);
    }
}
