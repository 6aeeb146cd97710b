package io.seatlog.server.catalog;

import static io.seatlog.server.submission.InvalidInputException.parseLong;

import com.google.common.base.Splitter;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.grpc.StatusException;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.seatlog.api.CatalogRequest;
import io.seatlog.api.CatalogResponse;
import io.seatlog.catalog.CatalogOperation;
import io.seatlog.server.access.Access;
import io.seatlog.server.access.Scope;
import io.seatlog.server.http.CachePolicy;
import io.seatlog.server.http.JsonCodec;
import io.seatlog.server.http.Request;
import io.seatlog.server.http.Response;
import io.seatlog.server.http.Route;
import io.seatlog.server.submission.InvalidInputException;
import io.seatlog.server.submission.OutcomeDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** The HTTP routes of commands on events and carts, and of the linearizable read of a cart. */
public final class CatalogRoutes {
    /** A path parameter has the JSON name of the field that it sets. */
    private static final Pattern PATH_PARAMETER = Pattern.compile("\\{(\\w+)}");

    private static final int CART_BODY_BYTES = 64 << 10;
    private static final int BULK_BODY_BYTES = 512 << 10;

    private final CatalogSubmitter submitter;

    public CatalogRoutes(CatalogSubmitter submitter) {
        this.submitter = submitter;
    }

    public List<Route> listRoutes() {
        List<Route> routes = new ArrayList<>();
        for (CatalogOperation operation : CatalogOperation.values()) {
            if (!operation.isRead()) {
                routes.add(createCommandRoute(operation));
            }
        }
        routes.add(Route.createGet(
                "/v1/carts/{cartId}",
                List.of("owner", "events"),
                CachePolicy.NO_STORE,
                Access.allowScopes(Scope.READ),
                this::readCart));
        return routes;
    }

    private Route createCommandRoute(CatalogOperation operation) {
        String name = operation.name().toLowerCase(Locale.ROOT);
        String path = switch (operation) {
            case CREATE_EVENT -> "/v1/events";
            case OPEN_EVENT, CLOSE_EVENT, CANCEL_EVENT, ARCHIVE_EVENT, READ_EVENT, BLOCK, UNBLOCK ->
                "/v1/events/{eventId}/" + name.replace("_event", "");
            case RETIRE_LIMIT_GROUP -> "/v1/limit-groups/{limitGroup}/retire";
            case IMPORT_CARTS -> "/v1/imports";
            case HOLD, EXTEND, RELEASE, PURCHASE, REFUND, TRANSFER, EXCHANGE, SCAN, READ_CART ->
                "/v1/carts/{cartId}/" + name;
        };
        Matcher parameter = PATH_PARAMETER.matcher(path);
        String parameterName = parameter.find() ? parameter.group(1) : null;
        FieldDescriptor command = CatalogRequest.getDescriptor().findFieldByName(name);
        Scope scope = CatalogCommands.getRequiredScope(operation);
        return Route.createPost(
                        path, Access.allowScopes(scope), request -> submitCommand(request, command, parameterName))
                .withMaxBodyBytes(scope == Scope.CATALOG ? BULK_BODY_BYTES : CART_BODY_BYTES);
    }

    private CompletableFuture<Response> submitCommand(
            Request request, FieldDescriptor command, @Nullable String parameterName) throws InvalidInputException {
        ObjectNode body = JsonCodec.parseObject(request.getBody());
        String requestId = JsonCodec.getString(body, "requestId");
        body.remove("requestId");
        if (parameterName != null) {
            long id = parseLong(parameterName, request.getPathParameter(parameterName));
            if (body.hasNonNull(parameterName)
                    && !body.get(parameterName).asString("").equals(Long.toString(id))) {
                throw JsonCodec.createTypeError(parameterName, body.get(parameterName), id + ", as in the path");
            }
            body.put(parameterName, id);
        }
        CatalogRequest.Builder message = CatalogRequest.newBuilder();
        Message.Builder fields = message.newBuilderForField(command);
        CatalogJson.mergeObject("", body, fields);
        message.setField(command, fields.build());
        return submitter
                .submitCommand(requestId, CatalogCommands.validateRequest(message.build()), request.getCaller())
                .thenApply(CatalogRoutes::convertResponse);
    }

    private CompletableFuture<Response> readCart(Request request) throws InvalidInputException {
        CatalogRequest.ReadCart.Builder fields = CatalogRequest.ReadCart.newBuilder()
                .setCartId(parseLong("cartId", request.getPathParameter("cartId")))
                .setOwner(parseLong("owner", getQueryParameter(request, "owner")));
        for (String event : Splitter.on(',').trimResults().split(getQueryParameter(request, "events"))) {
            fields.addEvents(parseLong("events[" + fields.getEventsCount() + "]", event));
        }
        CatalogRequest read = CatalogRequest.newBuilder().setReadCart(fields).build();
        return submitter.submitRead(CatalogCommands.validateRequest(read)).thenCompose(response -> {
            if (OutcomeDecoder.isUnanswered(response.getStatus())) {
                return CompletableFuture.completedFuture(convertResponse(response));
            }
            try {
                byte[] json = CatalogJson.formatMessage(CatalogCommands.convertCart(read.getReadCart(), response));
                return CompletableFuture.completedFuture(Response.createJson(HttpResponseStatus.OK, json));
            } catch (InvalidInputException | StatusException exception) {
                return CompletableFuture.failedFuture(exception);
            }
        });
    }

    private static String getQueryParameter(Request request, String name) throws InvalidInputException {
        String value = request.findQueryParameter(name);
        if (value == null) {
            throw new InvalidInputException(name, "is missing; expected a query such as ?owner=42&events=7,8");
        }
        return value;
    }

    private static Response convertResponse(CatalogResponse response) {
        return Response.createOutcome(
                response.getStatus(), response.getRetryAfterMs(), CatalogJson.formatMessage(response));
    }
}
