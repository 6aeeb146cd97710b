package io.seatlog.client.internal;

import static io.seatlog.client.internal.CatalogCommandBuffer.MAX_COMMAND_BYTES;

import io.seatlog.api.CatalogRequest;
import io.seatlog.api.CatalogResponse;
import io.seatlog.api.Status;
import io.seatlog.client.CatalogResultHandler;
import io.seatlog.client.ClientOptions;
import io.seatlog.client.ResultHandler;
import io.seatlog.client.Statuses;
import java.util.List;
import java.util.random.RandomGenerator;

/** The {@link ClientCore} for commands on events and carts. */
public final class CatalogClientCore extends ClientCore<CatalogCommandBuffer> {
    public CatalogClientCore(
            ClientOptions options,
            ReplicaSet.Order order,
            TaskScheduler scheduler,
            RandomGenerator random,
            List<? extends ReplicaChannel> channels,
            CatalogResultHandler handler) {
        super(
                options,
                order,
                scheduler,
                random,
                channels,
                new CatalogCommandBuffer(),
                new GuardedHandler(new StatusAdapter(handler), handler));
    }

    public void submitCommand(long tag, long requestIdHigh, long requestIdLow, CatalogRequest command) {
        int byteCount = command.getSerializedSize();
        // The replica validates the rest.
        if (byteCount > MAX_COMMAND_BYTES) {
            rejectCommand(tag, "command has " + byteCount + " bytes; expected at most " + MAX_COMMAND_BYTES);
        } else if (admitCommand(tag)) {
            buffer.addCommand(tag, requestIdHigh, requestIdLow, command);
            flushIfFull();
        }
    }

    /** Returns the result of a command that has only a status and, if it was refused, a retry delay. */
    public static CatalogResponse createResult(Status status, long retryDelayMillis) {
        CatalogResponse.Builder result = CatalogResponse.newBuilder().setStatus(status);
        if (Statuses.isRefused(status)) {
            result.setRetryAfterMs((int) retryDelayMillis);
        }
        return result.build();
    }

    private record StatusAdapter(CatalogResultHandler handler) implements ResultHandler {
        @Override
        public void onResult(long tag, Status status, long detail, int attemptCount) {
            handler.onResult(tag, createResult(status, detail), attemptCount);
        }

        @Override
        public void onGroupStart() {
            handler.onGroupStart();
        }

        @Override
        public void onInvalid(long tag, String message, int attemptCount) {
            handler.onInvalid(tag, message, attemptCount);
        }

        @Override
        public void onAccessDenied(long tag, String message) {
            handler.onAccessDenied(tag, message);
        }
    }
}
