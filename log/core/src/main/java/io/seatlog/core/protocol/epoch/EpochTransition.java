package io.seatlog.core.protocol.epoch;

import io.seatlog.command.Batch;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.EpochMessage;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.Seal;
import io.seatlog.core.protocol.admission.AdmissionController;
import io.seatlog.core.protocol.admission.Readiness;
import io.seatlog.core.protocol.admission.Submissions;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.commit.TimestampAllocator;
import java.util.function.Consumer;

/** Carries the submissions across the end of an epoch, and passes events on to the other classes of this package. */
public final class EpochTransition {
    /** Commands that are admitted this long before the end are still proposed before it. */
    private static final long ADMISSION_MARGIN_MICROS = 15_000;

    private final CoreConfig config;
    private final LearnerPromoter promoter;
    private final ChangeProposer changes;
    private final EpochRetirement retirement;
    private final HeldSubmissions held;
    private final Readiness readiness;
    private final AdmissionController admission;
    private final Submissions submissions;
    private final TimestampAllocator allocator;
    private final ClusterClock clock;
    private boolean hasEnded;

    public EpochTransition(
            CoreConfig config,
            ChangeProposer changes,
            LearnerPromoter promoter,
            EpochRetirement retirement,
            HeldSubmissions held,
            Readiness readiness,
            AdmissionController admission,
            Submissions submissions,
            TimestampAllocator allocator,
            ClusterClock clock) {
        this.config = config;
        this.promoter = promoter;
        this.changes = changes;
        this.retirement = retirement;
        this.held = held;
        this.readiness = readiness;
        this.admission = admission;
        this.submissions = submissions;
        this.allocator = allocator;
        this.clock = clock;
    }

    public void submit(Batch commands, boolean isRetry, Consumer<Results> listener) {
        holdIfEnded();
        if (!isHolding()) {
            admission.submit(commands, isRetry, listener);
        } else if (held.hasRoom()) {
            held.addSubmission(new HeldSubmissions.Submission(commands, isRetry, listener, clock.getMonotonicMicros()));
        } else {
            submissions.refuse(commands, listener, Outcome.OVERLOADED);
        }
    }

    /** While this holds, clients must see a serving replica, or they would all move to others that are no better. */
    public boolean isHolding() {
        return held.isHolding() && !isStopping();
    }

    public void onMessage(int sender, EpochMessage message) {
        switch (message) {
            case Message.ChangeQuery query -> changes.onQuery(sender, query);
            case Message.ChangeReply reply -> changes.onReply(sender, reply);
            case Message.SealReached _ -> retirement.onSealReached(sender);
            // EpochRetirement has intercepted it.
            case Message.EpochNotice _ -> {}
        }
    }

    public void onSealed(Seal seal) {
        retirement.onSealed(seal);
        changes.onSealed(seal);
        submissions.failFlightsAfter(seal.getEndMicros());
        if (!seal.successor().hasReplica(config.membership().memberId())) {
            readiness.stop(LogStatus.State.STOPPING);
        }
    }

    public void runTimers(boolean isHeartbeatDue) {
        holdIfEnded();
        changes.runChecks();
        promoter.runChecks();
        retirement.reportIfReached(isHeartbeatDue);
        retirement.finishExecutionIfNoticed();
        retirement.notifyAbsentReplicas();
        releaseHeldSubmissions();
    }

    /** Answers everything that this epoch has admitted. */
    public void abandonRequests() {
        changes.abandonChange("the epoch has ended");
        submissions.failFlightsAfter(retirement.getEndMicros());
        admission.refuseQueued();
        submissions.expireFlights(Long.MAX_VALUE);
    }

    public void releaseHeldSubmissions() {
        held.releaseSubmissions(
                clock.getMonotonicMicros(),
                () -> isStopping() || (!hasEnded && admission.getCredits() > 0),
                submission -> admission.submit(
                        submission.commands(),
                        submission.isRetry(),
                        submission.listener(),
                        submission.arrivalMicros()));
    }

    private boolean isStopping() {
        return readiness.getState() == LogStatus.State.STOPPING || readiness.getState() == LogStatus.State.DIVERGED;
    }

    private void holdIfEnded() {
        long endMicros = retirement.getEndMicros();
        if (!hasEnded
                && endMicros != Long.MAX_VALUE
                && !config.isLearner()
                && allocator.getNextTimestamp() > endMicros - ADMISSION_MARGIN_MICROS) {
            hasEnded = true;
            if (readiness.getState().isServing()) {
                held.startHolding(clock.getMonotonicMicros());
            }
        }
    }
}
