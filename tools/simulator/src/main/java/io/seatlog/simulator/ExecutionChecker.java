package io.seatlog.simulator;

import io.seatlog.command.Batch;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.Results;
import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.model.InstanceId;
import io.seatlog.seats.SeatInventory;
import io.seatlog.seats.StoredSeat;
import io.seatlog.simulator.Violation.Property;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks that all replicas execute the commands of each key in one order, with the results of a sequential replay.
 *
 * <p>The first execution of a command on any replica appends it to the reference order. Every execution must come after
 * that of its predecessor on each of its keys, and the reference order outlives crashes and lost disks.
 */
final class ExecutionChecker {
    private record CommandId(InstanceId instance, int index) {
        @Override
        public String toString() {
            return instance + "[" + index + "]";
        }
    }

    /** @param predecessors for each key, the position of the previous command in the reference order */
    private record Execution(CommandId id, Request request, Reply reply, int position, List<Integer> predecessors) {}

    private static final class KeyState {
        int lastPosition = -1;

        /** The executed request that was submitted last. */
        @Nullable
        Request newestRequest;
    }

    /** The commands that the state of one process reflects. */
    final class ReplicaView implements ExecutionListener {
        private final int replica;
        private final BitSet executedPositions = new BitSet();
        private final Map<Long, Long> earlyMicrosBySeat = new HashMap<>();
        private final Supplier<Snapshot> getRestoredSnapshot;

        private ReplicaView(int replica, Supplier<Snapshot> getRestoredSnapshot) {
            this.replica = replica;
            this.getRestoredSnapshot = getRestoredSnapshot;
        }

        @Override
        public void onExecuted(int coordinator, long timestampMicros, Batch batch, Results results) {
            for (int entry = 0; entry < results.getCount(); entry++) {
                var id = new CommandId(new InstanceId(coordinator, timestampMicros), results.getCommandIndex(entry));
                Execution execution = executionsById.computeIfAbsent(id, _ -> appendExecution(id, batch));
                Reply reply = Reply.readEntry(results, entry);
                context.trace().printEvent(() -> "R" + replica + " executes " + id + ", " + execution.request);
                addExecution(execution);
                checkEarlyExecutions(execution);
                if (!reply.equals(execution.reply)) {
                    throw new Violation(
                            Property.SEQUENTIAL_REPLAY,
                            "R%d gets %s for %s; expected %s",
                            replica,
                            reply,
                            id,
                            execution.reply);
                }
            }
        }

        @Override
        public void onExecutedEarly(int coordinator, long timestampMicros, Batch batch, Results results) {
            onExecuted(coordinator, timestampMicros, batch, results);
            for (int entry = 0; entry < results.getCount(); entry++) {
                for (long seat : history.findRequest(batch, results.getCommandIndex(entry)).seats) {
                    earlyMicrosBySeat.merge(seat, timestampMicros, Math::max);
                }
            }
        }

        /** The ranks of the change feed would otherwise differ between replicas. */
        private void checkEarlyExecutions(Execution execution) {
            for (long seat : execution.request.seats) {
                if (execution.id.instance.timestamp() < earlyMicrosBySeat.getOrDefault(seat, 0L)) {
                    throw new Violation(
                            Property.EXECUTION_ORDER,
                            "R%d executes %s after an early command with a later timestamp on seat %d",
                            replica,
                            execution.id,
                            seat);
                }
            }
        }

        @Override
        public void onSnapshotRestored(long watermarkMicros, long horizonMicros) {
            Snapshot snapshot = getRestoredSnapshot.get();
            context.trace().printEvent(() -> "R" + replica + " HOST restores the snapshot at " + watermarkMicros);
            executedPositions.clear();
            earlyMicrosBySeat.clear();
            for (Execution execution : executions) {
                BitSet indexes = snapshot.executedCommands().get(execution.id.instance);
                if (execution.id.instance.timestamp() <= snapshot.watermark()
                        || (indexes != null && indexes.get(execution.id.index))) {
                    addExecution(execution);
                }
            }
        }

        int getExecutedCount() {
            return executedPositions.cardinality();
        }

        private void addExecution(Execution execution) {
            if (executedPositions.get(execution.position)) {
                throw new Violation(Property.EXECUTION_ORDER, "R%d executes %s twice", replica, execution.id);
            }
            for (int predecessor : execution.predecessors) {
                if (!executedPositions.get(predecessor)) {
                    throw new Violation(
                            Property.EXECUTION_ORDER,
                            "R%d executes %s without %s, which came first in another execution",
                            replica,
                            execution.id,
                            executions.get(predecessor).id);
                }
            }
            executedPositions.set(execution.position);
        }
    }

    private final Context context;
    private final History history;
    private final SequentialModel model;
    private final List<Execution> executions = new ArrayList<>();
    private final Map<CommandId, Execution> executionsById = new HashMap<>();
    private final Map<Long, KeyState> statesBySeat = new HashMap<>();
    private final Map<UUID, KeyState> statesByRequestId = new HashMap<>();
    private final Set<Request> executedRequests = new HashSet<>();

    ExecutionChecker(Context context, History history, PlantedBug bug) {
        this.context = context;
        this.history = history;
        model = new SequentialModel(context.scenario(), bug);
    }

    /** Adds the catalog to the simulation. Call before the first process starts. */
    void setCatalog(CatalogChecker catalog) {
        model.catalog = catalog;
    }

    @Nullable
    CatalogChecker getCatalog() {
        return model.catalog;
    }

    ReplicaView createView(int replica, Supplier<Snapshot> getRestoredSnapshot) {
        return new ReplicaView(replica, getRestoredSnapshot);
    }

    void checkFinalState(int replica, SeatInventory inventory) {
        for (int seat = 0; seat < inventory.getSeatCount(); seat++) {
            StoredSeat expected = model.inventory.getStoredSeat(seat);
            if (!inventory.getStoredSeat(seat).equals(expected)) {
                throw new Violation(
                        Property.CONVERGENCE,
                        "R%d ends with %s in seat %d; expected %s",
                        replica,
                        inventory.getStoredSeat(seat),
                        seat,
                        expected);
            }
        }
    }

    private Execution appendExecution(CommandId id, Batch batch) {
        Request request = history.findRequest(batch, id.index);
        boolean isFirstAttempt = executedRequests.add(request) && !request.hasJoinedAsConflict;
        List<KeyState> states = new ArrayList<>();
        states.add(statesByRequestId.computeIfAbsent(request.id, _ -> new KeyState()));
        for (long seat : request.seats) {
            states.add(statesBySeat.computeIfAbsent(seat, _ -> new KeyState()));
        }
        List<Integer> predecessors = new ArrayList<>();
        for (KeyState state : states) {
            Request newest = state.newestRequest;
            if (isFirstAttempt && newest != null && newest.submittedAt > request.acknowledgedAt) {
                throw new Violation(
                        Property.REAL_TIME_ORDER,
                        "%s was acknowledged before %s was submitted, but executes after it",
                        request,
                        newest);
            }
            state.newestRequest = newest == null || request.submittedAt > newest.submittedAt ? request : newest;
            if (state.lastPosition >= 0) {
                predecessors.add(state.lastPosition);
            }
            state.lastPosition = executions.size();
        }
        Reply reply = model.executeRequest(request, id.instance.timestamp(), batch.maxLagMillis());
        history.onExecuted(id.instance.coordinator(), request, reply);
        executions.add(new Execution(id, request, reply, executions.size(), predecessors));
        return executions.getLast();
    }
}
