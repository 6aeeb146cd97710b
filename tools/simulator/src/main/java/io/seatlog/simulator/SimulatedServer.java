package io.seatlog.simulator;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.seatlog.api.CommandBatch;
import io.seatlog.api.ReplicaStatus;
import io.seatlog.api.ResultBatch;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Results;
import io.seatlog.server.submission.ResultDecoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;

/** The client interface of one host. It starts, pauses and stops together with the replica's process. */
final class SimulatedServer {
    private final Cluster cluster;
    private final Host host;
    private final Function<UUID, Request> findRequest;
    private final ResultDecoder decoder = new ResultDecoder();
    private final Set<Runnable> resetListeners = new LinkedHashSet<>();
    private final List<Runnable> deferredTasks = new ArrayList<>();
    private boolean isPaused;

    SimulatedServer(Cluster cluster, Host host, Function<UUID, Request> findRequest) {
        this.cluster = cluster;
        this.host = host;
        this.findRequest = findRequest;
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

    ReplicaStatus getStatus() {
        LogStatus.State state = getProcess().getStatus().state();
        return ReplicaStatus.newBuilder()
                .setReady(state == LogStatus.State.SERVING)
                .setState(state.name())
                .build();
    }

    /** Submits an encoded {@link CommandBatch}, and passes each encoded {@link ResultBatch} to {@code onResults}. */
    void submitCommands(ByteString message, Consumer<ByteString> onResults) {
        CommandBatch batch;
        try {
            batch = CommandBatch.parseFrom(message);
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalArgumentException("message is not a CommandBatch", exception);
        }
        List<Request> requests = new ArrayList<>();
        ByteBuffer requestIds = batch.getRequestIds().asReadOnlyByteBuffer();
        while (requestIds.hasRemaining()) {
            requests.add(findRequest.apply(new UUID(requestIds.getLong(), requestIds.getLong())));
        }
        cluster.history.submitBatch(
                host.index,
                getProcess(),
                requests,
                results -> executeTask(() -> onResults.accept(encodeResults(results, batch.getFirstSequence()))));
    }

    private ByteString encodeResults(Results results, long firstSequence) {
        ResultBatch.Builder message = ResultBatch.newBuilder();
        for (int entry = 0; entry < results.getCount(); entry++) {
            decoder.decodeEntry(results, entry);
            message.addSequences(firstSequence + results.getCommandIndex(entry))
                    .addStatuses(decoder.getStatus())
                    .addDetails(decoder.getDetail());
        }
        return message.build().toByteString();
    }

    private ReplicaProcess getProcess() {
        return Objects.requireNonNull(host.getProcess());
    }
}
