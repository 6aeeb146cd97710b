package io.seatlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.seatlog.api.CatalogRequest;
import io.seatlog.api.Command;
import io.seatlog.api.Ownership;
import io.seatlog.api.Status;
import io.seatlog.server.http.Route;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Compares openapi.yaml with a replica's routes, its responses and the protocol buffers. */
@Timeout(90)
@Tag("slow")
class OpenApiTest {
    private static final JsonNode DOCUMENT = new YAMLMapper().readTree(Path.of("../api/src/main/openapi/openapi.yaml"));
    private static final String JSON = "application/json";

    @TempDir
    static Path directory;

    private static SingleReplica replica;

    private record Operation(String method, String path, JsonNode definition, List<JsonNode> parameters) {
        JsonNode getSuccess() {
            return resolveReference(definition.at("/responses/200"));
        }

        JsonNode getBody() {
            return definition.at("/requestBody/content").path(JSON);
        }

        List<String> listParameterNames(String location) {
            return parameters.stream()
                    .filter(parameter -> parameter.get("in").asString().equals(location))
                    .map(parameter -> parameter.get("name").asString())
                    .toList();
        }
    }

    private record Signature(
            String method, String path, Set<String> queryParameters, Set<String> scopes, String cacheDirective) {}

    @BeforeAll
    static void startReplica() throws Exception {
        replica = new SingleReplica(directory, false);
    }

    @AfterAll
    static void stopReplica() {
        replica.close();
    }

    private static JsonNode resolveReference(JsonNode node) {
        return node.has("$ref")
                ? DOCUMENT.requiredAt(node.get("$ref").asString().substring(1))
                : node;
    }

    private static List<Operation> listOperations() {
        List<Operation> operations = new ArrayList<>();
        DOCUMENT.get("paths")
                .forEachEntry((path, item) -> item.forEachEntry((method, definition) -> {
                    if (!method.equals("parameters")) {
                        List<JsonNode> parameters = Stream.of(item, definition)
                                .flatMap(owner -> owner.path("parameters").valueStream())
                                .map(OpenApiTest::resolveReference)
                                .toList();
                        operations.add(new Operation(method.toUpperCase(Locale.ROOT), path, definition, parameters));
                    }
                }));
        return operations;
    }

    @Test
    void describesEveryRouteWithItsParametersScopesAndCaching() {
        List<Signature> served = replica.server.listRoutes().stream()
                .filter(route -> !isPartOfLivePage(route))
                .map(route -> new Signature(
                        route.method().name(),
                        route.pathTemplate(),
                        Set.copyOf(route.queryParameters()),
                        route.access().getScopes().stream().map(String::valueOf).collect(Collectors.toSet()),
                        route.cachePolicy().getDirective()))
                .toList();

        assertThat(listOperations())
                .map(operation -> new Signature(
                        operation.method(),
                        operation.path(),
                        Set.copyOf(operation.listParameterNames("query")),
                        operation
                                .definition()
                                .get("security")
                                .valueStream()
                                .map(alternative -> alternative.at("/token/0").asString())
                                .collect(Collectors.toSet()),
                        operation
                                .getSuccess()
                                .at("/headers/Cache-Control/schema/enum/0")
                                .asString("no-store")))
                .containsExactlyInAnyOrderElementsOf(served);
    }

    private static boolean isPartOfLivePage(Route route) {
        return route.pathTemplate().matches("/|/page/.*|/v1/overview");
    }

    @Test
    void schemasHaveTheFieldsOfTheirMessages() {
        Set<JsonNode> bodySchemas = new HashSet<>();
        for (Operation operation : listOperations()) {
            if (operation.method().equals("POST")) {
                JsonNode schema = resolveReference(operation.getBody().get("schema"));
                bodySchemas.add(schema);
                Set<String> expectedFields = listFields(schema);
                expectedFields.add("requestId");
                operation.listParameterNames("path").forEach(expectedFields::remove);
                assertThat(schema.get("properties").propertyNames())
                        .as(operation.path())
                        .hasSameElementsAs(expectedFields);
            }
        }
        DOCUMENT.at("/components/schemas").forEachEntry((name, schema) -> {
            if (schema.has("x-proto-message") && !bodySchemas.contains(schema)) {
                assertThat(schema.get("properties").propertyNames()).as(name).hasSameElementsAs(listFields(schema));
            }
        });
        assertThat(DOCUMENT.at("/components/schemas/Status/enum").valueStream().map(JsonNode::asString))
                .hasSameElementsAs(Arrays.stream(Status.values())
                        .map(Status::name)
                        .filter(name -> !name.matches(
                                "STATUS_UNSPECIFIED|UNRECOGNIZED|OVERLOADED|NO_QUORUM|OUTCOME_UNKNOWN|INVALID"))
                        .toList());
    }

    private static Set<String> listFields(JsonNode schema) {
        String name = "seatlog.v1." + schema.get("x-proto-message").asString();
        return Stream.of(Command.getDescriptor(), CatalogRequest.getDescriptor(), Ownership.getDescriptor())
                .flatMap(message -> message.getFile().getMessageTypes().stream())
                .flatMap(message -> Stream.concat(Stream.<Descriptor>of(message), message.getNestedTypes().stream()))
                .filter(message -> message.getFullName().equals(name))
                .flatMap(message -> message.getFields().stream())
                .map(FieldDescriptor::getJsonName)
                .collect(Collectors.toCollection(HashSet::new));
    }

    @Test
    void examplesRunAndTheirResponsesMatchTheSchemas() throws Exception {
        // The cart is sold and scanned by then.
        Map<String, String> expectedFailures =
                Map.of("releaseCart", "ALREADY_PURCHASED", "refundCart", "ALREADY_SCANNED");
        for (Operation operation : listOperations()) {
            String body = "";
            if (operation.getBody().has("example")) {
                assertMatchesSchema(
                        operation.path(),
                        operation.getBody().get("example"),
                        operation.getBody().get("schema"));
                body = ((ObjectNode) operation.getBody().get("example").deepCopy())
                        .put("requestId", FrontEndFixture.createRequestId())
                        .toString();
            }
            HttpResponse<String> response;
            do {
                response = replica.sendRequest(operation.method(), formatExampleTarget(operation), "", body);
            } while (Set.of(429, 503, 504).contains(response.statusCode()));

            assertThat(response.statusCode())
                    .as("%s: %s", operation.path(), response.body())
                    .isEqualTo(200);
            JsonNode success = operation.getSuccess();
            for (String header : success.path("headers").propertyNames()) {
                assertThat(response.headers().firstValue(header)).as(header).isPresent();
            }
            assertThat(response.headers().firstValue("content-type").orElseThrow())
                    .startsWith(
                            success.get("content").propertyNames().iterator().next());
            if (success.get("content").has(JSON)) {
                JsonNode value = JsonMapper.shared().readTree(response.body());
                assertMatchesSchema(
                        operation.path(),
                        value,
                        success.get("content").get(JSON).get("schema"));
                assertThat(value.path("status").asString("OK"))
                        .as(operation.path())
                        .isEqualTo(expectedFailures.getOrDefault(
                                operation.definition().get("operationId").asString(), "OK"));
            }
        }
    }

    @Test
    void acceptsEachMaximumAndRejectsTheNextValue(@TempDir Path ownDirectory) throws Exception {
        List<String> checkedNames = new ArrayList<>();
        try (var ownReplica = new SingleReplica(ownDirectory, false)) {
            for (Operation operation : listOperations()) {
                Map<String, JsonNode> schemas = new HashMap<>();
                operation
                        .parameters()
                        .forEach(parameter -> schemas.put(parameter.get("name").asString(), parameter.get("schema")));
                resolveReference(operation.getBody().path("schema"))
                        .path("properties")
                        .forEachEntry(schemas::put);
                schemas.values().removeIf(schema -> !schema.has("maximum"));
                for (var field : schemas.entrySet()) {
                    long maximum = field.getValue().get("maximum").asLong();
                    checkedNames.add(field.getKey());
                    assertThat(sendValue(ownReplica, operation, field.getKey(), maximum)
                                    .statusCode())
                            .as("%s of %s", field, operation.path())
                            .isEqualTo(200);
                    assertThat(sendValue(ownReplica, operation, field.getKey(), maximum + 1))
                            .as("%s of %s", field, operation.path())
                            .matches(response -> response.statusCode() == 400
                                    && response.body().contains(field.getKey()));
                }
            }
        }
        assertThat(checkedNames).contains("ttlMs", "expiriesMaxTtlMs", "limit");
    }

    /** Sends the operation's example with one other query parameter or field. */
    private static HttpResponse<String> sendValue(SingleReplica target, Operation operation, String name, long value)
            throws Exception {
        String path = formatExampleTarget(operation);
        String body = "";
        if (operation.getBody().has("example")) {
            body = ((ObjectNode) operation.getBody().get("example").deepCopy())
                    .put("requestId", FrontEndFixture.createRequestId())
                    .put(name, value)
                    .toString();
        } else {
            path += (path.contains("?") ? "&" : "?") + name + "=" + value;
        }
        HttpResponse<String> response;
        do {
            response = target.sendRequest(operation.method(), path, "", body);
        } while (Set.of(429, 503, 504).contains(response.statusCode()));
        return response;
    }

    private static String formatExampleTarget(Operation operation) {
        String path = operation.path();
        var query = new StringJoiner("&", "?", "").setEmptyValue("");
        for (JsonNode parameter : operation.parameters()) {
            String name = parameter.get("name").asString();
            String value = parameter.path("example").toString().replaceAll("[\"\\[\\]]", "");
            if (parameter.get("in").asString().equals("path")) {
                path = path.replace("{" + name + "}", value);
            } else if (parameter.has("example")) {
                query.add(name + "=" + value);
            }
        }
        return path + query;
    }

    /** Stricter than JSON Schema: a field that the schema omits fails, unless it permits others explicitly. */
    private static void assertMatchesSchema(String location, JsonNode value, JsonNode reference) {
        JsonNode schema = resolveReference(reference);
        if (schema.has("enum")) {
            assertThat(schema.get("enum").values()).as(location).contains(value);
            return;
        }
        String type = value.isIntegralNumber()
                ? "integer"
                : value.getNodeType().name().toLowerCase(Locale.ROOT);
        assertThat(schema.get("type").toString()).as(location).contains(type);
        if (value.isArray()) {
            value.forEach(element -> assertMatchesSchema(location + "[]", element, schema.get("items")));
        }
        schema.path("required")
                .forEach(name -> assertThat(value.propertyNames()).as(location).contains(name.asString()));
        value.forEachEntry((name, child) -> {
            if (schema.get("properties").has(name)) {
                assertMatchesSchema(
                        location + "." + name, child, schema.get("properties").get(name));
            } else {
                assertThat(schema.has("additionalProperties"))
                        .as("%s permits %s", location, name)
                        .isTrue();
            }
        });
    }
}
