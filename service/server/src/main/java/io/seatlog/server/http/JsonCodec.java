package io.seatlog.server.http;

import static io.seatlog.server.submission.InvalidInputException.quoteText;

import io.seatlog.api.Command;
import io.seatlog.api.Operation;
import io.seatlog.api.Result;
import io.seatlog.api.Seat;
import io.seatlog.server.submission.CommandEncoder;
import io.seatlog.server.submission.InvalidInputException;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Converts between JSON and the API's messages. Unlike protobuf's JSON mapping, it has 64-bit values as numbers below 2^53. */
public final class JsonCodec {
    public static final long MAX_SAFE_INTEGER = (1L << 53) - 1;

    private static final Pattern REPEATED_FIELD = Pattern.compile("Duplicate property \"(.*?)\"");
    private static final int CONTEXT_BYTES = 24;
    // The default buffer pool is one queue, on which the event loops would contend.
    private static final JsonMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    .recyclerPool(JsonRecyclerPools.threadLocalPool())
                    .build())
            .enable(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY, DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    private JsonCodec() {}

    /** Checks the fields' presence and types; {@link CommandEncoder} checks their values. */
    static Command parseCommand(byte[] body) throws InvalidInputException {
        Command command = CommandScanner.scanCommand(body);
        return command == null ? parseAnyCommand(body) : command;
    }

    static Command parseAnyCommand(byte[] body) throws InvalidInputException {
        JsonNode root = parseObject(body);
        for (Map.Entry<String, JsonNode> field : root.properties()) {
            if (!CommandScanner.COMMAND_FIELDS.contains(field.getKey())) {
                throw createUnknownFieldError("body", field, CommandScanner.COMMAND_FIELDS);
            }
        }
        var command = Command.newBuilder()
                .setRequestId(getString(root, "requestId"))
                .setOperation(parseOperation(getString(root, "operation")))
                .setOwner(parseOwner(getField(root, "owner")));
        JsonNode seats = getField(root, "seats");
        if (!seats.isArray()) {
            throw createTypeError("seats", seats, "an array");
        }
        for (JsonNode seat : seats) {
            if (!seat.isInt()) {
                throw createTypeError("seats[" + command.getSeatsCount() + "]", seat, "a 32-bit integer");
            }
            command.addSeats(seat.intValue());
        }
        if (root.hasNonNull("ttlMs")) {
            command.setTtlMs(convertToLong("ttlMs", root.path("ttlMs")));
        }
        return command.build();
    }

    public static ObjectNode parseObject(byte[] body) throws InvalidInputException {
        JsonNode root;
        try {
            root = MAPPER.readTree(body);
        } catch (JacksonException exception) {
            throw new InvalidInputException("body", "is not valid JSON" + describeSyntaxError(exception, body));
        }
        if (!(root instanceof ObjectNode object)) {
            throw createTypeError("body", root, "a JSON object");
        }
        return object;
    }

    public static InvalidInputException createUnknownFieldError(
            String parent, Map.Entry<String, JsonNode> field, List<String> knownFields) {
        return new InvalidInputException(
                parent,
                "has the unknown field " + quoteText(field.getKey()) + " with " + describeValue(field.getValue())
                        + "; expected only " + knownFields);
    }

    /** The parser's own messages name its classes and options. */
    private static String describeSyntaxError(JacksonException exception, byte[] body) {
        Matcher repeatedField = REPEATED_FIELD.matcher(exception.getOriginalMessage());
        if (repeatedField.lookingAt()) {
            return ": it repeats the field " + quoteText(repeatedField.group(1));
        }
        if (exception.getLocation() == null || exception.getLocation().getByteOffset() < 0) {
            return "";
        }
        int end = (int) Math.min(exception.getLocation().getByteOffset(), body.length);
        int start = Math.max(0, end - CONTEXT_BYTES);
        return " at byte " + end + ", after " + quoteText(new String(body, start, end - start, StandardCharsets.UTF_8));
    }

    private static Operation parseOperation(String name) throws InvalidInputException {
        var descriptor = Operation.getDescriptor().findValueByName(name.toUpperCase(Locale.ROOT));
        if (descriptor == null) {
            throw new InvalidInputException("operation", quoteText(name), CommandEncoder.OPERATION_NAMES);
        }
        return Operation.valueOf(descriptor);
    }

    private static JsonNode getField(JsonNode root, String field) throws InvalidInputException {
        JsonNode value = root.get(field);
        if (value == null) {
            throw new InvalidInputException(field, "is missing");
        }
        return value;
    }

    public static String getString(JsonNode root, String field) throws InvalidInputException {
        JsonNode value = getField(root, field);
        if (!value.isString()) {
            throw createTypeError(field, value, "a string");
        }
        return value.stringValue();
    }

    public static long convertToLong(String field, JsonNode value) throws InvalidInputException {
        if (!value.isInt() && !value.isLong()) {
            throw createTypeError(field, value, "a 64-bit integer");
        }
        return value.longValue();
    }

    public static InvalidInputException createTypeError(String field, JsonNode value, String expected) {
        return new InvalidInputException(field, describeValue(value), expected);
    }

    private static String describeValue(JsonNode value) {
        if (value.isMissingNode()) {
            return "empty";
        }
        String text = value.isString() ? value.stringValue() : value.toString();
        return "the " + value.getNodeType().name().toLowerCase(Locale.ROOT) + " " + quoteText(text);
    }

    static byte[] formatResult(Result result) {
        return formatObject(json -> {
            if (!result.getRequestId().isEmpty()) {
                json.writeStringProperty("requestId", result.getRequestId());
            }
            json.writeStringProperty("status", result.getStatus().name());
            writeOptional(json, "expiresAtMs", result.hasExpiresAtMs(), result.getExpiresAtMs());
            writeOptional(json, "failedSeat", result.hasFailedSeat(), result.getFailedSeat());
            writeOptional(json, "retryAfterMs", result.hasRetryAfterMs(), result.getRetryAfterMs());
        });
    }

    static byte[] formatSeat(Seat seat) {
        return formatObject(json -> {
            json.writeNumberProperty("seat", seat.getSeat());
            json.writeStringProperty("state", seat.getState().name());
            writeOptional(json, "owner", seat.hasOwner(), seat.getOwner());
            writeOptional(json, "expiresAtMs", seat.hasExpiresAtMs(), seat.getExpiresAtMs());
        });
    }

    static byte[] formatProperty(String name, String value) {
        return formatObject(json -> json.writeStringProperty(name, value));
    }

    private static void writeOptional(JsonGenerator json, String name, boolean present, long value) {
        if (present) {
            writeLong(json.writeName(name), value);
        }
    }

    /** Writes a string if a JavaScript number would round {@code value}. */
    public static void writeLong(JsonGenerator json, long value) {
        if (value > MAX_SAFE_INTEGER) {
            json.writeString(Long.toString(value));
        } else {
            json.writeNumber(value);
        }
    }

    /** Accepts what {@link #writeLong} writes. */
    private static long parseOwner(JsonNode value) throws InvalidInputException {
        return value.isString()
                ? InvalidInputException.parseLong("owner", value.stringValue())
                : convertToLong("owner", value);
    }

    public static byte[] formatObject(Consumer<JsonGenerator> writeProperties) {
        var output = new ByteArrayOutputStream(128);
        try (JsonGenerator json = MAPPER.createGenerator(output)) {
            json.writeStartObject();
            writeProperties.accept(json);
            json.writeEndObject();
        }
        output.write('\n');
        return output.toByteArray();
    }
}
