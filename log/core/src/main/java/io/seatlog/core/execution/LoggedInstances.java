package io.seatlog.core.execution;

import static com.google.common.base.Preconditions.checkState;

import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.IntervalSet;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.TimestampVector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Reads decided instances from the log in timestamp order, within a memory limit. A laggard has logged them out of order, so that
 * can take several passes.
 */
final class LoggedInstances {
    private static final long INSTANCE_OVERHEAD_BYTES = 400;
    private static final long MAX_STEP_BYTES = 1 << 20;

    private final int replicaCount;
    private final long maxBytes;
    private final Consumer<List<ExecutorInput>> output;
    private final NavigableMap<InstanceId, Proposal> proposals = new TreeMap<>();
    private final Map<InstanceId, TimestampVector> committedDeps = new HashMap<>();
    private List<IntervalSet> decided = List.of();
    private long byteCount;
    private long fedThrough;

    /** The end of the current pass. */
    private long passThrough;

    LoggedInstances(int replicaCount, long maxBytes, Consumer<List<ExecutorInput>> output) {
        this.replicaCount = replicaCount;
        this.maxBytes = maxBytes;
        this.output = output;
    }

    void feedInstances(ExecutorInput.ReadLog input) {
        fedThrough = input.timestamps().after();
        while (fedThrough < input.timestamps().through()) {
            passThrough = input.timestamps().through();
            runPass(input.records());
            checkState(
                    fedThrough == passThrough,
                    "the log decides the instances through %s, expected %s",
                    fedThrough,
                    passThrough);
        }
    }

    private void runPass(Iterable<Envelope> records) {
        decided = Stream.generate(IntervalSet::new).limit(replicaCount).toList();
        decided.forEach(timestamps -> timestamps.add(new Interval(0, fedThrough)));
        for (Envelope record : records) {
            record.messages().forEach(this::addMessage);
            if (byteCount >= Math.min(MAX_STEP_BYTES, maxBytes / 2) || getDecidedThrough() == passThrough) {
                feedDecidedInstances();
            }
            shortenPass();
            if (fedThrough == passThrough) {
                return;
            }
        }
        feedDecidedInstances();
    }

    private void addMessage(Message message) {
        switch (message) {
            case Message.Payload(Proposal proposal) -> {
                InstanceId id = proposal.id();
                addDecided(id.coordinator(), new Interval(proposal.previousTimestamp(), id.timestamp() - 1));
                if (id.timestamp() > fedThrough
                        && id.timestamp() <= passThrough
                        && proposals.put(id, proposal) == null) {
                    byteCount += countBytes(proposal);
                }
            }
            case Message.Commit commit -> {
                if (proposals.containsKey(commit.id())) {
                    committedDeps.put(commit.id(), commit.deps());
                    addDecided(
                            commit.id().coordinator(),
                            Interval.createSingleton(commit.id().timestamp()));
                }
            }
            case Message.CommitNop nop -> nop.intervals().forEach(interval -> addDecided(nop.coordinator(), interval));
            default -> {}
        }
    }

    private void addDecided(int coordinator, Interval timestamps) {
        Interval interval = timestamps.intersect(fedThrough, passThrough);
        if (!interval.isEmpty()) {
            decided.get(coordinator).add(interval);
        }
    }

    private long getDecidedThrough() {
        return decided.stream().mapToLong(IntervalSet::getPrefixEnd).reduce(passThrough, Math::min);
    }

    private void feedDecidedInstances() {
        long through = getDecidedThrough();
        if (through == fedThrough) {
            return;
        }
        List<ExecutorInput> inputs = new ArrayList<>();
        while (!proposals.isEmpty() && proposals.firstKey().timestamp() <= through) {
            Proposal proposal = proposals.firstEntry().getValue();
            TimestampVector deps = committedDeps.get(proposal.id());
            removeInstance(proposal);
            if (deps != null) {
                inputs.add(new ExecutorInput.Proposed(proposal));
                inputs.add(new ExecutorInput.Committed(proposal.id(), deps));
            }
        }
        inputs.add(new ExecutorInput.Known(TimestampVector.create(replicaCount, _ -> through)));
        fedThrough = through;
        output.accept(inputs);
    }

    /** Leaves the latest instances to the next pass. The earliest always stay, so that each pass advances. */
    private void shortenPass() {
        while (byteCount > maxBytes
                && proposals.lastKey().timestamp() > proposals.firstKey().timestamp()) {
            passThrough = proposals.lastKey().timestamp() - 1;
            while (proposals.lastKey().timestamp() > passThrough) {
                removeInstance(proposals.lastEntry().getValue());
            }
        }
    }

    private void removeInstance(Proposal proposal) {
        proposals.remove(proposal.id());
        committedDeps.remove(proposal.id());
        byteCount -= countBytes(proposal);
    }

    private static long countBytes(Proposal proposal) {
        return INSTANCE_OVERHEAD_BYTES + proposal.batch().getByteCount();
    }
}
