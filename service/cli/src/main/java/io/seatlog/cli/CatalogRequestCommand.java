package io.seatlog.cli;

import io.seatlog.api.CatalogRequest;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.client.CatalogClient;
import io.seatlog.client.CatalogOutcome;
import io.seatlog.mapping.RequestMapper;
import java.io.IOException;
import java.time.Instant;
import java.util.UUID;
import tools.jackson.databind.node.ObjectNode;

/** Submits one command on an event or a cart, and prints the fields of the HTTP API. */
abstract class CatalogRequestCommand extends RequestCommand {
    /** @throws IllegalArgumentException if an option is out of range */
    abstract CatalogCommand createCommand();

    @Override
    public Integer call() throws IOException {
        CatalogRequest.Builder request = RequestMapper.toRequest(createCommand()).toBuilder();
        try (var client = new CatalogClient(connection.loadClientOptions())) {
            UUID requestId = chooseRequestId();
            return switch (client.submit(
                            request.setRequestId(requestId.toString()).build())
                    .join()) {
                case CatalogOutcome.Executed executed -> printResponse(requestId, executed);
                case CatalogOutcome.Refused refused -> printRefused(requestId, refused.status(), refused.retryDelay());
                case CatalogOutcome.Unknown unknown -> printUnknown(requestId, unknown.status());
            };
        }
    }

    private int printResponse(UUID requestId, CatalogOutcome.Executed executed) {
        ObjectNode json = createResultJson(requestId, executed.getStatus())
                .setAll(CatalogText.convertToJson(executed.response()));
        String fields = CatalogText.describeResponse(executed.response());
        String detail = fields.isEmpty() ? "" : ": " + fields;
        if (executed.response().hasExpiresAtMs()) {
            boolean isExpired = executed.isExpired();
            if (isExpired) {
                json.put("expired", true);
            }
            detail = describeExpiry(Instant.ofEpochMilli(executed.response().getExpiresAtMs()), isExpired) + ", "
                    + fields;
        }
        return printExecuted(requestId, executed.getStatus(), detail, json);
    }
}
