package io.seatlog.simulator;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.protocol.runtime.Output;
import io.seatlog.replica.pipeline.EncodedOutput;
import io.seatlog.replica.pipeline.QueuedInputs;
import io.seatlog.replica.pipeline.Stage;
import io.seatlog.simulator.Bottleneck.Resource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The virtual time that the machine's {@link Bottleneck}, scheduling delays and slow restores add in one process. */
final class BottleneckCosts {
    private final Machine machine;
    private final Map<InstanceId, Integer> undecidedCommandCounts = new HashMap<>();
    private final long[] linkBusyUntil = new long[Regions.COUNT];
    private final ListMultimap<Integer, Long> queueingTimesByPeer = LinkedListMultimap.create();
    private long nextStallAt;

    BottleneckCosts(Machine machine) {
        this.machine = machine;
    }

    long computeStepMicros(Stage.Kind kind, List<?> items) {
        boolean isSlowRestore = machine.restoreMicros > 0
                && kind == Stage.Kind.EXECUTOR
                && items.stream()
                        .flatMap(item -> ((QueuedInputs) item).inputs().stream())
                        .anyMatch(ExecutorInput.RestoreSnapshot.class::isInstance);
        long schedulingMicros = machine.maxSchedulingMicros == 0
                ? 0
                : machine.context.random().drawUniform(0, machine.maxSchedulingMicros);
        return schedulingMicros + (isSlowRestore ? machine.restoreMicros : 0) + computeBottleneckMicros(kind, items);
    }

    private long computeBottleneckMicros(Stage.Kind kind, List<?> items) {
        Bottleneck bottleneck = machine.bottleneck;
        if (bottleneck == null) {
            return 0;
        }
        if (kind == Stage.Kind.EXECUTOR && bottleneck.resource() == Resource.EXECUTOR) {
            return drawStallMicros(bottleneck)
                    + bottleneck.computeMicros(items.stream()
                            .flatMap(item -> ((QueuedInputs) item).inputs().stream())
                            .mapToLong(this::countCommittedCommands)
                            .sum());
        }
        if (kind != Stage.Kind.LOG || bottleneck.resource() != Resource.DISK) {
            return 0;
        }
        var records = items.stream()
                .flatMap(item -> ((EncodedOutput) item).output().records().stream())
                .mapToLong(record -> countCommands(record.envelope()))
                .summaryStatistics();
        return records.getCount() == 0
                ? 0
                : Math.max(Bottleneck.MIN_SYNC_MICROS, bottleneck.computeMicros(records.getSum()));
    }

    private long drawStallMicros(Bottleneck bottleneck) {
        long now = machine.context.getTime();
        if (bottleneck.maxStallMicros() == 0 || now < nextStallAt) {
            return 0;
        }
        SeededRandom random = machine.context.random();
        nextStallAt = now + random.drawUniform(0, 2 * Bottleneck.MEAN_STALL_GAP_MICROS);
        return random.drawUniform(0, bottleneck.maxStallMicros());
    }

    /** Catch-up is not charged, because the transport gives it only what consensus leaves. */
    void queueTransmission(Output.Transmission transmission, Runnable send) {
        Bottleneck bottleneck = machine.bottleneck;
        if (bottleneck == null || bottleneck.resource() != Resource.LINK || transmission.isBulk()) {
            send.run();
            return;
        }
        long now = machine.context.getTime();
        int peer = transmission.peer();
        linkBusyUntil[peer] = Math.max(linkBusyUntil[peer], now)
                + bottleneck.computeMicros(Regions.COUNT * countCommands(transmission.envelope()));
        queueingTimesByPeer.put(peer, now);
        machine.context.scheduler().schedule(linkBusyUntil[peer] - now, () -> {
            queueingTimesByPeer.get(peer).removeFirst();
            send.run();
        });
    }

    long getLinkDelayMicros(int peer) {
        return queueingTimesByPeer.containsKey(peer)
                ? machine.context.getTime() - queueingTimesByPeer.get(peer).getFirst()
                : 0;
    }

    private long countCommittedCommands(Object input) {
        if (input instanceof ExecutorInput.Proposed(Proposal proposal)) {
            undecidedCommandCounts.put(proposal.id(), proposal.batch().commandCount());
        }
        return input instanceof ExecutorInput.Committed committed
                ? Objects.requireNonNullElse(undecidedCommandCounts.remove(committed.id()), 0)
                : 0;
    }

    private static long countCommands(Envelope envelope) {
        return envelope.messages().stream()
                .flatMap(message -> message instanceof Message.RecoverOk ok
                        ? ok.instances().stream().map(Message.InstanceReport::proposal)
                        : Stream.ofNullable(findProposal(message)))
                .filter(Objects::nonNull)
                .mapToLong(proposal -> proposal.batch().commandCount())
                .sum();
    }

    private static @Nullable Proposal findProposal(Message message) {
        return switch (message) {
            case Message.Payload payload -> payload.proposal();
            case Message.PreAccept preAccept -> preAccept.proposal();
            case Message.Validate validate -> validate.proposal();
            case Message.Accept accept -> accept.proposal();
            default -> null;
        };
    }
}
