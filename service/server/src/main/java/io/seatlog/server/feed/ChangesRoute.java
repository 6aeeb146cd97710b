package io.seatlog.server.feed;

import static io.seatlog.server.submission.InvalidInputException.quoteText;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.StatusException;
import io.seatlog.api.ChangeBatch;
import io.seatlog.api.ChangeFilter;
import io.seatlog.api.WatchRequest;
import io.seatlog.api.WatchRequest.FailedCommands;
import io.seatlog.catalog.CatalogLimits;
import io.seatlog.server.access.Access;
import io.seatlog.server.access.Scope;
import io.seatlog.server.http.BodyPart;
import io.seatlog.server.http.CachePolicy;
import io.seatlog.server.http.Request;
import io.seatlog.server.http.Response;
import io.seatlog.server.http.Route;
import io.seatlog.server.submission.InvalidInputException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.json.JsonMapper;

/** {@code GET /v1/changes}: one page of the change feed. */
final class ChangesRoute {
    private static final int DEFAULT_LIMIT = 1_000;
    private static final int MAX_LIMIT = 10_000;
    private static final int MAX_WAIT_MILLIS = 20_000;
    private static final int TARGET_PAGE_BYTES = 256 << 10;

    /** A page ends only between two instances, and one instance can have 150 MB of JSON. Beyond this size, it is sent in parts. */
    private static final int MAX_PART_BYTES = 1 << 20;

    private static final long MAX_SCAN_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Twice the lag up to which a replica is SERVING, so that a failover of the cluster ends no request. */
    private static final long MAX_HEAD_STALENESS_MILLIS = 5_000;

    private final FeedQueries queries;
    private final QueryRunner runner;

    ChangesRoute(FeedQueries queries, QueryRunner runner) {
        this.queries = queries;
        this.runner = runner;
    }

    Route createRoute() {
        return Route.createGet(
                "/v1/changes",
                FeedServices.CHANGES_PARAMETERS,
                CachePolicy.NO_STORE,
                Access.allowScopes(Scope.FEED),
                this::readPage);
    }

    private CompletableFuture<Response> readPage(Request request) throws InvalidInputException, StatusException {
        var page = new Page(
                queries.openReader(parseRequest(request)),
                parseInteger(request, "limit", DEFAULT_LIMIT, 1, MAX_LIMIT),
                parseInteger(request, "waitMs", 0, 0, MAX_WAIT_MILLIS));
        request.holdPermit(runner.acquirePermit(request.getResponseStream()));
        return runner.runQuery(page).thenApply(Response::createJsonStream);
    }

    private static int parseInteger(Request request, String name, int defaultValue, int minimum, int maximum)
            throws InvalidInputException {
        String text = request.findQueryParameter(name);
        return text == null ? defaultValue : (int) QueryParameters.parseNumber(name, text, minimum, maximum);
    }

    private static WatchRequest parseRequest(Request request) throws InvalidInputException {
        var watch = WatchRequest.newBuilder().setFilter(parseFilter(request));
        String maxTtl = request.findQueryParameter("expiriesMaxTtlMs");
        if (maxTtl != null) {
            watch.setExpiriesMaxTtlMs(
                    QueryParameters.parseNumber("expiriesMaxTtlMs", maxTtl, 1, CatalogLimits.MAX_TTL_MS));
        }
        String cursor = request.findQueryParameter("cursor");
        if (cursor != null) {
            // A consumer whose saved cursor is missing must not skip changes silently.
            if (cursor.isBlank()) {
                throw new InvalidInputException("cursor", "empty", "a cursor, or no such parameter to start now");
            }
            watch.setCursor(cursor);
        }
        String from = request.findQueryParameter("from");
        if ("oldest".equalsIgnoreCase(from)) {
            watch.setFromOldest(true);
        } else if (from != null) {
            watch.setFromMs(QueryParameters.parseTimeMillis("from", from));
        }
        String failed = Objects.requireNonNullElse(request.findQueryParameter("failed"), "none");
        return watch.setFailedCommands(
                        switch (failed) {
                            case "none" -> FailedCommands.FAILED_COMMANDS_NONE;
                            case "recent" -> FailedCommands.FAILED_COMMANDS_RECENT;
                            case "all" -> FailedCommands.FAILED_COMMANDS_ALL;
                            default ->
                                throw new InvalidInputException("failed", quoteText(failed), "none, recent or all");
                        })
                .build();
    }

    private static ChangeFilter parseFilter(Request request) throws InvalidInputException {
        var filter = ChangeFilter.newBuilder()
                .addAllEvents(
                        QueryParameters.parseNumbers("event", request.findQueryParameter("event"), 1, Long.MAX_VALUE));
        for (long seat :
                QueryParameters.parseNumbers("seat", request.findQueryParameter("seat"), 0, Integer.MAX_VALUE)) {
            filter.addSeats((int) seat);
        }
        if (request.findQueryParameter("section") != null) {
            filter.setSection(parseInteger(request, "section", 0, 0, Integer.MAX_VALUE));
        }
        return filter.build();
    }

    private final class Page implements QueryRunner.Query<BodyPart> {
        private final FeedReader reader;
        private final int limit;
        private final long waitDeadlineNanos;
        private final ByteString.Output body = ByteString.newOutput();
        private final JsonGenerator json = JsonMapper.shared().createGenerator(body);
        private boolean isAtCursor = true;
        private int changeCount;
        private int byteCount;
        private boolean omitsFailedCommands;

        Page(FeedReader reader, int limit, int waitMillis) {
            this.reader = reader;
            this.limit = limit;
            waitDeadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(waitMillis);
            json.writeStartObject().writeArrayPropertyStart("changes");
        }

        @Override
        public @Nullable BodyPart pollAnswer() throws StatusException {
            boolean hasMore;
            try {
                hasMore = collectBatches();
            } catch (StatusException exception) {
                // The next request gets the error.
                if (changeCount == 0 || !isAtCursor) {
                    throw exception;
                }
                hasMore = true;
            }
            if (!isAtCursor) {
                return body.size() == 0 ? null : new BodyPart(takeBody(), () -> runner.runQuery(this));
            }
            if (changeCount == 0 && !hasMore) {
                requireCurrentHead();
            }
            return changeCount == 0 && System.nanoTime() - waitDeadlineNanos < 0 ? null : finishBody(hasMore);
        }

        /** An empty page would keep a consumer on a replica that is cut off. */
        private void requireCurrentHead() throws StatusException {
            long stalenessMillis = queries.host.computeStalenessMillis();
            if (stalenessMillis > MAX_HEAD_STALENESS_MILLIS) {
                throw Status.UNAVAILABLE
                        .withDescription("the replica has no further change, but is " + stalenessMillis
                                + " ms stale; expected at most " + MAX_HEAD_STALENESS_MILLIS)
                        .asException();
            }
        }

        /** Returns false at the head of the feed. It stops before a cursor only after a whole part. */
        private boolean collectBatches() throws StatusException {
            long deadlineNanos = System.nanoTime() + MAX_SCAN_NANOS;
            while (true) {
                ChangeBatch batch = queries.pollBatch(reader, Math.max(1, limit - changeCount));
                if (batch == null) {
                    return false;
                }
                if (batch.getIsReplaying()) {
                    if (System.nanoTime() - deadlineNanos >= 0) {
                        return true;
                    }
                    continue;
                }
                ChangeJson.writeChanges(json, batch, () -> {});
                json.flush();
                isAtCursor = !batch.getCursor().isEmpty();
                changeCount += ChangeColumns.countChanges(batch);
                byteCount += batch.getSerializedSize();
                omitsFailedCommands |= batch.getOmitsFailedCommands();
                if (isAtCursor
                        ? changeCount >= limit
                                || byteCount >= TARGET_PAGE_BYTES
                                || System.nanoTime() - deadlineNanos >= 0
                        : body.size() >= MAX_PART_BYTES) {
                    return true;
                }
            }
        }

        private BodyPart finishBody(boolean hasMore) {
            ChangeBatch end = queries.addStaleness(reader.createCursorBatch());
            json.writeEndArray()
                    .writeStringProperty("cursor", end.getCursor())
                    .writeNumberProperty("cursorMs", end.getCursorMicros() / 1000)
                    .writeBooleanProperty("hasMore", hasMore)
                    .writeNumberProperty("stalenessMs", end.getStalenessMs());
            if (omitsFailedCommands || end.getOmitsFailedCommands()) {
                json.writeBooleanProperty("omitsFailedCommands", true);
            }
            json.writeEndObject().close();
            return new BodyPart(takeBody(), null);
        }

        private ByteString takeBody() {
            ByteString bytes = body.toByteString();
            body.reset();
            return bytes;
        }
    }
}
