package io.seatlog.replica.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.model.LogPosition;
import io.seatlog.core.protocol.runtime.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SnapshotStageTest implements DurableStore {
    private final List<Snapshot> savedSnapshots = new ArrayList<>();
    private final List<Snapshot> reportedSnapshots = new ArrayList<>();
    private long durableMicros;

    @Test
    void snapshotWaitsUntilItMayReplaceItsPredecessor() {
        var stage = new SnapshotStage(
                this,
                _ -> {},
                new SnapshotPacer(Ticker.systemTicker()),
                () -> false,
                snapshot -> snapshot.getHorizon() <= durableMicros,
                reportedSnapshots::add);
        var snapshot = new Snapshot(100, new TreeMap<>(), List.of());

        durableMicros = 99;
        assertThat(stage.step(List.of(snapshot))).isLessThan(Stage.NO_TIMEOUT);
        assertThat(savedSnapshots).isEmpty();
        assertThat(reportedSnapshots).isEmpty();

        durableMicros = 100;
        assertThat(stage.step(List.of())).isEqualTo(Stage.NO_TIMEOUT);
        assertThat(savedSnapshots).containsExactly(snapshot).isEqualTo(reportedSnapshots);
    }

    @Override
    public void saveSnapshot(Snapshot snapshot, Runnable throttle) {
        savedSnapshots.add(snapshot);
    }

    @Override
    public void saveSnapshotUrgently(Snapshot snapshot) {
        savedSnapshots.add(snapshot);
    }

    @Override
    public void appendRecord(Output.LogRecord record, byte[] bytes) {}

    @Override
    public void syncLog() {}

    @Override
    public void truncateLog(long through) {}

    @Override
    public void writeMarker(LogPosition position) {}
}
