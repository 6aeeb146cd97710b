package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.BatchReader;
import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.AcceptOk;
import io.seatlog.core.message.Message.Announcement;
import io.seatlog.core.message.Message.Commit;
import io.seatlog.core.message.Message.CommitNop;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.message.Message.Payload;
import io.seatlog.core.message.Message.Unused;
import io.seatlog.core.model.ConflictKeys;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.IntervalSet;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.testing.HistoryStateMachine;
import io.seatlog.core.testing.HistoryStateMachine.Execution;
import io.seatlog.core.testing.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Collects what all replicas log, send and execute, including those that later lose their disks, and checks it. */
final class SafetyChecker {
    private record Ballot(InstanceId id, long number) {}

    private record Lease(int coordinator, long from) {}

    private final NavigableMap<InstanceId, Proposal> proposals = new TreeMap<>();
    private final Map<InstanceId, TimestampVector> commits = new TreeMap<>();
    private final Map<Integer, IntervalSet> nops = new HashMap<>();
    private final Map<Ballot, TimestampVector> acceptedDeps = new HashMap<>();
    private final Map<Lease, Long> leaseEnds = new HashMap<>();
    private final Map<Long, List<Execution>> histories = new HashMap<>();
    private final Set<Long> ignoredKeys = new HashSet<>();

    /** Exempts the history and the results of a key that the test corrupts. */
    void ignoreKey(long key) {
        ignoredKeys.add(key);
    }

    /** Takes a log record of {@code author}, or a message that it sends. */
    void recordMessage(int author, Message message) {
        switch (message) {
            case Payload(Proposal proposal) -> recordValue(proposals, proposal.id(), proposal, "proposal");
            case Commit commit -> recordValue(commits, commit.id(), commit.deps(), "decision");
            case AcceptOk ok -> recordValue(acceptedDeps, new Ballot(ok.id(), ok.ballot()), ok.deps(), "value");
            case CommitNop commit -> commit.intervals().forEach(getNops(commit.coordinator())::add);
            case Unused(Interval interval) -> getNops(author).add(interval);
            case Heartbeat heartbeat
            when heartbeat.announcement() != null -> {
                Announcement announcement = heartbeat.announcement();
                getNops(author).add(announcement.unused());
                leaseEnds.merge(new Lease(author, announcement.leaseFrom()), announcement.leaseThrough(), Math::max);
            }
            default -> {}
        }
    }

    void recordExecutorInput(ExecutorInput input) {
        if (input instanceof ExecutorInput.Committed(InstanceId id, TimestampVector deps)) {
            recordValue(commits, id, deps, "decision");
        } else if (input instanceof ExecutorInput.Discarded(InstanceId id)) {
            getNops(id.coordinator()).add(Interval.createSingleton(id.timestamp()));
        }
    }

    /** Checks that on each key, all histories seen so far are prefixes of one history. */
    void recordHistories(HistoryStateMachine stateMachine) {
        stateMachine.getHistories().forEach((key, history) -> {
            if (ignoredKeys.contains(key)) {
                return;
            }
            List<Execution> longest = histories.computeIfAbsent(key, _ -> new ArrayList<>());
            int commonSize = Math.min(history.size(), longest.size());
            assertThat(history.subList(0, commonSize))
                    .as("order on key %s", key)
                    .isEqualTo(longest.subList(0, commonSize));
            longest.addAll(history.subList(commonSize, history.size()));
        });
    }

    @Nullable
    TimestampVector getCommittedDeps(InstanceId id) {
        return commits.get(id);
    }

    boolean isNop(InstanceId id) {
        return getNops(id.coordinator()).contains(id.timestamp());
    }

    long getLatestTimestamp() {
        return proposals.isEmpty() ? 0 : proposals.lastKey().timestamp();
    }

    void checkInvariants(List<Attempt> attempts) {
        assertThat(commits.keySet()).as("Agreement: committed and Nop").noneMatch(this::isNop);
        checkVisibility();
        checkLeases();
        checkAnswers(attempts);
    }

    private void checkVisibility() {
        Map<Long, Set<InstanceId>> instancesByKey = new HashMap<>();
        var reader = new BatchReader();
        commits.forEach((id, deps) -> {
            for (long key : ConflictKeys.listKeys(reader.load(proposals.get(id).batch()))) {
                Set<InstanceId> conflicts = instancesByKey.computeIfAbsent(key, _ -> new HashSet<>());
                for (InstanceId other : conflicts) {
                    if (!deps.covers(other) && !commits.get(other).covers(id)) {
                        throw new AssertionError(
                                "Visibility: neither of " + id + " and " + other + " covers the other");
                    }
                }
                conflicts.add(id);
            }
        });
    }

    private void checkLeases() {
        leaseEnds.forEach((lease, through) -> {
            if (through <= lease.from) {
                return;
            }
            proposals.tailMap(new InstanceId(0, lease.from + 1)).forEach((id, proposal) -> {
                TimestampVector deps = proposal.initialDeps();
                for (int index = 0; id.coordinator() == lease.coordinator && index < deps.getSize(); index++) {
                    if (deps.get(index) < Math.min(id.timestamp(), through)) {
                        throw new AssertionError(id + " with " + deps + " violates " + lease + " through " + through);
                    }
                }
            });
        });
    }

    private void checkAnswers(List<Attempt> attempts) {
        Set<String> admittedNames = new HashSet<>();
        for (Attempt attempt : attempts) {
            Request request = attempt.request;
            if (!attempt.isRefused()) {
                admittedNames.add(request.name());
            }
            if (attempt.isAcknowledged() && !ignoredKeys.contains(request.keys()[0])) {
                List<Execution> history = histories.get(request.keys()[request.keys().length - 1]);
                assertThat(history.get((int) attempt.result).name())
                        .as("acknowledged command")
                        .isEqualTo(request.name());
            }
        }
        histories.forEach((key, history) -> assertThat(history.stream().map(Execution::name))
                .as("executions on key %s", key)
                .doesNotHaveDuplicates()
                .allMatch(admittedNames::contains, "not refused"));
    }

    private IntervalSet getNops(int coordinator) {
        return nops.computeIfAbsent(coordinator, _ -> new IntervalSet());
    }

    private static <K, V> void recordValue(Map<K, V> values, K key, V value, String description) {
        V previous = values.putIfAbsent(key, value);
        if (previous != null && !previous.equals(value)) {
            throw new AssertionError(
                    "Agreement: the " + description + " of " + key + " is " + previous + " and " + value);
        }
    }
}
