package io.seatlog.core.protocol.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Epoch;
import io.seatlog.core.execution.CapturedPart;
import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.Seal;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.results.ExecutorFeed;
import io.seatlog.core.protocol.runtime.Outbox;
import io.seatlog.core.protocol.runtime.Output;
import io.seatlog.core.protocol.store.InstanceStore;
import io.seatlog.core.testing.Settings;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckpointTrackerTest {
    private final CoreConfig firstConfig = new Settings().createConfig(0);
    private final Outbox outbox = new Outbox(0, firstConfig.getReplicaCount());

    @ParameterizedTest
    @CsvSource({"true, false, true", "true, true, false", "false, false, false"})
    void captureContinuesInTheNextEpochOnlyWithTheSameStateAndLayout(
            boolean hasState, boolean changesCapacity, boolean expectsContinuation) {
        CheckpointTracker previous = createTracker(firstConfig, 4);
        previous.requestLocalCapture();
        var start = (ExecutorInput.StartCapture) takeOutput().executorInputs().getFirst();
        Epoch successor = firstConfig.getEpoch().createSuccessor();
        var seal = new Seal(changesCapacity ? successor.withCapacity("limit", 1) : successor, Map.of());
        CheckpointTracker tracker = createTracker(firstConfig.enterEpoch(seal), 400);

        tracker.continueFrom(previous, hasState);
        tracker.onPartCaptured(new CapturedPart.Changes(start.plan().captureId(), List.of()));
        tracker.requestLocalCapture();

        Output output = takeOutput();
        assertThat(output.checkpointTasks()).hasSize(expectsContinuation ? 1 : 0);
        assertThat(output.executorInputs()).hasSize(expectsContinuation ? 0 : 1);
    }

    private CheckpointTracker createTracker(CoreConfig config, long seed) {
        var store = new InstanceStore(config.getReplicaCount(), outbox);
        return new CheckpointTracker(config, new ExecutorFeed(store, new ClusterClock(config), outbox), outbox, seed);
    }

    private Output takeOutput() {
        return outbox.takeOutput(0, false, _ -> true, 1);
    }
}
