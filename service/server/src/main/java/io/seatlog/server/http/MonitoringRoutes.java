package io.seatlog.server.http;

import com.google.protobuf.UnsafeByteOperations;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.seatlog.command.CommandLog;
import io.seatlog.command.LogStatus;
import io.seatlog.server.access.Access;
import io.seatlog.server.access.Scope;
import io.seatlog.server.metrics.MetricsExporter;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The HTTP routes of the readiness check and the metrics. */
public final class MonitoringRoutes {
    private MonitoringRoutes() {}

    public static List<Route> listRoutes(CommandLog log, MetricsExporter metrics) {
        return List.of(
                Route.createGet(
                        "/health/ready",
                        List.of(),
                        CachePolicy.NO_STORE,
                        Access.PUBLIC,
                        _ -> CompletableFuture.completedFuture(
                                createReadinessResponse(log.getStatus().state()))),
                Route.createGet(
                        "/metrics",
                        List.of(),
                        CachePolicy.NO_STORE,
                        Access.allowScopes(Scope.METRICS),
                        _ -> metrics.scrapeMetrics()
                                .thenApply(text -> Response.createContent(
                                        MetricsExporter.CONTENT_TYPE, UnsafeByteOperations.unsafeWrap(text)))));
    }

    private static Response createReadinessResponse(LogStatus.State state) {
        return Response.createJson(
                state == LogStatus.State.SERVING ? HttpResponseStatus.OK : HttpResponseStatus.SERVICE_UNAVAILABLE,
                JsonCodec.formatProperty("state", state.name()));
    }
}
