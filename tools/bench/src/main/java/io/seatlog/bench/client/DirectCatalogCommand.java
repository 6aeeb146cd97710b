package io.seatlog.bench.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import io.seatlog.api.CatalogRequest;
import io.seatlog.api.CatalogRequestBatch;
import io.seatlog.api.CatalogResponse;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.CartCommand;
import io.seatlog.catalog.CatalogCommand.CreateEvent;
import io.seatlog.catalog.CatalogCommand.EventCommand;
import io.seatlog.catalog.CatalogCommand.ImportCarts;
import io.seatlog.catalog.CatalogCommand.RetireLimitGroup;
import io.seatlog.mapping.RequestMapper;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.UUID;

/** A command on events and carts. */
final class DirectCatalogCommand implements DirectCommand {
    private static final JsonFormat.Printer PRINTER =
            JsonFormat.printer().omittingInsignificantWhitespace().alwaysPrintFieldsWithNoPresence();

    private final long tag;
    private final UUID requestId;
    private final CatalogCommand command;

    DirectCatalogCommand(long tag, UUID requestId, CatalogCommand command) {
        this.tag = tag;
        this.requestId = requestId;
        this.command = command;
    }

    @Override
    public long getTag() {
        return tag;
    }

    CatalogRequest buildMessage() {
        return RequestMapper.toRequest(command).toBuilder()
                .setRequestId(requestId.toString())
                .build();
    }

    private String getOperationName() {
        return command.getOperation().name().toLowerCase(Locale.ROOT);
    }

    /** A read has no such path. */
    @Override
    public String getHttpPath() {
        return switch (command) {
            case CartCommand cart -> "/v1/carts/" + cart.cartId() + "/" + getOperationName();
            case CreateEvent _ -> "/v1/events";
            case EventCommand event ->
                "/v1/events/" + event.eventId() + "/" + getOperationName().replace("_event", "");
            case RetireLimitGroup retire -> "/v1/limit-groups/" + retire.limitGroup() + "/retire";
            case ImportCarts _ -> "/v1/imports";
        };
    }

    @Override
    public byte[] formatJson() {
        var fields = (Message) RequestMapper.toRequest(command)
                .getField(CatalogRequest.getDescriptor().findFieldByName(getOperationName()));
        try {
            return ("{\"requestId\":\"" + requestId + "\","
                            + PRINTER.print(fields).substring(1))
                    .getBytes(UTF_8);
        } catch (InvalidProtocolBufferException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    static CatalogResponse parseResponse(String json) {
        CatalogResponse.Builder response = CatalogResponse.newBuilder();
        try {
            JsonFormat.parser().merge(json, response);
        } catch (InvalidProtocolBufferException exception) {
            throw new UncheckedIOException(exception);
        }
        return response.build();
    }

    static CatalogRequestBatch buildBatch(long firstSequence, List<DirectCatalogCommand> commands) {
        CatalogRequestBatch.Builder batch = CatalogRequestBatch.newBuilder().setFirstSequence(firstSequence);
        ByteBuffer requestIds = ByteBuffer.allocate(2 * Long.BYTES * commands.size());
        for (DirectCatalogCommand direct : commands) {
            requestIds
                    .putLong(direct.requestId.getMostSignificantBits())
                    .putLong(direct.requestId.getLeastSignificantBits());
            batch.addRequests(RequestMapper.toRequest(direct.command));
        }
        return batch.setRequestIds(ByteString.copyFrom(requestIds.flip())).build();
    }
}
