package io.seatlog.core.protocol.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.core.message.Message.Payload;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.protocol.runtime.Outbox;
import io.seatlog.core.protocol.store.Instance;
import io.seatlog.core.protocol.store.InstanceStore;
import io.seatlog.core.testing.Request;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConflictFinderTest {
    private static final long INTERVAL_MICROS = 100_000;

    @Test
    void retainedInstancesKeepNoDecodedKeys() {
        var store = new InstanceStore(3, new Outbox(0, 3));
        var finder = new ConflictFinder(store);
        List<Instance> instances = new ArrayList<>();

        for (int index = 2; index < 300; index++) {
            var id = new InstanceId(index % 2, index * INTERVAL_MICROS);
            long previous = id.timestamp() - 2 * INTERVAL_MICROS;
            var deps = TimestampVector.create(
                    3, coordinator -> coordinator == id.coordinator() ? id.timestamp() : previous);
            store.applyRecord(new Payload(
                    new Proposal(id, previous, deps, Request.createBatch(List.of(new Request("r" + index, 0, 0, 7))))));
            instances.add(store.getInstance(id));
            assertThat(finder.listConflicts(instances.getLast())).hasSize(index == 2 ? 0 : 1);
        }

        assertThat(instances)
                .filteredOn(instance -> instance.cachedKeys != null)
                .hasSizeBetween(1, 25);
    }
}
