package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;

import io.seatlog.command.BatchReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.FutureRequestId;
import io.seatlog.command.Outcome;
import io.seatlog.seats.SeatInventory;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.UUID;

/** The specification of the log: one inventory that executes each request ID at most once, with no eviction. */
final class SequentialModel {
    private record FirstExecution(Request request, String result) {}

    final SeatInventory inventory;

    private final long retryWindowMicros;
    private final Map<UUID, FirstExecution> firstExecutions = new HashMap<>();
    private final BatchReader reader = new BatchReader();

    SequentialModel(Scenario scenario) {
        inventory = new SeatInventory(scenario.seatCount());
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
        inventory.execute(
                reader.load(request.command.withMaxLagMillis(maxLagMillis)).moveTo(0), timestampMicros, output);
        String result = HexFormat.of().formatHex(output.toByteArray());
        firstExecutions.put(request.id, new FirstExecution(request, result));
        return new Reply(Outcome.EXECUTED, result);
    }
}
