package io.seatlog.simulator;

import com.google.protobuf.ByteString;
import io.seatlog.command.Batch;
import io.seatlog.command.Results;
import io.seatlog.server.submission.BatchSubmitter;
import io.seatlog.server.submission.CommitLatencyEstimator;
import io.seatlog.server.submission.MalformedBatchException;
import io.seatlog.server.submission.SeatStreamFormat;
import io.seatlog.server.submission.StreamCodec;
import io.seatlog.server.submission.StreamSession;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The client interface of one host. It starts, pauses and stops together with the replica's process. */
final class SimulatedServer implements BatchSubmitter {
    private final Cluster cluster;
    private final Host host;
    private final StreamSession.Resources resources;
    private final Set<Runnable> resetListeners = new LinkedHashSet<>();
    private final List<Runnable> deferredTasks = new ArrayList<>();
    private boolean isPaused;

    SimulatedServer(Cluster cluster, Host host) {
        this.cluster = cluster;
        this.host = host;
        resources = new StreamSession.Resources(
                this,
                new SeatStreamFormat(cluster.context.scenario()::seatCount),
                new StreamCodec(),
                new CommitLatencyEstimator(),
                () -> TimeUnit.MICROSECONDS.toNanos(cluster.context.getTime()));
    }

    void startProcess() {
        host.startProcess();
    }

    /** As after SIGKILL, the kernel resets the connections and refuses new ones. */
    void killProcess() {
        host.stopProcess();
        isPaused = false;
        deferredTasks.clear();
        resetListeners.forEach(Runnable::run);
        resetListeners.clear();
    }

    /** As after SIGSTOP, the kernel keeps the connections and buffers what arrives. */
    void setPaused(boolean newIsPaused) {
        isPaused = newIsPaused;
        host.printEvent(isPaused ? "pauses" : "resumes");
        getProcess().setPaused(isPaused);
        if (!isPaused) {
            deferredTasks.forEach(Runnable::run);
            deferredTasks.clear();
        }
    }

    /** Runs {@code onReset} as soon as the process is down, unless {@link #endCall} comes first. */
    void acceptCall(Runnable onReset) {
        if (host.getProcess() == null) {
            onReset.run();
        } else {
            resetListeners.add(onReset);
        }
    }

    void endCall(Runnable onReset) {
        resetListeners.remove(onReset);
    }

    /** Defers {@code task} while the process is paused, and drops it if the process is down. */
    void executeTask(Runnable task) {
        if (isPaused) {
            deferredTasks.add(task);
        } else if (host.getProcess() != null) {
            task.run();
        }
    }

    /** Returns the server's side of a stream, which takes and gives encoded messages. */
    Consumer<ByteString> createSession(Consumer<ByteString> onResults) {
        var session = new StreamSession(resources, new StreamSession.Transport() {
            @Override
            public void sendMessage(InputStream results) {
                try {
                    onResults.accept(ByteString.readFrom(results));
                } catch (IOException exception) {
                    throw new UncheckedIOException(exception);
                }
            }

            @Override
            public boolean isOpen() {
                return true;
            }
        });
        return message -> {
            try {
                session.receiveMessage(message.newInput());
            } catch (MalformedBatchException exception) {
                throw new IllegalArgumentException(exception);
            }
        };
    }

    @Override
    public void submitBatch(Batch batch, boolean isRetry, Consumer<Results> onResults) {
        List<Request> requests = IntStream.range(0, batch.commandCount())
                .mapToObj(index -> cluster.checkers.history.findRequest(batch, index))
                .toList();
        cluster.checkers.history.submitBatch(
                host.index,
                getProcess(),
                requests,
                isRetry,
                results -> cluster.context.scheduler().schedule(0, () -> executeTask(() -> onResults.accept(results))));
    }

    @Override
    public boolean refuseIfOverloaded(int commandCount, long requestMillis) {
        return getProcess().getLog().refuseIfOverloaded(commandCount, requestMillis);
    }

    @Override
    public long getCredits() {
        return getProcess().getLog().getCredits();
    }

    @Override
    public void recordRefusals(long commandCount) {
        getProcess().getLog().recordRefusals(commandCount);
    }

    @Override
    public boolean isHedgingAdvised() {
        return getProcess().getLog().isHedgingAdvised();
    }

    private ReplicaProcess getProcess() {
        return Objects.requireNonNull(host.getProcess());
    }
}
