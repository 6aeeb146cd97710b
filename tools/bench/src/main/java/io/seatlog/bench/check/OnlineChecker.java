package io.seatlog.bench.check;

import io.grpc.StatusException;
import io.seatlog.bench.workload.PlatformCatalog;
import io.seatlog.bench.workload.PlatformWorkload;
import io.seatlog.client.ClientCredentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Checks a run while it goes on, from the history streams of the replicas. */
public final class OnlineChecker implements AutoCloseable {
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration SUBSCRIBE_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration MAX_REPLAY_TIME = Duration.ofHours(1);
    private static final Duration MIN_FINISH_TIMEOUT = Duration.ofMinutes(3);

    /** Covers commands with an unknown outcome that are still being decided when the load ends. */
    private static final long FINAL_STATE_DELAY_MICROS = 500_000;

    /** Each takes one call per replica. */
    private static final int MAX_COMPARED_EVENTS = 2_500;

    private final CheckedRun run;
    private final HistoryChecker checker;
    private final List<HistoryFollower> followers;
    private @Nullable SectionReadChecker readChecker;
    private @Nullable FeedChecker feedChecker;

    /**
     * @param addresses the gRPC address of each replica
     * @param historyCount the first this many replicas send their history from the start, the others only at the end
     */
    public OnlineChecker(
            CheckedRun run, List<InetSocketAddress> addresses, ClientCredentials credentials, int historyCount) {
        this.run = run;
        checker = new HistoryChecker(run);
        followers = IntStream.range(0, addresses.size())
                .mapToObj(index -> new HistoryFollower(
                        checker.histories.get(index), addresses.get(index), credentials, checker.findings))
                .toList();
        followers.stream().limit(historyCount).forEach(HistoryFollower::subscribeHistory);
    }

    /** Returns the most heap that received but unchecked history can take. */
    public long getMaxBacklogBytes() {
        return followers.stream().filter(HistoryFollower::isSubscribed).count() * HistoryPipeline.QUEUE_BYTES;
    }

    public RequestLedger getLedger() {
        return checker.ledger;
    }

    /** Returns the checker of the readers' answers. Call at most once, before the first submission. */
    public SectionReadChecker startReadCheck(PlatformCatalog catalog) {
        readChecker = new SectionReadChecker(catalog, checker.findings);
        checker.replay.setReadChecker(readChecker);
        return readChecker;
    }

    /** Returns the checker of the change feed. Call at most once. */
    public FeedChecker startFeedCheck(PlatformWorkload workload) {
        feedChecker = new FeedChecker(workload, run.requestIds(), checker.ledger, checker.findings);
        return feedChecker;
    }

    /** Copies the state of the first of {@code readyReplicas} into the model. Call before the first submission. */
    public void loadInitialState(List<String> readyReplicas) throws IOException, InterruptedException {
        HistoryFollower source = getFollower(readyReplicas.getFirst());
        source.history.expectInitialState();
        source.requestState(System.currentTimeMillis() * 1000);
        if (!waitUntil(checker.replay::isInitialized, STALL_TIMEOUT)) {
            throw new IOException("replica %s sent no initial state within %d s; %s"
                    .formatted(source.history.getName(), STALL_TIMEOUT.toSeconds(), source.describeStall()));
        }
        // A late subscription only starts with a gap, which the report mentions.
        var _ = waitUntil(
                () -> readyReplicas.stream()
                        .map(this::getFollower)
                        .filter(HistoryFollower::isSubscribed)
                        .allMatch(follower -> follower.getLatestTimestampMicros() > 0),
                SUBSCRIBE_TIMEOUT);
    }

    /** Sets the time at which the offsets of replies are 0. */
    public void setStartUnixMillis(long unixMillis) {
        checker.replay.setStartUnixMillis(unixMillis);
    }

    public long countCheckedCommands() {
        return checker.replay.getCommandCount();
    }

    public long countViolations() {
        return checker.findings.countViolations();
    }

    public void addNote(String message) {
        checker.findings.addNote(message);
    }

    public void addUnchecked(String message) {
        checker.findings.addUnchecked(message);
    }

    /** Returns a timestamp above those of all commands of the run. Call after the last reply. */
    public long computeEndMicros() {
        return FINAL_STATE_DELAY_MICROS
                + followers.stream()
                        .mapToLong(HistoryFollower::getLatestTimestampMicros)
                        .reduce(System.currentTimeMillis() * 1000, Math::max);
    }

    /** Compares the final state of each of {@code liveReplicas}, then all replies. Call after the last reply. */
    public CheckReport finishCheck(List<String> liveReplicas) throws InterruptedException {
        long endMicros = computeEndMicros();
        long latestMicros = endMicros - FINAL_STATE_DELAY_MICROS;
        List<HistoryFollower> liveFollowers =
                liveReplicas.stream().map(this::getFollower).toList();
        liveFollowers.forEach(follower -> follower.requestState(endMicros));
        BooleanSupplier isFinished = () -> liveFollowers.stream()
                .allMatch(follower -> follower.history.isStateCompared()
                        || follower.hasFailed()
                        || follower.getNanosSinceProgress() > STALL_TIMEOUT.toNanos());
        // The timeout starts once the model has worked off its backlog.
        var _ = waitUntil(
                () -> isFinished.getAsBoolean() || checker.replay.getWatermarkMicros() >= latestMicros,
                MAX_REPLAY_TIME);
        var _ = waitUntil(
                isFinished, MIN_FINISH_TIMEOUT.plusNanos(run.workload().getDurationMicros() * 1000));
        compareEvents(liveFollowers.stream()
                .filter(follower -> follower.history.isStateCompared())
                .toList());
        close();
        for (HistoryFollower follower : liveFollowers) {
            if (!follower.history.isStateCompared()) {
                addUnchecked("the final state of " + follower.history.getName() + "; " + follower.describeStall());
            }
        }
        boolean isReplayComplete = liveFollowers.stream().anyMatch(follower -> follower.history.isStateCompared());
        if (readChecker != null && isReplayComplete) {
            readChecker.checkReads();
        }
        if (feedChecker != null && isReplayComplete) {
            feedChecker.checkChanges();
        }
        return checker.createReport();
    }

    private void compareEvents(List<HistoryFollower> finishedFollowers) {
        Map<Long, List<Long>> expectedEvents =
                finishedFollowers.isEmpty() ? Map.of() : checker.replay.finishEvents(MAX_COMPARED_EVENTS);
        finishedFollowers.parallelStream().forEach(follower -> {
            try {
                for (Map.Entry<Long, List<Long>> expected : expectedEvents.entrySet()) {
                    follower.compareEvent(expected.getKey(), expected.getValue(), checker.findings);
                }
            } catch (StatusException exception) {
                addUnchecked("the final events of " + follower.history.getName() + ", after " + exception.getMessage());
            }
        });
    }

    private HistoryFollower getFollower(String name) {
        return followers.get(run.replicaNames().indexOf(name));
    }

    private static boolean waitUntil(BooleanSupplier condition, Duration timeout) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                return false;
            }
            Thread.sleep(10);
        }
        return true;
    }

    @Override
    public void close() {
        followers.forEach(HistoryFollower::close);
    }
}
