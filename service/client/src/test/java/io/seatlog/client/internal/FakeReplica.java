package io.seatlog.client.internal;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.seatlog.api.CommandBatch;
import io.seatlog.api.ResultBatch;
import io.seatlog.api.Status;
import io.seatlog.api.StreamState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;

/** A replica in virtual time. The test sets the fields that control its answers. */
final class FakeReplica implements ReplicaChannel {
    record Arrival(long tag, boolean mayHaveExecuted, long timeMillis) {}

    static final long RETRY_DELAY_MILLIS = 100;

    final List<Arrival> arrivals = new ArrayList<>();
    Status status = Status.OK;
    long commitMillis = 200;
    long credits = 1_000_000;
    ToLongFunction<CommandBatch> uplinkDelayNanos = batch -> 0;
    /** Runs the task once the message has left the client, for a link whose delay depends on later messages. */
    BiConsumer<CommandBatch, Runnable> uplink = (batch, delivery) -> delivery.run();

    boolean advisesHedging;
    /** Whether the replica serves, and so grants credits, while it advises hedging. */
    boolean isOnlySlow;

    int pingCount;
    int resetCount;
    int reportedRefusalCount;

    private final VirtualScheduler scheduler;
    private final long oneWayNanos;
    private final List<Runnable> deferredTasks = new ArrayList<>();
    private boolean isPaused;

    FakeReplica(VirtualScheduler scheduler, long roundTripMillis) {
        this.scheduler = scheduler;
        oneWayNanos = TimeUnit.MILLISECONDS.toNanos(roundTripMillis) / 2;
    }

    List<Long> listTags() {
        return arrivals.stream().map(Arrival::tag).toList();
    }

    void pauseProcess() {
        isPaused = true;
    }

    void resumeProcess() {
        isPaused = false;
        deferredTasks.forEach(Runnable::run);
        deferredTasks.clear();
    }

    @Override
    public Stream openStream(StreamListener listener) {
        return new FakeStream(listener);
    }

    @Override
    public void resetConnection() {
        resetCount++;
    }

    private void scheduleTask(long delayNanos, Runnable task) {
        scheduler.scheduleTask(delayNanos, () -> {
            if (isPaused) {
                deferredTasks.add(task);
            } else {
                task.run();
            }
        });
    }

    private final class FakeStream implements Stream {
        private final StreamListener listener;
        private long usedCredits;
        private long pendingCount;
        private boolean isCancelled;

        FakeStream(StreamListener listener) {
            this.listener = listener;
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public void sendCommands(ByteString commands) {
            try {
                CommandBatch batch = CommandBatch.parseFrom(commands);
                uplink.accept(
                        batch,
                        () -> scheduleTask(
                                oneWayNanos + uplinkDelayNanos.applyAsLong(batch), () -> receiveBatch(batch)));
            } catch (InvalidProtocolBufferException exception) {
                throw new AssertionError(exception);
            }
        }

        @Override
        public void cancelStream(String reason) {
            isCancelled = true;
        }

        private void receiveBatch(CommandBatch batch) {
            if (batch.getPing() != 0) {
                pingCount++;
                reportedRefusalCount += batch.getRefusedCount();
                sendMessage(ResultBatch.newBuilder(), batch.getPing());
                return;
            }
            int commandCount = batch.getOwnersCount();
            usedCredits += batch.getMayHaveExecuted() ? 0 : commandCount;
            pendingCount += commandCount;
            ResultBatch.Builder results = ResultBatch.newBuilder();
            for (int index = 0; index < commandCount; index++) {
                arrivals.add(
                        new Arrival(batch.getOwners(index), batch.getMayHaveExecuted(), scheduler.getElapsedMillis()));
                results.addSequences(batch.getFirstSequence() + index)
                        .addStatuses(status)
                        .addDetails(RETRY_DELAY_MILLIS);
            }
            scheduleTask(status == Status.OK ? TimeUnit.MILLISECONDS.toNanos(commitMillis) : 0, () -> {
                pendingCount -= commandCount;
                sendMessage(results, 0);
            });
        }

        private void sendMessage(ResultBatch.Builder results, long pong) {
            ByteString message = results.setState(StreamState.newBuilder()
                            .setPong(pong)
                            .setCreditLimit(usedCredits + (advisesHedging && !isOnlySlow ? 0 : credits - pendingCount))
                            .setHedgingAdvised(advisesHedging)
                            .setCommitLatencyUs(TimeUnit.MILLISECONDS.toMicros(commitMillis)))
                    .build()
                    .toByteString();
            scheduler.scheduleTask(oneWayNanos, () -> {
                if (!isCancelled) {
                    listener.onResults(message);
                }
            });
        }
    }
}
