package io.seatlog.reader;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Uninterruptibles;
import io.seatlog.client.ClientOptions;
import io.seatlog.client.Endpoint;
import io.seatlog.command.Batch;
import io.seatlog.command.BatchReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import io.seatlog.command.CommandLog;
import io.seatlog.command.FutureRequestId;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import io.seatlog.command.ResultsBuilder;
import io.seatlog.server.SupervisedScheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The log of a reader's front end: it forwards the commands to the voters. The front end has checked the caller's scopes.
 * One thread submits, so the requests of all connections share batches.
 */
final class ForwardingLog implements CommandLog, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ForwardingLog.class);

    /** A voter answers within 2.5 s. */
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);

    /** Enough for a failover. The caller retries too, and the two counts multiply. */
    private static final int MAX_ATTEMPTS = 3;

    /** A message costs a voter as much as about 20 commands in it. */
    private static final Duration MIN_SEND_INTERVAL = Duration.ofMillis(1);

    private static final Duration RECONNECT_INTERVAL = Duration.ofSeconds(1);
    private static final long MAX_PENDING_BYTES = Runtime.getRuntime().maxMemory() / 16;
    private static final int HEAP_BYTES_PER_COMMAND = 200;
    private static final int HEAP_BYTES_PER_ENCODED_BYTE = 4;

    private static final String FUTURE_REQUEST_TEXT = "after the cluster's time";

    private record Answer(int commandIndex, Outcome outcome, byte[] result) {}

    private final CredentialSource credentialSource;
    private final ReaderClock clock;
    private final ScheduledThreadPoolExecutor executor = new SupervisedScheduler("forwarder");
    private final Map<Integer, Submission> submissionsById = new ConcurrentHashMap<>();
    private final AtomicInteger lastSubmissionId = new AtomicInteger();
    private final AtomicLong pendingBytes = new AtomicLong();
    private final BatchReader batchReader = new BatchReader();
    private volatile boolean isAccessDenied;
    /** Only the executor writes it. */
    private volatile Voters voters;

    // This object's lock guards these.
    private List<Submission> unsentSubmissions = new ArrayList<>();
    private long nextSendNanos = System.nanoTime();
    private volatile boolean isClosed;

    // Only the executor uses these.
    private final Set<VoterClients> retiredClients = new HashSet<>();

    private VoterClients clients;
    private long connectNanos = System.nanoTime();

    ForwardingLog(Voters voters, CredentialSource credentialSource, ReaderClock clock) throws IOException {
        this.voters = voters;
        this.credentialSource = credentialSource;
        this.clock = clock;
        clients = connectClients();
        executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    }

    /** Sends the following commands to {@code newVoters}. */
    synchronized void setVoters(Voters newVoters) {
        if (!isClosed) {
            executor.execute(() -> {
                boolean hasOtherReplicas = !newVoters.replicas().equals(voters.replicas());
                voters = newVoters;
                if (hasOtherReplicas) {
                    reconnectClients();
                }
            });
        }
    }

    /** Loads the credentials again, so that no command has to fail with rotated ones first. */
    synchronized void reloadCredentials() {
        if (!isClosed) {
            isAccessDenied = true;
            executor.execute(this::sendSubmissions);
        }
    }

    private VoterClients connectClients() throws IOException {
        List<Endpoint> endpoints = voters.replicas().stream()
                .map(voter -> new Endpoint(voter.host(), voter.grpcPort()))
                .toList();
        return new VoterClients(
                new ClientOptions(endpoints)
                        .withCredentials(credentialSource.loadCredentials())
                        .withRequestTimeout(REQUEST_TIMEOUT)
                        .withMaxAttempts(MAX_ATTEMPTS),
                new AnswerListener());
    }

    @Override
    public void submit(Batch commands, Consumer<Results> listener) {
        Outcome refusal;
        synchronized (this) {
            if (!isClosed && getCredits() > 0) {
                var submission = new Submission(commands, listener);
                pendingBytes.addAndGet(submission.computeHeapBytes());
                submissionsById.put(submission.id, submission);
                unsentSubmissions.add(submission);
                if (unsentSubmissions.size() == 1) {
                    var _ = executor.schedule(
                            this::sendSubmissions, nextSendNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
                }
                return;
            }
            refusal = isClosed ? Outcome.NO_QUORUM : Outcome.OVERLOADED;
        }
        listener.accept(Results.createUniform(IntStream.range(0, commands.commandCount()), refusal));
    }

    @Override
    public long getCredits() {
        return Math.max(0, MAX_PENDING_BYTES - pendingBytes.get()) / HEAP_BYTES_PER_COMMAND;
    }

    @Override
    public int getClusterVersion() {
        return voters.clusterVersion();
    }

    @Override
    public LogStatus getStatus() {
        LogStatus status = clock.getStatus();
        Map<Metric, Long> metrics = new HashMap<>(status.metrics());
        metrics.put(Metric.EPOCH, voters.epochNumber());
        return isClosed
                ? new LogStatus(LogStatus.State.STOPPING, List.of(), metrics)
                : new LogStatus(status.state(), status.suspectedReplicas(), metrics, status.notices());
    }

    @Override
    public long readClusterMillis(long localMillis) {
        return clock.readVoterMillis();
    }

    private void sendSubmissions() {
        if (isAccessDenied && System.nanoTime() - connectNanos > RECONNECT_INTERVAL.toNanos()) {
            reconnectClients();
        }
        List<Submission> submissions;
        synchronized (this) {
            submissions = unsentSubmissions;
            unsentSubmissions = new ArrayList<>();
            nextSendNanos = System.nanoTime() + MIN_SEND_INTERVAL.toNanos();
        }
        for (Submission submission : submissions) {
            batchReader.load(submission.commands);
            for (int index = 0; index < submission.commands.commandCount(); index++) {
                clients.submitCommand((long) submission.id << Integer.SIZE | index, batchReader.moveTo(index));
            }
        }
        clients.flushCommands();
    }

    /** Loads the credentials again. The previous clients finish their commands. */
    private void reconnectClients() {
        isAccessDenied = false;
        connectNanos = System.nanoTime();
        try {
            VoterClients previous = clients;
            clients = connectClients();
            retiredClients.add(previous);
            var _ = executor.schedule(
                    () -> closeRetiredClients(previous), REQUEST_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (IOException | IllegalArgumentException exception) {
            isAccessDenied = true;
            LOG.warn("Cannot load the reader's credentials: {}", exception.toString());
        }
    }

    private void closeRetiredClients(VoterClients retired) {
        if (retiredClients.remove(retired)) {
            retired.close();
        }
    }

    /** Refuses new commands, and waits for the answers to the admitted ones. */
    @Override
    public void close() {
        synchronized (this) {
            if (isClosed) {
                return;
            }
            isClosed = true;
        }
        long startNanos = System.nanoTime();
        while (!submissionsById.isEmpty() && System.nanoTime() - startNanos < REQUEST_TIMEOUT.toNanos()) {
            Uninterruptibles.sleepUninterruptibly(MIN_SEND_INTERVAL);
        }
        executor.execute(() -> {
            sendSubmissions();
            clients.close();
            List.copyOf(retiredClients).forEach(this::closeRetiredClients);
        });
        executor.close();
    }

    private final class AnswerListener implements VoterClients.Listener {
        @Override
        public void onOutcome(long tag, Outcome outcome, byte[] result) {
            getSubmission(tag).addAnswer(new Answer((int) tag, outcome, result));
        }

        /** Of what the front end accepts, a voter rejects only a request ID from the future, or the reader's credentials. */
        @Override
        public void onInvalid(long tag, String message, int attemptCount) {
            if (message.contains(FUTURE_REQUEST_TEXT)) {
                long idHigh = getSubmission(tag).decodedCommands.get().getRequestIdHigh((int) tag);
                var result = new ByteWriter(2 * Long.BYTES);
                new FutureRequestId(Command.decodeRequestMillis(idHigh), clock.readVoterMillis()).encodeResult(result);
                onOutcome(tag, Outcome.REQUEST_ID_IN_FUTURE, result.toByteArray());
                return;
            }
            if (!isAccessDenied) {
                isAccessDenied = true;
                LOG.warn("The voters reject a forwarded command: {}", message);
            }
            // While tokens change, another voter may have accepted an earlier attempt.
            onOutcome(tag, attemptCount > 1 ? Outcome.OUTCOME_UNKNOWN : Outcome.NO_QUORUM, VoterClients.NO_RESULT);
        }

        private Submission getSubmission(long tag) {
            return Objects.requireNonNull(submissionsById.get((int) (tag >> Integer.SIZE)));
        }
    }

    /** Reports the answers that have arrived together in one call, without waiting for slower ones. */
    private final class Submission {
        final int id = lastSubmissionId.incrementAndGet();
        final Batch commands;
        final Supplier<BatchReader> decodedCommands;
        private final Consumer<Results> listener;
        private final List<Answer> answers = new ArrayList<>();
        private int reportedCount;

        Submission(Batch commands, Consumer<Results> listener) {
            this.commands = commands;
            decodedCommands = Suppliers.memoize(() -> new BatchReader().load(commands));
            this.listener = listener;
        }

        long computeHeapBytes() {
            return (long) HEAP_BYTES_PER_COMMAND * commands.commandCount()
                    + (long) HEAP_BYTES_PER_ENCODED_BYTE * commands.getByteCount();
        }

        synchronized void addAnswer(Answer answer) {
            answers.add(answer);
            if (reportedCount + answers.size() == commands.commandCount()) {
                submissionsById.remove(id);
                pendingBytes.addAndGet(-computeHeapBytes());
                reportAnswers();
            } else if (answers.size() == 1) {
                try {
                    executor.execute(this::reportAnswers);
                } catch (RejectedExecutionException _) {
                    reportAnswers();
                }
            }
        }

        private synchronized void reportAnswers() {
            if (answers.isEmpty()) {
                return;
            }
            answers.sort(Comparator.comparingInt(Answer::commandIndex));
            var results = new ResultsBuilder();
            for (Answer answer : answers) {
                results.addEntry(answer.commandIndex(), answer.outcome())
                        .writeBytes(answer.result(), 0, answer.result().length);
            }
            reportedCount += answers.size();
            answers.clear();
            listener.accept(results.buildResults());
        }
    }
}
