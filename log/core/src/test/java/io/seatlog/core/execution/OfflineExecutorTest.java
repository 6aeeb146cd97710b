package io.seatlog.core.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.applier.CommandApplier;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.testing.HistoryStateMachine;
import io.seatlog.core.testing.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class OfflineExecutorTest {
    @Test
    void includesCommandThatOvertookUndecidedInstanceAtEndOfLongLog() {
        List<Message> records = new ArrayList<>();
        for (int timestamp = 1; timestamp <= 202; timestamp++) {
            long firstKey = 100L * timestamp;
            var id = new InstanceId(0, timestamp);
            var deps = TimestampVector.create(2, coordinator -> coordinator == 0 ? id.timestamp() : 0);
            records.add(new Message.Payload(new Proposal(
                    id,
                    timestamp - 1,
                    deps,
                    Request.createBatch(LongStream.range(firstKey, firstKey + 100)
                            .mapToObj(key -> new Request("r" + key, 0, 0, key))
                            .toList()))));
            if (timestamp != 201) {
                records.add(new Message.Commit(id, deps));
            }
        }
        var stateMachine = new HistoryStateMachine();

        new OfflineExecutor(List.of(new StoredHistory("replica", 2, null, records)))
                .executeInstances(new CommandApplier(stateMachine, 60_000_000));

        assertThat(stateMachine.listNames(20_100)).isEmpty();
        assertThat(stateMachine.listNames(20_200)).containsExactly("r20200");
    }
}
