package io.seatlog.server.feed;

import io.seatlog.command.Batch;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.Results;
import java.util.concurrent.atomic.AtomicLongArray;

/** How far this replica has executed. Any thread may read it. */
public final class ExecutionProgress implements ExecutionListener {
    private final AtomicLongArray commandCounts;
    private volatile long watermarkMicros;

    public ExecutionProgress(int replicaCount) {
        commandCounts = new AtomicLongArray(replicaCount);
    }

    @Override
    public void onExecuted(int coordinator, long timestampMicros, Batch batch, Results results) {
        commandCounts.setRelease(coordinator, commandCounts.getPlain(coordinator) + results.getCount());
    }

    @Override
    public void onWatermarkAdvanced(long newWatermarkMicros) {
        watermarkMicros = newWatermarkMicros;
    }

    @Override
    public void onSnapshotRestored(long newWatermarkMicros, long horizonMicros) {
        watermarkMicros = newWatermarkMicros;
    }

    /** Returns the timestamp through which every instance has executed, or 0. Read it before the state it describes. */
    public long getWatermarkMicros() {
        return watermarkMicros;
    }

    /** Returns how many commands of {@code coordinator} this process has executed, with reads and retries. */
    public long getCommandCount(int coordinator) {
        return commandCounts.get(coordinator);
    }
}
