package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;

import io.seatlog.catalog.CommandCodec;
import io.seatlog.command.BatchReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import io.seatlog.command.FutureRequestId;
import io.seatlog.command.Outcome;
import io.seatlog.command.StateMachine;
import io.seatlog.seats.SeatInventory;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The specification of the log: one inventory that executes each request ID at most once, with no eviction. */
final class SequentialModel {
    private record FirstExecution(Request request, String result) {}

    final SeatInventory inventory;

    @Nullable
    CatalogChecker catalog;

    private final StateMachine stateMachine;
    private final HoldChecker holds = new HoldChecker();
    private final long retryWindowMicros;
    private final Map<UUID, FirstExecution> firstExecutions = new HashMap<>();
    private final BatchReader reader = new BatchReader();

    SequentialModel(Scenario scenario, PlantedBug bug) {
        inventory = new SeatInventory(scenario.seatCount());
        stateMachine = MistimedStateMachine.plantBug(bug, inventory);
        retryWindowMicros = scenario.retryWindowMicros();
    }

    Reply executeRequest(Request request, long timestampMicros, long maxLagMillis) {
        long requestMillis = request.id.getMostSignificantBits() >>> 16;
        long ageMicros = timestampMicros - requestMillis * MILLISECOND;
        if (ageMicros > retryWindowMicros) {
            return new Reply(Outcome.REQUEST_EXPIRED, "");
        }
        FirstExecution first = firstExecutions.get(request.id);
        if (first != null) {
            return first.request == request
                    ? new Reply(Outcome.DUPLICATE, first.result)
                    : new Reply(Outcome.REQUEST_ID_CONFLICT, "");
        }
        var output = new ByteWriter(16);
        if (ageMicros < -FutureRequestId.MAX_LEAD_MICROS) {
            new FutureRequestId(requestMillis, timestampMicros / MILLISECOND).encodeResult(output);
            return new Reply(Outcome.REQUEST_ID_IN_FUTURE, HexFormat.of().formatHex(output.toByteArray()));
        }
        Command command =
                reader.load(request.command.withMaxLagMillis(maxLagMillis)).moveTo(0);
        if (catalog != null && CommandCodec.isCatalogCommand(command)) {
            catalog.executeOnModel(command, timestampMicros / MILLISECOND, output);
        } else {
            stateMachine.execute(command, timestampMicros, output);
            holds.checkExecution(command, timestampMicros / MILLISECOND, output.toByteArray());
        }
        String result = HexFormat.of().formatHex(output.toByteArray());
        firstExecutions.put(request.id, new FirstExecution(request, result));
        return new Reply(Outcome.EXECUTED, result);
    }
}
