package io.seatlog.peer;

import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.RaftServiceFactory;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.ElectionPriority;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.common.base.Ticker;
import io.seatlog.applier.CommandApplier;
import io.seatlog.command.Batch;
import io.seatlog.command.CommandLog;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.IncrementalStateMachine;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import io.seatlog.config.ClusterConfig;
import io.seatlog.core.protocol.runtime.Timeouts;
import io.seatlog.peer.Submissions.Submission;
import io.seatlog.replica.HelperThreads;
import io.seatlog.replica.pipeline.SnapshotPacer;
import io.seatlog.storage.FileDisk;
import io.seatlog.storage.SnapshotStore;
import io.seatlog.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A command log on SOFAJRaft, which runs until its process ends. Each replica sends its commands to the leader, and
 * answers them when it applies them itself: the commit index reaches it as early as the leader's results would.
 */
final class RaftLog implements CommandLog {
    /** The region with the shortest quorum round trip. Without it, the first replica is the leader. */
    private static final String LEADER_NAME = "virginia";

    /** The interval of seatlog at the reference load. */
    private static final Duration BATCH_INTERVAL = Duration.of(Timeouts.MAX_TURN_INTERVAL, ChronoUnit.MICROS);

    private static final Duration EXPIRY_INTERVAL = Duration.ofMillis(100);
    private static final Duration MAX_PROPOSAL_INTERVAL = Duration.ofMillis(5);
    private static final long MAX_SERVING_LAG_MICROS = 3_000_000;

    private final int self;
    private final int leader;
    private final Transport transport;
    private final TransportRpc rpc;
    private final Submissions submissions;
    private final RaftStateMachine stateMachine;
    private final Node node;
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("raft-batcher").factory());
    private volatile long lastProposalNanos = System.nanoTime();

    private volatile long nextFlushNanos = System.nanoTime();

    /** Replays {@code dataDirectory} and starts. */
    RaftLog(
            ClusterConfig config,
            int self,
            Path dataDirectory,
            IncrementalStateMachine application,
            Transport transport,
            ExecutionListener listener)
            throws IOException {
        this.self = self;
        this.transport = transport;
        leader = Math.max(0, config.getReplicaNames().indexOf(LEADER_NAME));
        List<Endpoint> endpoints = config.replicas().stream()
                .map(replica -> new Endpoint(replica.host(), replica.peerPort()))
                .toList();
        List<PeerId> peers = IntStream.range(0, endpoints.size())
                .mapToObj(index -> new PeerId(
                        endpoints.get(index),
                        0,
                        index == leader ? ElectionPriority.MinValue : ElectionPriority.NotElected))
                .toList();
        rpc = new TransportRpc(transport, endpoints);
        submissions = new Submissions(self);
        var snapshotPacer = new SnapshotPacer(Ticker.systemTicker());
        stateMachine = new RaftStateMachine(
                new CommandApplier(
                        application,
                        TimeUnit.MICROSECONDS.convert(config.getRetryWindow()),
                        0,
                        HelperThreads.createHelpers()),
                new IncrementalCapture(application),
                new SnapshotStore(new FileDisk(Files.createDirectories(dataDirectory.resolve("state")))),
                snapshotPacer,
                listener,
                submissions::reportResults,
                failure::complete);

        var options = new TransportRpcFactory.Options(rpc);
        RaftTuning.configureNode(options, dataDirectory, snapshotPacer);
        options.setInitialConf(new Configuration(peers));
        options.setElectionPriority(peers.get(self).getPriority());
        options.setFsm(stateMachine);
        NodeManager.getInstance().addAddress(endpoints.get(self));
        node = RaftServiceFactory.createAndInitRaftNode("seats", peers.get(self), options);

        transport.start(this::receiveMessage);
        scheduleTask(this::flushEntries, BATCH_INTERVAL);
        scheduleTask(this::requestDueSnapshot, EXPIRY_INTERVAL);
        scheduleTask(rpc::expireCalls, EXPIRY_INTERVAL);
        scheduleTask(submissions::expireEntries, EXPIRY_INTERVAL);
    }

    @Override
    public void submit(Batch commands, Consumer<Results> listener) {
        var submission = new Submission(commands, listener);
        if (isServing()) {
            submissions.addSubmission(submission);
        } else {
            submission.reportOutcome(Outcome.NO_QUORUM);
        }
    }

    @Override
    public long getSubmissionSlackMicros() {
        return Math.max(0, nextFlushNanos - System.nanoTime()) / 1000;
    }

    @Override
    public LogStatus getStatus() {
        return new LogStatus(
                isServing() ? LogStatus.State.SERVING : LogStatus.State.NO_QUORUM,
                List.of(),
                stateMachine.getMetrics());
    }

    /** Blocks until the log has failed, and returns the cause. */
    Throwable awaitFailure() {
        return failure.join();
    }

    private boolean isServing() {
        return stateMachine.getLagMicros() < MAX_SERVING_LAG_MICROS;
    }

    private void scheduleTask(Runnable task, Duration interval) {
        Runnable guardedTask = () -> {
            try {
                task.run();
            } catch (RuntimeException exception) {
                failure.complete(exception);
            }
        };
        var _ = timer.scheduleAtFixedRate(guardedTask, 0, interval.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** JRaft ignores the request while it saves a snapshot. */
    private void requestDueSnapshot() {
        if (stateMachine.countCommandsSinceSnapshot() >= RaftTuning.MAX_COMMANDS_PER_SNAPSHOT) {
            node.snapshot(_ -> {});
        }
    }

    private void flushEntries() {
        nextFlushNanos = System.nanoTime() + BATCH_INTERVAL.toNanos();
        if (self != leader) {
            submissions.flushEntries(entry -> transport.send(leader, Transport.Lane.CONSENSUS, entry));
            return;
        }
        submissions.flushEntries(this::proposeEntry);
        // An empty entry carries the commit index to the followers, which would otherwise wait for a heartbeat.
        if (System.nanoTime() - lastProposalNanos > MAX_PROPOSAL_INTERVAL.toNanos() && node.isLeader(false)) {
            proposeEntry(Entry.encodeBatches(self, 0, List.of()));
        }
    }

    private void receiveMessage(int peer, byte[] message) {
        if (Entry.isEntry(message)) {
            proposeEntry(message);
        } else {
            rpc.receiveMessage(peer, message);
        }
    }

    /** If JRaft rejects the entry, its origin reports OUTCOME_UNKNOWN after the timeout. */
    private void proposeEntry(byte[] entry) {
        lastProposalNanos = System.nanoTime();
        node.apply(new Task(Entry.assignTimestamp(entry, System.currentTimeMillis() * 1000), _ -> {}));
    }
}
