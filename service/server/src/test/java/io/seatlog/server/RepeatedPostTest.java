package io.seatlog.server;

import static io.seatlog.server.HttpTestClient.formatPost;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A POST with the headers of an earlier one bypasses the decoder, and must get the response of a connection's first request. */
class RepeatedPostTest extends FrontEndFixture {
    /** Each replaces a part of a valid request. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "Content-Length: =>Content-Length: -",
                "Content-Length: =>Content-Length: +",
                "Content-Length: =>Content-Length: 00",
                "Content-Length: =>Content-Length: 1, ",
                "Content-Length: =>Content-Length: 99999999999",
                "Content-Length: =>Content-Length: 2\r\nContent-Length: ",
                "Content-Length: =>Origin: http://example.com\r\nContent-Length: ",
                "Content-Length: =>Connection: close\r\nContent-Length: ",
                "localhost=>example.com",
                "/v1/commands=>/v1/commands?x=1",
                "/v1/commands=>/v1/unknown",
                "/v1/commands=>http://example.com/v1/commands",
                "/v1/commands=>/v1/carts/1/release",
                "HTTP/1.1=>HTTP/1.0",
                "POST=>PUT",
                "release=>reserve"
            })
    void secondRequestGetsTheResponseOfAFirstOne(String replacement) throws IOException {
        String[] texts = replacement.split("=>", -1);
        String request = formatRelease(createRequestId(), 1).replace(texts[0], texts[1]);

        try (var first = new HttpTestClient(frontEnd.getHttpPort());
                var second = new HttpTestClient(frontEnd.getHttpPort())) {
            assertThat(second.sendRequest(formatRelease(createRequestId(), 1)).status())
                    .isEqualTo(200);
            assertThat(second.sendRequest(request)).isEqualTo(first.sendRequest(request));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"Content-Encoding: gzip", "Content-Type: text/xml"})
    void repeatedBodyOfAnotherFormatGets415(String header) throws IOException {
        String request = "POST /v1/commands HTTP/1.1\r\nHost: localhost\r\n%s\r\nContent-Length: 4\r\n\r\n<a/>"
                .formatted(header);
        try (var client = new HttpTestClient(frontEnd.getHttpPort())) {
            assertThat(client.sendRequest(request).status()).isEqualTo(415);
            assertThat(client.sendRequest(request).status())
                    .as("the repetition")
                    .isEqualTo(415);
        }
    }

    @Test
    void responsesKeepTheOrderOfRequestsThatArriveInAnyPieces() throws Exception {
        var random = new SplittableRandom(1);
        List<String> expectedTexts = new ArrayList<>();
        var text = new StringBuilder();
        for (int index = 0; index < 300; index++) {
            String requestId = createRequestId();
            String request = formatRelease(requestId, random.nextInt(1, 2_000));
            // This body is no request.
            boolean isNested = random.nextInt(10) == 0;
            text.append(isNested ? formatPost(request) : request);
            expectedTexts.add(isNested ? "is not valid JSON" : requestId);
        }

        try (var client = new HttpTestClient(frontEnd.getHttpPort())) {
            for (int start = 0; start < text.length(); Thread.sleep(1)) {
                int end = Math.min(text.length(), start + 1 + random.nextInt(800));
                client.sendText(text.substring(start, end));
                start = end;
            }
            for (String expectedText : expectedTexts) {
                assertThat(client.readResponse().body()).contains(expectedText);
            }
        }
    }

    private static String formatRelease(String requestId, int owner) {
        return formatPost("{\"requestId\":\"%s\",\"operation\":\"release\",\"seats\":[1],\"owner\":%d}"
                .formatted(requestId, owner));
    }
}
