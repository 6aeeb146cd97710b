package io.seatlog.server;

import static io.seatlog.server.HttpTestClient.formatGet;
import static io.seatlog.server.HttpTestClient.formatPost;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.command.Outcome;
import io.seatlog.server.HttpTestClient.Response;
import io.seatlog.server.http.HttpConnection;
import io.seatlog.server.http.Route;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

@Tag("slow")
class HttpApiTest extends FrontEndFixture {
    private final String requestId = createRequestId();
    private final String holdJson = "{\"requestId\": \"" + requestId
            + "\", \"operation\": \"hold\", \"seats\": [1, 2], \"owner\": 42, \"ttlMs\": 600000}";
    private HttpTestClient client;

    @BeforeEach
    void connectClient() throws IOException {
        client = new HttpTestClient(frontEnd.getHttpPort());
    }

    @AfterEach
    void closeClient() throws IOException {
        client.close();
    }

    private static void assertError(Response response, int expectedStatus, String expectedMessage) {
        assertThat(JsonMapper.shared().readTree(response.body()).path("error").asString())
                .startsWith(expectedMessage);
        assertThat(response.status()).isEqualTo(expectedStatus);
    }

    @Test
    void replicaThatMayLackAnEpochRefusesASeatBeyondItsCapacity() throws IOException {
        log.state = LogStatus.State.REJOINING;

        assertThat(client.sendRequest(formatPost(holdJson.replace("[1, 2]", "[100000]")))
                        .status())
                .isEqualTo(503);
        assertThat(client.sendRequest(formatGet("/v1/seats/100000")).status()).isEqualTo(503);
        assertThat(client.sendRequest(formatGet("/v1/seats/-1")).status()).isEqualTo(400);
    }

    @Test
    void bodyOfValidSizeHidesNoErrorOfTheRouter() throws IOException {
        assertError(
                client.sendRequest(formatPost(" ".repeat(20_000)).replace("/v1/commands", "/v1/event")),
                404,
                "path is");
    }

    @Test
    void requestThatCanHaveTimedOutIsAdmittedAsARetry() throws IOException {
        String oldId = new UUID((System.currentTimeMillis() - 3_000) << 16 | 0x7000, Long.MIN_VALUE).toString();
        String newId = new UUID((System.currentTimeMillis() + 5_000) << 16 | 0x7000, Long.MIN_VALUE).toString();

        client.sendRequest(formatPost(holdJson.replace(requestId, oldId)));
        client.sendRequest(formatPost(holdJson.replace(requestId, newId)));

        assertThat(log.retryCount).hasValue(1);
    }

    @Test
    void requestLineHoldsTheLargestFeedFilter() throws IOException {
        assertError(
                client.sendRequest(formatGet("/v1/seats/1?event=" + (Long.MAX_VALUE + "%2C").repeat(256))),
                400,
                "parameter is");
    }

    @Test
    void executesCommandsAndReadsOnOneConnection() throws IOException {
        assertThat(client.sendRequest(formatGet("/v1/seats/0")).body()).isEqualTo("{\"seat\":0,\"state\":\"FREE\"}");
        Response hold = client.sendRequest(formatPost(holdJson.replace(": 42", ": " + Long.MAX_VALUE)));
        assertThat(hold.headers()).containsEntry("Content-Type", "application/json");
        assertThat(hold.body())
                .matches("\\{\"requestId\":\"" + requestId + "\",\"status\":\"OK\",\"expiresAtMs\":\\d{13}}");
        assertThat(client.sendRequest(formatGet("/v1/seats/2")).body())
                .matches("\\{\"seat\":2,\"state\":\"HELD\",\"owner\":\"9223372036854775807\",\"expiresAtMs\":\\d{13}}");
        Response failure = client.sendRequest(formatPost(holdJson.replace(requestId, createRequestId())));
        assertThat(failure.status()).isEqualTo(200);
        assertThat(failure.body()).endsWith("\"status\":\"SEAT_UNAVAILABLE\",\"failedSeat\":1}");
    }

    @Test
    void acceptsByteOrderMarkCrlfAndUpperCase() throws IOException {
        String json = holdJson.replace(", ", ",\r\n")
                .replace("hold", "HOLD")
                .replace(requestId, requestId.toUpperCase(Locale.ROOT));
        assertThat(client.sendRequest(formatPost("\uFEFF" + json)).body()).contains("\"OK\"");
        assertThat(client.sendRequest(formatPost(holdJson)).body()).contains("\"OK\"");
    }

    @ParameterizedTest
    @CsvSource({"OVERLOADED,429,1", "NO_QUORUM,503,1", "OUTCOME_UNKNOWN,504,"})
    void distinguishesRefusedFromUnknown(Outcome outcome, int expectedStatus, String expectedRetryAfter)
            throws IOException {
        log.forcedOutcome = outcome;
        for (String request : List.of(formatPost(holdJson), formatGet("/v1/seats/1"))) {
            Response response = client.sendRequest(request);
            assertThat(response.status()).isEqualTo(expectedStatus);
            assertThat(response.headers().get("Retry-After")).isEqualTo(expectedRetryAfter);
            assertThat(response.body()).contains("\"status\":\"" + outcome + "\"");
            assertThat(response.body().contains("retryAfterMs")).isEqualTo(expectedRetryAfter != null);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ID                  | 1-2-7000-8000-5                      | requestId is "1-2-7000-8000-5"; expected a UUIDv7
            ID                  | 0b8f6c1e-52a4-4c57-9d0e-3f1a7b2c9d44 | requestId is "0b8f6c1e-52a4-4c57-9d0e-3f1a7b2c9d44"
            ID                  | 0b8f6c1e-52a4-7c57-1d0e-3f1a7b2c9d44 | requestId is "0b8f6c1e-52a4-7c57-1d0e-3f1a7b2c9d44"
            ID                  | +b8f6c1e-52a4-7c57-9d0e-3f1a7b2c9d44 | requestId is "+b8f6c1e-52a4-7c57-9d0e-3f1a7b2c9d44"
            hold                | borrow                   | operation is "borrow"; expected hold, release
            "hold"              | 1                        | operation is the number "1"; expected a string
            hold                | release                  | ttlMs is 600000; expected no TTL with the operation RELEASE
            [1, 2]              | [1, 100000]              | seats[1] is 100000; expected a seat from 0 to 99999
            [1, 2]              | [-1]                     | seats[0] is -1
            [1, 2]              | [4294967297]             | seats[0] is the number "4294967297"
            [1, 2]              | [1.5]                    | seats[0] is the number "1.5"
            [1, 2]              | [2, 1, 2]                | seats has the duplicate 2
            [1, 2]              | []                       | seats has 0 elements; expected 1 to 64
            [1, 2]              | 1                        | seats is the number "1"; expected an array
            ': 42'              | ': 0'                    | owner is 0; expected a positive integer
            ': 42'              | ': "4x"'                 | owner is "4x"; expected a 64-bit integer
            ': 42'              | ': 9223372036854775808'  | owner is the number "9223372036854775808"
            '"owner": 42,'      | ''                       | owner is missing
            ', "ttlMs": 600000' | ''                       | ttlMs is 0 or missing
            ': 600000'          | ': -5'                   | ttlMs is -5
            ': 600000'          | ': 86400001'             | ttlMs is 86400001; expected 1 to 86400000
            ttlMs               | ttl_ms                   | body has the unknown field "ttl_ms" with the number "600000"
            ttlMs               | owner                    | body is not valid JSON
            }                   | ''                       | body is not valid JSON at byte
            }                   | } {}                     | body is not valid JSON
            BODY                | []                       | body is the array "[]"; expected a JSON object
            BODY                | ''                       | body is empty
            """)
    void rejectsInvalidCommand(String original, String replacement, String expectedMessage) throws IOException {
        String json = holdJson.replace(original.replace("ID", requestId).replace("BODY", holdJson), replacement);
        assertError(client.sendRequest(formatPost(json)), 400, expectedMessage);
        assertThat(log.getSubmittedCount()).isZero();
        assertThat(client.sendRequest(formatPost(holdJson)).body()).contains("\"OK\"");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            /v1/seats/100000 | 400 | seat is 100000; expected a seat from 0 to 99999
            /v1/seats/A%zz   | 400 | seat is "A%zz"
            /v1/seats/       | 400 | seat is ""
            /v1/commands     | 405 | method is "GET"; expected POST
            /v2              | 404 | path is "/v2"
            """)
    void rejectsInvalidPath(String path, int expectedStatus, String expectedMessage) throws IOException {
        assertError(client.sendRequest(formatGet(path)), expectedStatus, expectedMessage);
    }

    @Test
    void rejectsOversizedBodyAndMalformedHttp() throws IOException {
        String padding = " ".repeat(Route.DEFAULT_MAX_BODY_BYTES - holdJson.length());
        assertThat(client.sendRequest(formatPost(holdJson + padding)).status()).isEqualTo(200);
        assertClosingError(formatPost(" ".repeat(4_000_000)), 413, "body has 4000000 bytes; expected at most 16384");
        String chunk = "2000\r\n" + " ".repeat(0x2000) + "\r\n";
        assertClosingError(
                "POST /v1/commands HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n" + chunk.repeat(3),
                413,
                "body has at least");
        assertClosingError("POST /v1/commands HTTP/1.1\r\nContent-Length: x\r\n\r\n", 400, "request is not valid HTTP");
        assertThat(log.getSubmittedCount()).isEqualTo(1);
    }

    @Test
    void acceptsAnAbsoluteTarget() throws IOException {
        assertThat(client.sendRequest(formatGet("http://localhost:7000/v1/seats/1?"))
                        .body())
                .contains("FREE");
        assertClosingError(formatGet("http://seats.example/v1/seats/1"), 403, "Host is \"seats.example\"");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "Host: localhost\r\nHost: localhost\r\n"})
    void requiresExactlyOneHost(String headers) throws IOException {
        assertClosingError("GET /v1/seats/1 HTTP/1.1\r\n" + headers + "\r\n", 400, "request has");
    }

    @Test
    void rejectsAHeadRequestWithoutABody() throws IOException {
        client.sendText("HEAD /v1/seats/1 HTTP/1.1\r\nHost: seats.example\r\n\r\n");
        assertThat(client.readHead().status()).isEqualTo(403);
        assertThat(client.isAtEndOfStream()).isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Content-Type: application/xml                   | 415 | Content-Type is "application/xml"; expected
            Content-Encoding: gzip                          | 415 | Content-Encoding is "gzip"; expected
            Content-Type: Application/JSON; charset=utf-8   | 400 | body is not valid JSON
            Content-Type: application/x-www-form-urlencoded | 400 | body is not valid JSON
            """)
    void namesTheDeclaredFormatOfAnInvalidBody(String header, int expectedStatus, String expectedMessage)
            throws IOException {
        String request = formatPost("<hold/>").replace("Host:", header + "\r\nHost:");
        assertError(client.sendRequest(request), expectedStatus, expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"owner": NaN}           | body is not valid JSON at byte 13, after "{"owner": NaN"
            {"owner": 1              | body is not valid JSON at byte 11, after "{"owner": 1"
            {"owner": 1, "owner": 2} | body is not valid JSON: it repeats the field "owner"
            """)
    void describesASyntaxErrorWithoutParserInternals(String body, String expectedMessage) throws IOException {
        assertThat(client.sendRequest(formatPost(body)).body().replace("\\", ""))
                .isEqualTo("{\"error\":\"" + expectedMessage + "\"}");
    }

    private void assertClosingError(String request, int expectedStatus, String expectedMessage) throws IOException {
        try (var newClient = new HttpTestClient(frontEnd.getHttpPort())) {
            assertError(newClient.sendRequest(request), expectedStatus, expectedMessage);
            assertThat(newClient.isAtEndOfStream()).isTrue();
        }
    }

    @Test
    void keepsOrderOfPipelinedResponses() throws IOException, InterruptedException {
        log.deferResults();
        client.sendText(formatPost(holdJson));
        waitUntil(() -> log.getSubmittedCount() == 1);
        client.sendText(formatGet("/metrics")
                + formatGet("/none")
                + formatGet("/v1/seats/1")
                + formatGet("/health/ready").replace("GET", "HEAD")
                + formatGet("/v1/seats/3")
                + formatPost(" ".repeat(Route.DEFAULT_MAX_BODY_BYTES + 1)));
        client.shutdownOutput();
        waitUntil(() -> log.getSubmittedCount() == 3);
        log.releaseResults();
        assertThat(client.readResponse().body()).contains(requestId);
        assertThat(client.readResponse().body()).startsWith("# HELP");
        assertThat(client.readResponse().status()).isEqualTo(404);
        assertThat(client.readResponse().body()).contains("HELD");
        assertThat(client.readHead().status()).isEqualTo(200);
        assertThat(client.readResponse().body()).contains("FREE");
        assertThat(client.readResponse().status()).isEqualTo(413);
        assertThat(client.isAtEndOfStream()).isTrue();
    }

    @Test
    void limitsTheHeaderCountOfEachRequest() throws IOException {
        String request = formatGet("/health/ready").replace("Host", "a:\r\n".repeat(127) + "Host");
        assertThat(client.sendRequest(request).status()).isEqualTo(200);
        assertThat(client.sendRequest(request).status()).isEqualTo(200);
        assertThat(client.sendRequest(request.replace("Host", "a:\r\nHost")).body())
                .contains("more than 128 headers");
    }

    @Test
    void honorsExpectAndConnectionHeaders() throws IOException {
        String head = formatPost(holdJson).replace(holdJson, "").replace("Host", "Expect: 100-continue\r\nHost");
        assertThat(client.sendRequest(head).status()).isEqualTo(100);
        assertThat(client.sendRequest(holdJson).status()).isEqualTo(200);
        assertThat(client.sendRequest("GET /v1/seats/1 HTTP/1.0\r\nConnection: keep-alive\r\n\r\n")
                        .headers())
                .containsEntry("Connection", "keep-alive");
        assertThat(client.sendRequest("GET /v1/seats/1 HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n")
                        .body())
                .contains("HELD");
        assertThat(client.isAtEndOfStream()).isTrue();
    }

    @Test
    void stopsReadingUntilClientReads() throws Exception {
        log.forcedOutcome = Outcome.OVERLOADED;
        int requestCount = 150_000;
        var sender = new FutureTask<Void>(() -> {
            client.sendText(formatPost(holdJson).repeat(requestCount));
            return null;
        });
        Thread.ofPlatform().start(sender);
        // The kernel's socket buffers hold several megabytes of responses.
        assertThat(waitForStableSubmittedCount()).isLessThan(requestCount);
        for (int index = 0; index < requestCount; index++) {
            assertThat(client.readResponse().status()).isEqualTo(429);
        }
        sender.get();
        waitUntilNoMemoryIsCounted();
    }

    @Test
    void stopsReadingAtThePipeliningLimit() throws Exception {
        log.deferResults();
        int requestCount = 2 * HttpConnection.MAX_PIPELINED_COMMANDS;
        var sender = new FutureTask<Void>(() -> {
            client.sendText(formatPost(holdJson).repeat(requestCount));
            return null;
        });
        Thread.ofPlatform().start(sender);
        waitUntil(() -> log.getSubmittedCount() >= HttpConnection.MAX_PIPELINED_COMMANDS);
        assertThat(waitForStableSubmittedCount()).isLessThan(requestCount);
        log.releaseResults();
        for (int index = 0; index < requestCount; index++) {
            assertThat(client.readResponse().status()).isEqualTo(200);
        }
        sender.get();
        waitUntilNoMemoryIsCounted();
    }

    @Test
    void reportsReadinessAndMetrics() throws IOException {
        assertThat(client.sendRequest(formatPost(holdJson)).status()).isEqualTo(200);
        assertThat(client.sendRequest(formatGet("/health/ready")).status()).isEqualTo(200);
        log.state = LogStatus.State.CATCHING_UP;
        assertThat(client.sendRequest(formatGet("/health/ready")))
                .extracting(Response::status, Response::body)
                .containsExactly(503, "{\"state\":\"CATCHING_UP\"}");
        String text = client.sendRequest(formatGet("/metrics")).body();
        for (Metric metric : Metric.values()) {
            String type = metric.name().endsWith("_TOTAL") ? "counter" : "gauge";
            assertThat(text)
                    .contains("# TYPE seatlog_"
                            + metric.name().toLowerCase(Locale.ROOT).replace("_micros", "_seconds") + " " + type);
        }
        assertThat(text)
                .contains(
                        "seatlog_recoveries_total 7.0",
                        "seatlog_ready 0.0",
                        "seatlog_execution_lag_seconds 0.2\n",
                        "seatlog_request_duration_seconds_count{outcome=\"executed\"} 1\n",
                        "seatlog_request_duration_seconds_count{outcome=\"refused\"} 0\n",
                        "jvm_memory_used_bytes");
    }
}
