package io.seatlog.core.protocol.commit;

import io.seatlog.core.message.Message.AcceptedNop;
import io.seatlog.core.message.Message.InstanceReport;
import io.seatlog.core.message.Message.Recover;
import io.seatlog.core.message.Message.RecoverOk;
import io.seatlog.core.message.MessageSizes;
import io.seatlog.core.model.DiskState;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.IntervalSet;
import io.seatlog.core.protocol.liveness.RepairWindow;
import io.seatlog.core.protocol.store.CoordinatorLog;
import io.seatlog.core.protocol.store.Instance;
import io.seatlog.core.protocol.store.InstanceStore;
import java.util.ArrayList;
import java.util.List;

/**
 * Describes the requested timestamps of one coordinator, up to the size limit of an answer.
 *
 * <p>Recovery code first runs in the middle of a storm. The work per instance is therefore in a method of its own, here
 * and in the ballot: the JIT compiles a method after 200 calls, but a loop only after 60,000 iterations.
 */
final class RecoverAnswer {
    /** Upper estimates of the encoding. An envelope may be twice as large as the limit of an answer. */
    private static final int REPORT_HEADER_BYTES = 32;

    private static final int VECTOR_ENTRY_BYTES = 4;

    private final Recover request;
    private final CoordinatorLog log;
    private final long maxCost;
    private final IntervalSet unknown = new IntervalSet();
    private final List<InstanceReport> reports = new ArrayList<>();
    private final List<Interval> committedNops = new ArrayList<>();
    private final List<AcceptedNop> acceptedNops = new ArrayList<>();
    private long through;
    private long batchBytes;
    private long headerBytes;

    /** Within the current interval, the timestamp through which the committed Nops are listed. */
    private long listedThrough;

    /** @param maxCost the answer ends with the instance that exceeds this share of a {@link RepairWindow} */
    RecoverAnswer(Recover request, CoordinatorLog log, long maxCost) {
        this.maxCost = maxCost;
        request.unknown().forEach(unknown::add);
        this.request = request;
        this.log = log;
        through = InstanceStore.getEnd(request.intervals());
        request.intervals().forEach(this::addInterval);
    }

    RecoverOk createReply(DiskState diskState) {
        return new RecoverOk(
                request.coordinator(),
                request.ballot(),
                through,
                reports,
                committedNops,
                acceptedNops,
                request.incarnations(),
                diskState);
    }

    long getCost() {
        return RepairWindow.computeCost(batchBytes, headerBytes);
    }

    private void addInterval(Interval interval) {
        listedThrough = interval.after();
        log.instances
                .listEntries(interval.after(), Math.min(interval.through(), through))
                .forEach(this::addInstance);
        Interval reported = interval.intersect(0, through);
        committedNops.addAll(log.listNopIntervals(reported.intersect(listedThrough, through)));
        log.acceptedNopBallots
                .listEntries(reported)
                .forEach(entry -> acceptedNops.add(new AcceptedNop(entry.interval(), entry.value())));
    }

    private void addInstance(Instance instance) {
        if (instance.timestamp > through) {
            return;
        }
        // The proposal itself tells that the timestamps since the previous one are unused.
        if (instance.isNop || instance.proposal.previousTimestamp() > listedThrough) {
            committedNops.addAll(log.listNopIntervals(new Interval(listedThrough, instance.timestamp)));
        }
        listedThrough = instance.timestamp;
        boolean isUnknown = unknown.contains(instance.timestamp);
        reports.add(new InstanceReport(
                instance.id,
                isUnknown ? instance.proposal : null,
                instance.proposal.initialDeps().equals(instance.vote),
                instance.acceptedBallot,
                instance.acceptedDeps,
                instance.committedDeps));
        int vectorCount = 1 + (instance.acceptedDeps == null ? 0 : 1) + (instance.committedDeps == null ? 0 : 1);
        headerBytes += REPORT_HEADER_BYTES
                + (long) vectorCount * instance.proposal.initialDeps().getSize() * VECTOR_ENTRY_BYTES;
        batchBytes += isUnknown ? instance.proposal.batch().getByteCount() : 0;
        if (batchBytes + headerBytes > MessageSizes.MAX_ANSWER_BYTES || getCost() > maxCost) {
            through = instance.timestamp;
        }
    }
}
