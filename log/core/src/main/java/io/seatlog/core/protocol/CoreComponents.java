package io.seatlog.core.protocol;

import io.seatlog.command.Epoch;
import io.seatlog.command.LogStatus;
import io.seatlog.core.checkpoint.CheckpointEvent;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.Diverged;
import io.seatlog.core.message.Message.MembershipState;
import io.seatlog.core.message.Message.Payload;
import io.seatlog.core.message.Message.ProposerState;
import io.seatlog.core.message.Message.SnapshotSaved;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.HeapBudget;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.Seal;
import io.seatlog.core.protocol.admission.AdmissionController;
import io.seatlog.core.protocol.admission.ClusterLoad;
import io.seatlog.core.protocol.admission.ExecutionWindow;
import io.seatlog.core.protocol.admission.InstanceWindow;
import io.seatlog.core.protocol.admission.Readiness;
import io.seatlog.core.protocol.admission.StormDetector;
import io.seatlog.core.protocol.admission.Submissions;
import io.seatlog.core.protocol.admission.TableLimit;
import io.seatlog.core.protocol.catchup.BacklogLimit;
import io.seatlog.core.protocol.catchup.CatchUp;
import io.seatlog.core.protocol.catchup.CatchUpMonitor;
import io.seatlog.core.protocol.catchup.CheckpointTracker;
import io.seatlog.core.protocol.catchup.Compaction;
import io.seatlog.core.protocol.catchup.ReplayLimit;
import io.seatlog.core.protocol.catchup.SnapshotFetcher;
import io.seatlog.core.protocol.catchup.SnapshotSender;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.commit.Acceptor;
import io.seatlog.core.protocol.commit.EarlyMessages;
import io.seatlog.core.protocol.commit.Learner;
import io.seatlog.core.protocol.commit.LookaheadPolicy;
import io.seatlog.core.protocol.commit.Proposer;
import io.seatlog.core.protocol.commit.TimestampAllocator;
import io.seatlog.core.protocol.epoch.ChangeProposer;
import io.seatlog.core.protocol.epoch.EpochRetirement;
import io.seatlog.core.protocol.epoch.EpochTransition;
import io.seatlog.core.protocol.epoch.HeldSubmissions;
import io.seatlog.core.protocol.epoch.LearnerProgress;
import io.seatlog.core.protocol.epoch.LearnerPromoter;
import io.seatlog.core.protocol.liveness.AnnouncementDeadline;
import io.seatlog.core.protocol.liveness.DecisionMonitor;
import io.seatlog.core.protocol.liveness.FailureDetector;
import io.seatlog.core.protocol.liveness.ReserveRequest;
import io.seatlog.core.protocol.recovery.Abstentions;
import io.seatlog.core.protocol.recovery.Recovery;
import io.seatlog.core.protocol.recovery.RecoveryTrigger;
import io.seatlog.core.protocol.rejoin.Rejoin;
import io.seatlog.core.protocol.results.ExecutorFeed;
import io.seatlog.core.protocol.results.ResultComparison;
import io.seatlog.core.protocol.runtime.Counters;
import io.seatlog.core.protocol.runtime.Inbox;
import io.seatlog.core.protocol.runtime.Outbox;
import io.seatlog.core.protocol.store.InstanceStore;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** The parts of one replica's protocol in one epoch, and their wiring. */
final class CoreComponents {
    final CoreConfig config;
    final int self;
    final SplittableRandom random;
    final Counters counters;
    final Inbox inbox;
    final Outbox outbox;
    final ClusterClock clock;
    final InstanceStore store;
    final FailureDetector detector;
    final AnnouncementDeadline announcementDeadline;
    final Rejoin rejoin;
    final DecisionMonitor decisionMonitor;
    final Learner learner;
    final LookaheadPolicy policy;
    final EarlyMessages earlyMessages;
    final TimestampAllocator allocator;
    final Proposer proposer;
    final Abstentions abstentions;
    final RecoveryTrigger trigger;
    final Recovery recovery;
    final SnapshotFetcher snapshotFetcher;
    final CheckpointTracker checkpoints;
    final CatchUp catchUp;
    final BacklogLimit backlogLimit;
    final ReserveRequest reserveRequest;
    final CatchUpMonitor catchUpMonitor;
    final ExecutorFeed feed;
    final Compaction compaction;
    final ReplayLimit replayLimit;
    final Submissions submissions;
    final ClusterLoad load;
    final Readiness readiness;
    final AdmissionController admission;
    final Heartbeats heartbeats;
    final ResultComparison comparison;
    final StatusReporter statusReporter;
    final SnapshotInstaller snapshots;
    final MessageDispatcher dispatcher;
    final LearnerProgress learnerProgress;
    final ChangeProposer changes;
    final LearnerPromoter promoter;
    final EpochRetirement retirement;
    final HeldSubmissions held;
    final EpochTransition transition;

    /** {@code counters} and {@code held} outlive the epoch. */
    CoreComponents(
            CoreConfig config,
            CheckpointEvent.@Nullable Saved saved,
            long seed,
            Counters counters,
            HeldSubmissions held) {
        this.config = config;
        this.counters = counters;
        this.held = held;
        random = new SplittableRandom(seed);
        self = config.self();
        HeapBudget heap = config.heap();
        outbox = new Outbox(self, config.getEpoch());
        clock = new ClusterClock(config);
        store = new InstanceStore(config.getReplicaCount(), config.getEpoch().startMicros(), outbox);
        detector = new FailureDetector(config, clock, counters);
        announcementDeadline = new AnnouncementDeadline(config, detector, clock);
        rejoin = new Rejoin(config, store, clock, outbox, random);
        decisionMonitor = new DecisionMonitor(store, detector, clock);
        var acceptor = new Acceptor(store, rejoin, detector, clock, outbox);
        learner = new Learner(config.thresholds(), store, counters);
        policy = new LookaheadPolicy(config.lookahead(), clock);
        earlyMessages = new EarlyMessages(clock, outbox);
        allocator = new TimestampAllocator(config, store, rejoin, detector, policy, earlyMessages, clock, outbox);
        proposer = new Proposer(config, acceptor, learner, detector, earlyMessages, clock, outbox, counters);
        abstentions = new Abstentions(config, store, acceptor, detector, clock, counters);
        trigger = new RecoveryTrigger(config, store, detector, abstentions, clock);
        recovery = new Recovery(config, store, rejoin, detector, clock, outbox, counters, random);
        feed = new ExecutorFeed(store, clock, outbox);
        checkpoints = new CheckpointTracker(config, feed, outbox, seed);
        snapshotFetcher = new SnapshotFetcher(config, checkpoints, feed, detector, clock, outbox, counters);
        var snapshotSender = new SnapshotSender(checkpoints, store, detector, clock, outbox, random);
        backlogLimit = new BacklogLimit(config, store, feed, detector, clock, outbox);
        reserveRequest = new ReserveRequest(config, detector, clock);
        catchUpMonitor = new CatchUpMonitor(config, store, detector, backlogLimit, snapshotFetcher, clock);
        compaction = new Compaction(config, store, feed, checkpoints, snapshotSender, detector, clock, outbox);
        submissions = new Submissions(
                Math.min(config.maxBatchCommands(), config.heap().getMaxBatchCommands()), clock, counters);
        load = new ClusterLoad(config, store, detector, clock);
        var tableLimit = new TableLimit(config, detector, feed, clock);
        catchUp = new CatchUp(store, detector, snapshotFetcher, backlogLimit, tableLimit, clock, outbox);
        comparison = new ResultComparison(config, feed, rejoin, clock, outbox, this::onComparisonChanged);
        readiness = new Readiness(
                rejoin,
                detector,
                announcementDeadline,
                allocator,
                trigger,
                feed,
                comparison,
                load,
                tableLimit,
                reserveRequest,
                clock);
        admission = new AdmissionController(
                config,
                readiness,
                load,
                tableLimit,
                new StormDetector(store, detector, clock),
                new ExecutionWindow(config, store),
                new InstanceWindow(config, store),
                submissions,
                proposer,
                clock,
                outbox,
                counters);
        heartbeats = new Heartbeats(config, store, feed, allocator, rejoin, detector, load, tableLimit, clock, outbox);
        statusReporter = new StatusReporter(
                heap,
                counters,
                clock,
                store,
                detector,
                rejoin,
                new RejoinNotices(config.thresholds(), rejoin, detector, recovery),
                policy,
                snapshotFetcher,
                catchUpMonitor,
                feed,
                comparison,
                load,
                tableLimit,
                readiness,
                admission);
        snapshots = new SnapshotInstaller(
                store,
                rejoin,
                allocator,
                proposer,
                submissions,
                snapshotFetcher,
                snapshotSender,
                compaction,
                backlogLimit,
                checkpoints,
                feed,
                comparison,
                clock,
                outbox,
                counters);
        learnerProgress = new LearnerProgress(detector, feed, comparison, clock);
        changes = new ChangeProposer(config, rejoin, readiness, learnerProgress, feed, detector, clock, outbox, random);
        promoter = new LearnerPromoter(config, changes, detector, clock);
        retirement = new EpochRetirement(config, store, rejoin, feed, detector, clock, outbox);
        transition = new EpochTransition(
                config, changes, promoter, retirement, held, readiness, admission, submissions, allocator, clock);
        dispatcher = new MessageDispatcher(
                self,
                store,
                detector,
                rejoin,
                acceptor,
                learner,
                policy,
                proposer,
                abstentions,
                recovery,
                snapshotFetcher,
                snapshotSender,
                catchUp,
                backlogLimit,
                feed,
                comparison,
                outbox,
                transition,
                snapshots::onCheckpointFetched);
        inbox = new Inbox(
                config.getEpoch().listReplicas().size(), heap.getMaxDeferredBytes(), dispatcher::handleEnvelope);
        snapshots.loadCheckpoint(saved);
        replayLimit = new ReplayLimit(
                heap, store, saved == null ? 0 : saved.checkpoint().getWatermark());
    }

    void replayRecord(Envelope record) {
        outbox.restorePosition(record.position());
        for (Message message : record.messages()) {
            switch (message) {
                case MembershipState state -> rejoin.restoreState(state);
                case ProposerState state -> allocator.restoreState(state);
                case SnapshotSaved(long watermark) -> snapshots.setRequiredWatermark(watermark);
                case Diverged diverged -> comparison.markDiverged(diverged);
                case Message.Disputes disputes -> comparison.restoreState(disputes);
                case Message.StateLoss stateLoss -> comparison.restoreState(stateLoss);
                case Message.EpochStarted _ -> {}
                case Message.Removed(Seal seal) -> retirement.restoreRemoval(seal);
                default -> store.applyRecord(message);
            }
            replayLimit.onReplayed(message);
            if (message instanceof Payload(Proposal proposal) && proposal.id().coordinator() == self) {
                allocator.restoreState(new ProposerState(proposal.id().timestamp(), proposal.initialDeps(), 0));
            }
        }
        backlogLimit.recordProgress();
        dispatcher.finishStep();
    }

    /** Replays the successor of {@code seal}. The executor first gets all that {@code previous} has replayed. */
    void continueReplayFrom(CoreComponents previous, Seal seal) {
        previous.snapshots.start();
        previous.feed.finishExecution(() -> {});
        previous.outbox.takeOutput(0, false, _ -> false, 0).executorInputs().forEach(outbox::sendToExecutor);
        feed.startEpoch(previous.feed, seal, true);
        checkpoints.continueFrom(previous.checkpoints, true);
        replayLimit.setCheckpointWatermark(seal.getEndMicros());
        clock.setLastKnownMicros(seal.getEndMicros());
    }

    /** Starts in the successor of {@code seal}, with the log, clock and executor of {@code previous}. */
    void continueFrom(CoreComponents previous, Seal seal, boolean hasState) {
        Epoch previousEpoch = previous.config.getEpoch();
        int[] previousIndexes = seal.successor().members().stream()
                .mapToInt(member -> previousEpoch.findIndex(member.id()))
                .toArray();
        if (previous.readiness.getState() == LogStatus.State.STOPPING) {
            readiness.stop(LogStatus.State.STOPPING);
        }
        clock.continueClock(previous.clock, previousIndexes);
        outbox.restorePosition(previous.outbox.getPosition());
        outbox.appendRecord(new Message.EpochStarted(seal, hasState), seal.getEndMicros());
        rejoin.startEpoch(previous.rejoin, seal, previous.feed.getStateWatermark());
        comparison.continueComparison(previous.comparison, previousIndexes);
        feed.startEpoch(previous.feed, seal, hasState);
        admission.continueFrom(previous.admission);
        checkpoints.continueFrom(previous.checkpoints, hasState);
        backlogLimit.recordProgress();
        detector.startEpoch(previous.detector, seal);
        allocator.start();
        snapshots.start();
        retirement.notifyAbsentReplicas();
    }

    /** A diverged replica takes no part in the protocol. A disputed one does, but answers no command with a result. */
    private void onComparisonChanged() {
        if (comparison.hasDiverged()) {
            readiness.stop(LogStatus.State.DIVERGED);
        }
        readiness.updateState();
        if (comparison.hasDiverged() || comparison.isDisputed()) {
            // A replay must reach the disputed checkpoint.
            store.logAnnouncements();
            admission.refuseQueued();
            submissions.expireFlights(Long.MAX_VALUE);
        }
    }
}
