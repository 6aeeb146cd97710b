package io.seatlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.server.HttpTestClient.Response;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In the parameters, a semicolon separates headers. */
class OriginPolicyTest extends FrontEndFixture {
    private final String holdRequest = HttpTestClient.formatPost(
            "{\"requestId\": \"%s\", \"operation\": \"hold\", \"seats\": [1], \"owner\": 1, \"ttlMs\": 1000}"
                    .formatted(createRequestId()));

    private Response sendRequest(String request, String headers) throws IOException {
        try (var client = new HttpTestClient(frontEnd.getHttpPort())) {
            return client.sendRequest(request.replace("Host: localhost", headers.replace(";", "\r\n")));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "Host: localhost:7000;Origin: https://other.example, Origin, https://other.example",
        "Host: localhost:7000;Origin: http://localhost:8080, Origin, http://localhost:8080",
        "Host: localhost:7000;Origin: null, Origin, null",
        "Host: localhost:7000;Sec-Fetch-Site: same-site, Sec-Fetch-Site, same-site",
        "Host: localhost:7000;Sec-Fetch-Site: cross-site;Sec-Fetch-Dest: document, Sec-Fetch-Site, cross-site",
        "Host: other.example:7000;Origin: http://other.example:7000;Sec-Fetch-Site: same-origin, Host, other.example",
        "Host: 127.0.0.1.other.example, Host, 127.0.0.1.other.example",
        "Host: localhost.other.example, Host, localhost.other.example",
        "Host: 0.0.0.0:7000, Host, 0.0.0.0",
        "Host: [::1, Host, [::1"
    })
    void refusesACommandFromAnotherOriginOrForAnotherHost(String headers, String field, String value)
            throws IOException {
        Response response = sendRequest(holdRequest, headers);

        assertThat(response.status()).isEqualTo(403);
        assertThat(response.body()).contains(field + " is ", value);
        assertThat(log.getSubmittedCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Host: 127.0.0.1:7000;Content-Type: application/x-www-form-urlencoded",
                "Host: 127.0.0.2",
                "Host: LocalHost:7000",
                "Host: [::1]:7000",
                "Host: ::1",
                "Host: localhost:7000;Origin: http://localhost:7000",
                "Host: localhost:7000;Origin: https://proxy.example;Sec-Fetch-Site: same-origin"
            })
    void acceptsProgramsAndTheSameOrigin(String headers) throws IOException {
        assertThat(sendRequest(holdRequest, headers).status()).isEqualTo(200);
    }

    /** This front end has no live page, so an accepted request for it gets 404. */
    @ParameterizedTest
    @CsvSource({
        "/, cross-site, document, 404",
        "/, cross-site, iframe, 403",
        "/v1/seats/1, cross-site, image, 403",
        "/metrics, cross-site, document, 200",
        "/v1/seats/1, none, document, 200"
    })
    void anotherSiteCanOnlyLink(String path, String site, String destination, int expectedStatus) throws IOException {
        String headers = "Host: localhost;Sec-Fetch-Site: " + site + ";Sec-Fetch-Dest: " + destination;

        assertThat(sendRequest(HttpTestClient.formatGet(path), headers).status())
                .isEqualTo(expectedStatus);
    }
}
