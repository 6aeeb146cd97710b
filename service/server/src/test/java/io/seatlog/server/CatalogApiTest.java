package io.seatlog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.grpc.stub.BlockingClientCall;
import io.seatlog.api.CatalogGrpc;
import io.seatlog.api.CatalogRequest;
import io.seatlog.api.CatalogRequestBatch;
import io.seatlog.api.CatalogResponseBatch;
import io.seatlog.api.Status;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Outcome;
import io.seatlog.mapping.RequestMapper;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Commands on events and carts over HTTP, unary gRPC and streams. */
@Tag("slow")
class CatalogApiTest extends FrontEndFixture {
    private static final String EVENT =
            "'state': 'OPEN', 'sections': [{'kind': 'SEATED', 'capacity': 400, 'rowLength': 20}]";
    private static final CatalogRequest CREATE_EVENT =
            RequestMapper.toRequest(new CatalogCommand.CreateEvent(7, List.of(Section.createSeated(400, 20))));

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            events           | 'eventId': 7, 'state': 'OPEN', 'sections': []              | sections has 0 elements
            events           | 'eventId': 7, 'sections': [{'kind': 'general', 'capacity': 1}] | state is missing
            events           | 'eventId': 7, 'state': 'SOON'                              | state is the string 'SOON'
            events           | 'eventId': 7, 'state': 'OPEN', 'sections': [{'kind': 'SEATED', 'capacity': 9, 'rowLength': -1}] | sections[0].rowLength is -1
            events           | 'eventId': 7, 'state': 'OPEN', 'sections': [{'rows': 3}]   | sections[0] has the unknown field 'rows'
            events/x/close   | 'version': 1                                               | eventId is 'x'
            events/7/close   | 'eventId': 8                                               | eventId is the number '8'; expected 7
            events/7/block   | 'items': [{'section': 0, 'count': 1}]                      | channel is ''
            carts/0/purchase | 'owner': 42, 'events': [7]                                 | cartId is 0
            carts/9/purchase | 'owner': 42, 'events': 7                                   | events is the number '7'; expected an array
            carts/9/purchase | 'owner': 4.2, 'events': [7]                                | owner is the number '4.2'
            carts/9/purchase | 'owner': 9223372036854775808, 'events': [7]                | owner is the number '9223372036854775808'
            carts/9/purchase | 'owner': 42, 'events': [7], 'ttlMs': 5                     | body has the unknown field 'ttlMs'
            carts/9/transfer | 'owner': 42, 'events': [7], 'newOwner': 43                 | version is 0
            carts/9/hold     | 'owner': 42, 'items': [{'event': 7, 'section': 0, 'count': 1}] | ttlMs is 0
            carts/9/hold     | 'owner': 42, 'ttlMs': 5, 'items': [{'event': 7, 'count': 1}]   | items[0].section is missing
            carts/9/hold     | 'owner': 42, 'ttlMs': 5, 'items': [null]                   | items[0] is the null
            carts/9/hold     | 'owner': 42, 'ttlMs': 5, 'items': [{'event': 7, 'section': 0, 'count': 1, 'firstSeat': -1}] | items[0].firstSeat is -1
            carts/9/hold?x=1 | 'owner': 42                                                | parameter is 'x'
            """)
    void invalidRequestNamesItsFieldAndValueAndIsNotSubmitted(String path, String fields, String message)
            throws IOException {
        HttpTestClient.Response response = post(path, fields);

        assertThat(response.status()).isEqualTo(400);
        assertThat(response.body().replace("\\\"", "'")).startsWith("{\"error\":\"" + message);
        assertThat(log.getSubmittedCount()).isZero();
    }

    @Test
    void jsonKeepsIdsThatAJavaScriptNumberWouldRound() throws IOException {
        post("events", "'eventId': '9007199254740993', " + EVENT);
        post(
                "carts/9223372036854775807/hold",
                "'owner': 9007199254740991, 'ttlMs': 60000,"
                        + " 'items': [{'event': 9007199254740993, 'section': 0, 'count': 2}]");

        assertThat(get("carts/9223372036854775807?owner=9007199254740991&events=9007199254740993")
                        .body())
                .startsWith("{\"cartId\":\"9223372036854775807\",\"owner\":9007199254740991,\"state\":\"HELD\"")
                .contains("{\"event\":\"9007199254740993\",\"section\":0,\"firstSeat\":0,\"count\":2}");
    }

    @Test
    void cartIsReadOnlyWithItsOwnerAndEvents() throws IOException {
        post("events", "'eventId': 7, " + EVENT);
        post("events", "'eventId': 8, " + EVENT);
        post("carts/9/hold", "'owner': 42, 'ttlMs': 60000, 'items': [{'event': 7, 'section': 0, 'count': 2}]");

        assertThat(get("carts/9?owner=42&events=8,7").status()).isEqualTo(200);
        assertThat(get("carts/9?owner=43&events=7").status()).isEqualTo(404);
        assertThat(get("carts/10?owner=42&events=7").status()).isEqualTo(404);
        assertThat(get("carts/9?owner=42&events=8").body()).contains("events is [8]; expected all events of cart 9");
        assertThat(get("carts/9?events=7").body()).contains("owner is missing");
    }

    @ParameterizedTest
    @CsvSource({
        "OVERLOADED, 429, RESOURCE_EXHAUSTED",
        "NO_QUORUM, 503, UNAVAILABLE",
        "OUTCOME_UNKNOWN, 504, DEADLINE_EXCEEDED"
    })
    void refusalAndUnknownOutcomeStayDistinct(Outcome outcome, int httpStatus, String readCode) throws IOException {
        log.forcedOutcome = outcome;
        var catalog = CatalogGrpc.newBlockingStub(channel);

        HttpTestClient.Response response = post("events/7/close", "'version': 1");
        assertThat(response.status()).isEqualTo(httpStatus);
        assertThat(response.body()).contains("\"status\":\"" + outcome + "\"");
        assertThat(response.headers().containsKey("Retry-After")).isEqualTo(outcome != Outcome.OUTCOME_UNKNOWN);
        assertThat(get("carts/9?owner=42&events=7").status()).isEqualTo(httpStatus);
        assertThat(catalog.submit(addRequestId(CREATE_EVENT)).getStatus().name())
                .isEqualTo(outcome.name());
        assertThatThrownBy(
                        () -> catalog.getCart(RequestMapper.toRequest(new CatalogCommand.ReadCart(9, 42, List.of(7L)))
                                .getReadCart()))
                .hasMessageStartingWith(readCode);
    }

    @Test
    void unaryRetryReturnsTheFirstResultAndAnErrorHasTheProtobufName() {
        var catalog = CatalogGrpc.newBlockingStub(channel);
        CatalogRequest request = addRequestId(CREATE_EVENT);

        assertThat(catalog.submit(request))
                .isEqualTo(catalog.submit(request))
                .matches(response -> response.getStatus() == Status.OK
                        && response.getRequestId().equals(request.getRequestId()));
        assertThat(catalog.submit(addRequestId(CREATE_EVENT)).getStatus()).isEqualTo(Status.EVENT_EXISTS);
        assertThatThrownBy(() -> catalog.submit(addRequestId(CatalogRequest.newBuilder()
                        .setCloseEvent(CatalogRequest.ChangeEvent.getDefaultInstance())
                        .build())))
                .hasMessageStartingWith("INVALID_ARGUMENT: event_id is 0;");
        assertThatThrownBy(() -> catalog.submit(CREATE_EVENT))
                .hasMessageStartingWith("INVALID_ARGUMENT: request_id is \"\"");
    }

    @Test
    void invalidRequestsOfAStreamFailAlone() throws Exception {
        CatalogRequestBatch.Builder batch = createBatch(List.of(
                        CREATE_EVENT,
                        CatalogRequest.getDefaultInstance(),
                        createHold(9, List.of(Item.ofCount(7, 0, 3)))))
                .setRequestIds(createRequestIds(4))
                .setUnknownFields(UnknownFieldSet.newBuilder()
                        .addField(
                                CatalogRequestBatch.REQUESTS_FIELD_NUMBER,
                                UnknownFieldSet.Field.newBuilder()
                                        .addLengthDelimited(ByteString.copyFrom(new byte[] {-1}))
                                        .build())
                        .build());

        List<CatalogResponseBatch> messages = runStream(batch);

        assertThat(listStatuses(messages)).containsExactly(Status.OK, Status.INVALID, Status.OK, Status.INVALID);
        assertThat(messages.getFirst().getErrorsList())
                .satisfiesExactly(
                        error -> assertThat(error).startsWith("command is missing"),
                        error -> assertThat(error).startsWith("request is malformed"));
        assertThat(messages)
                .flatMap(CatalogResponseBatch::getResponsesList)
                .anyMatch(response ->
                        response.getItemsCount() == 1 && response.getItems(0).hasFirstSeat());
    }

    @Test
    void batchWithoutOneRequestIdPerRequestEndsTheStream() {
        assertThatThrownBy(() -> runStream(createBatch(List.of(CREATE_EVENT)).setRequestIds(createRequestIds(2))))
                .hasMessageContaining("request_ids has length 32; expected 16");
        assertThatThrownBy(() -> runStream(CatalogRequestBatch.newBuilder()
                        .addAllRequests(Collections.nCopies(100_000, CatalogRequest.getDefaultInstance()))))
                .hasMessageContaining("expected one per request ID");
        assertThat(log.getSubmittedCount()).isZero();
    }

    @Test
    void overloadedReplicaRefusesABatchWithoutSubmittingIt() throws Exception {
        log.state = LogStatus.State.OVERLOADED;

        assertThat(listStatuses(runStream(createBatch(List.of(CREATE_EVENT, CREATE_EVENT)))))
                .containsExactly(Status.OVERLOADED, Status.OVERLOADED);
        assertThat(log.getSubmittedCount()).isZero();
    }

    @Test
    void largeResultsAreSplitBelowTheDefaultMessageLimit() throws Exception {
        List<Item> items = IntStream.range(0, 256)
                .mapToObj(seat -> Item.ofSeats(7, 0, seat, 1))
                .toList();
        List<CatalogRequest> requests = new ArrayList<>(List.of(CREATE_EVENT, createHold(9, items)));
        requests.addAll(
                Collections.nCopies(4_000, RequestMapper.toRequest(new CatalogCommand.ReadCart(9, 42, List.of(7L)))));

        List<CatalogResponseBatch> messages = runStream(createBatch(requests));

        assertThat(listStatuses(messages)).hasSize(requests.size()).containsOnly(Status.OK);
        assertThat(messages.stream()
                        .mapToInt(CatalogResponseBatch::getSerializedSize)
                        .summaryStatistics())
                .matches(sizes -> sizes.getSum() > 8 << 20 && sizes.getMax() < 2 << 20);
    }

    private List<CatalogResponseBatch> runStream(CatalogRequestBatch.Builder batch) throws Exception {
        BlockingClientCall<CatalogRequestBatch, CatalogResponseBatch> call =
                CatalogGrpc.newBlockingV2Stub(channel).submitStream();
        call.write(batch.build());
        call.halfClose();
        List<CatalogResponseBatch> messages = new ArrayList<>();
        while (call.hasNext()) {
            messages.add(call.read());
        }
        return messages;
    }

    private static List<Status> listStatuses(List<CatalogResponseBatch> messages) {
        Map<Long, Status> statuses = new TreeMap<>();
        for (CatalogResponseBatch message : messages) {
            assertThat(message.getResponsesCount()).isEqualTo(message.getSequencesCount());
            for (int index = 0; index < message.getSequencesCount(); index++) {
                assertThat(statuses.put(message.getSequences(index), message.getStatuses(index)))
                        .isNull();
            }
        }
        return List.copyOf(statuses.values());
    }

    private static CatalogRequest createHold(long cartId, List<Item> items) {
        return RequestMapper.toRequest(new CatalogCommand.Hold(cartId, 42, 60_000, items));
    }

    private static CatalogRequestBatch.Builder createBatch(List<CatalogRequest> requests) {
        return CatalogRequestBatch.newBuilder()
                .addAllRequests(requests)
                .setRequestIds(createRequestIds(requests.size()));
    }

    private static ByteString createRequestIds(int count) {
        ByteBuffer requestIds = ByteBuffer.allocate(16 * count);
        while (requestIds.hasRemaining()) {
            UUID requestId = UUID.fromString(createRequestId());
            requestIds.putLong(requestId.getMostSignificantBits()).putLong(requestId.getLeastSignificantBits());
        }
        return ByteString.copyFrom(requestIds.flip());
    }

    private static CatalogRequest addRequestId(CatalogRequest request) {
        return request.toBuilder().setRequestId(createRequestId()).build();
    }

    /** @param fields JSON with single quotes */
    private HttpTestClient.Response post(String path, String fields) throws IOException {
        String body = ("{'requestId': '" + createRequestId() + "', " + fields + "}").replace('\'', '"');
        return sendRequest(HttpTestClient.formatPost(body).replaceFirst("commands", path));
    }

    private HttpTestClient.Response get(String path) throws IOException {
        return sendRequest(HttpTestClient.formatGet("/v1/" + path));
    }

    private HttpTestClient.Response sendRequest(String text) throws IOException {
        try (var client = new HttpTestClient(frontEnd.getHttpPort())) {
            return client.sendRequest(text);
        }
    }
}
