package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;

import io.seatlog.command.ChangeResult;
import io.seatlog.command.Epoch;
import io.seatlog.command.Member;
import io.seatlog.command.Promotion;
import io.seatlog.core.model.Thresholds;
import io.seatlog.simulator.EpochObserver.Event;
import io.seatlog.simulator.Violation.Property;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Requests changes of the epoch, often two at once, and checks the answers against the epochs that start. */
final class EpochOperator {
    private static final int MAX_MEMBER_COUNT = 7;

    private record Answer(Epoch requested, ChangeResult result) {}

    private final EpochCluster cluster;
    private final SeededRandom random;
    private final List<Epoch> requests = new ArrayList<>();
    private final List<Answer> answers = new ArrayList<>();
    private double growthProbability;
    private boolean isStopped;

    EpochOperator(EpochCluster cluster) {
        this.cluster = cluster;
        random = cluster.context.random();
    }

    void startChanges() {
        cluster.context.scheduler().schedule(random.drawLogUniform(200 * MILLISECOND, 2 * SECOND), () -> {
            if (!isStopped) {
                requestRandomChange();
                if (random.drawBoolean(0.5)) {
                    cluster.context.scheduler().schedule(random.drawLogUniform(1, SECOND), this::requestRandomChange);
                }
                startChanges();
            }
        });
    }

    /** Makes most changes raise f, until there are seven members. */
    void preferGrowth() {
        growthProbability = 0.8;
    }

    void stopChanges() {
        isStopped = true;
    }

    /** Returns the requested epochs that can still follow the latest one. */
    List<Epoch> listPossibleSuccessors() {
        long number = cluster.epochs.getLatestEpoch().number() + 1;
        return requests.stream()
                .filter(request -> request.number() == number && !isRefused(request))
                .toList();
    }

    /** Adds the hosts that {@code successor} needs, which stay stopped. */
    void requestChange(EpochHost host, Epoch successor, Consumer<ChangeResult> listener) {
        EpochProcess process = host.getProcess();
        if (process == null) {
            return;
        }
        while (cluster.hosts.size() < successor.nextMemberId()) {
            cluster.addHost();
        }
        Epoch request = numberRequest(successor);
        requests.add(request);
        host.printEvent("is asked for " + request);
        process.pipeline.requestChange(request, result -> {
            host.printEvent("answers " + result);
            answers.add(new Answer(request, result));
            cluster.observer.coverage.addCount(classifyResult(result), 1);
            listener.accept(result);
        });
    }

    /** Call it once every committed seal has taken effect. */
    void checkAnswers() {
        List<Epoch> started = cluster.epochs.listEpochs();
        for (Answer answer : answers) {
            boolean isCorrect = switch (answer.result) {
                case ChangeResult.Committed(Epoch epoch) ->
                    started.contains(epoch) && epoch.withStartMicros(0).equals(answer.requested);
                case ChangeResult.Refused _ ->
                    started.stream().noneMatch(epoch -> epoch.withStartMicros(0).equals(answer.requested));
                case ChangeResult.Unknown _ -> true;
            };
            if (!isCorrect) {
                throw new Violation(Property.SEAL, "%s contradicts the epochs %s", answer, started);
            }
        }
    }

    /** Tells the successors of equal requests apart. */
    private Epoch numberRequest(Epoch successor) {
        List<Member> members = new ArrayList<>(successor.members());
        Member first = members.getFirst();
        members.set(
                0, new Member(first.id(), first.name(), "", 0, Map.of("request", Integer.toString(requests.size()))));
        return successor.withMembers(members, successor.maxFailures(), successor.maxFastPathFailures());
    }

    private boolean isRefused(Epoch request) {
        return answers.stream()
                .anyMatch(answer -> answer.requested.equals(request) && answer.result instanceof ChangeResult.Refused);
    }

    private static Event classifyResult(ChangeResult result) {
        return switch (result) {
            case ChangeResult.Committed _ -> Event.CHANGE_COMMITTED;
            case ChangeResult.Refused(String reason) ->
                reason.contains("decided first") ? Event.CHANGE_LOST_RACE : Event.CHANGE_REFUSED;
            case ChangeResult.Unknown _ -> Event.CHANGE_UNKNOWN;
        };
    }

    private void requestRandomChange() {
        EpochHost host = random.chooseElement(random.drawBoolean(0.9) ? cluster.listMembers() : cluster.hosts);
        EpochProcess process = host.getProcess();
        if (process != null && !isStopped && (process.getStatus().state().isServing() || random.drawBoolean(0.1))) {
            requestChange(host, drawSuccessor(process.pipeline.getEpoch()), _ -> {});
        }
    }

    private Epoch drawSuccessor(Epoch epoch) {
        Epoch successor = epoch.createSuccessor();
        if (random.drawBoolean(growthProbability)
                && epoch.members().size() + 2 <= MAX_MEMBER_COUNT
                && epoch.nextMemberId() + 2 <= EpochCluster.MAX_HOST_COUNT) {
            List<Member> members = new ArrayList<>(epoch.members());
            members.add(new Member(epoch.nextMemberId()));
            members.add(new Member(epoch.nextMemberId() + 1));
            return epoch.getLearners().isEmpty() ? planMembers(epoch, members) : successor.promoteLearners();
        }
        if (random.drawBoolean(0.2)) {
            return random.drawBoolean(0.7)
                    ? successor.withClusterVersion(epoch.clusterVersion() + 1)
                    : successor.withCapacity("limit", epoch.number());
        }
        if (!epoch.getLearners().isEmpty()) {
            return random.chooseValue(successor, successor.promoteLearners(), successor.withPromotion(Promotion.NONE));
        }
        List<Member> members = new ArrayList<>(epoch.members());
        for (int count = random.chooseValue(0, 0, 1, 1, 2); count > 0 && members.size() > 1; count--) {
            members.remove(random.drawIndex(members.size()));
        }
        int endId = Math.min(EpochCluster.MAX_HOST_COUNT, epoch.nextMemberId() + random.chooseValue(0, 1, 1, 2));
        for (int id = epoch.nextMemberId(); id < endId && members.size() < MAX_MEMBER_COUNT; id++) {
            members.add(new Member(id));
        }
        return planMembers(epoch, members);
    }

    /** Returns the successor of {@code epoch} that has {@code members}, at once or after the promotion of the newcomers. */
    static Epoch planMembers(Epoch epoch, List<Member> members) {
        Thresholds thresholds = Thresholds.createDefault(members.size());
        Epoch target = epoch.createSuccessor()
                .withMembers(members, thresholds.maxFailures(), thresholds.maxFastPathFailures());
        List<Member> learners =
                members.stream().filter(member -> !epoch.hasMember(member.id())).toList();
        List<Integer> replacedIds = epoch.members().stream()
                .map(Member::id)
                .filter(id -> !target.hasMember(id))
                .toList();
        return learners.isEmpty()
                ? target
                : epoch.createSuccessor()
                        .withPromotion(new Promotion(
                                learners, replacedIds, target.maxFailures(), target.maxFastPathFailures()));
    }
}
