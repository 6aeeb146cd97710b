package io.seatlog.server.catalog;

import static io.seatlog.server.http.JsonCodec.createTypeError;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.MessageOrBuilder;
import io.seatlog.api.CartItem;
import io.seatlog.api.SectionMapInfo;
import io.seatlog.server.http.JsonCodec;
import io.seatlog.server.submission.InvalidInputException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.io.SerializedString;
import tools.jackson.databind.JsonNode;

/**
 * Converts between JSON and the messages of catalog.proto. Unlike protobuf's JSON mapping, it writes a 64-bit value as a
 * string only if a JavaScript number would round it, and its errors name the field and the value.
 */
public final class CatalogJson {
    static final String SEAT_LETTERS = "FHSB";

    /** Other lists are left out while they are empty. */
    private static final Set<String> PERMANENT_LISTS = Set.of("carts", "sections");

    /** The default of 0 is valid, so an omission would select the wrong seats. */
    private static final String REQUIRED_FIELD = "section";

    private static final SerializedString EVENT_NAME = new SerializedString("event");
    private static final SerializedString SECTION_NAME = new SerializedString("section");
    private static final SerializedString FIRST_SEAT_NAME = new SerializedString("firstSeat");
    private static final SerializedString COUNT_NAME = new SerializedString("count");

    private CatalogJson() {}

    /**
     * Sets the fields of {@code message} that {@code object} has.
     *
     * @param path the position of {@code object} in the body, such as {@code items[0]}, or empty
     */
    static void mergeObject(String path, JsonNode object, Message.Builder message) throws InvalidInputException {
        if (!object.isObject()) {
            throw createTypeError(path, object, "a JSON object");
        }
        String prefix = path.isEmpty() ? "" : path + ".";
        for (Map.Entry<String, JsonNode> property : object.properties()) {
            FieldDescriptor field = findField(message, property.getKey());
            JsonNode value = property.getValue();
            if (field == null) {
                throw JsonCodec.createUnknownFieldError(
                        path.isEmpty() ? "body" : path,
                        property,
                        message.getDescriptorForType().getFields().stream()
                                .map(FieldDescriptor::getJsonName)
                                .toList());
            }
            String name = prefix + property.getKey();
            if (value.isNull()) {
                continue;
            }
            if (!field.isRepeated()) {
                message.setField(field, parseValue(name, value, field, message));
            } else if (value.isArray()) {
                for (int index = 0; index < value.size(); index++) {
                    message.addRepeatedField(
                            field, parseValue(name + "[" + index + "]", value.get(index), field, message));
                }
            } else {
                throw createTypeError(name, value, "an array");
            }
        }
        if (!object.hasNonNull(REQUIRED_FIELD) && findField(message, REQUIRED_FIELD) != null) {
            throw new InvalidInputException(prefix + REQUIRED_FIELD, "is missing");
        }
    }

    private static @Nullable FieldDescriptor findField(Message.Builder message, String jsonName) {
        for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
            if (field.getJsonName().equals(jsonName)) {
                return field;
            }
        }
        return null;
    }

    private static Object parseValue(String name, JsonNode value, FieldDescriptor field, Message.Builder parent)
            throws InvalidInputException {
        return switch (field.getJavaType()) {
            case LONG ->
                value.isString()
                        ? InvalidInputException.parseLong(name, value.stringValue())
                        : JsonCodec.convertToLong(name, value);
            case INT -> {
                if (!value.isInt()) {
                    throw createTypeError(name, value, "a 32-bit integer");
                }
                yield value.intValue();
            }
            case STRING -> {
                // A channel may be a number.
                if (!value.isString() && !value.isIntegralNumber()) {
                    throw createTypeError(name, value, "a string");
                }
                yield value.asString();
            }
            case BOOLEAN -> {
                if (!value.isBoolean()) {
                    throw createTypeError(name, value, "true or false");
                }
                yield value.booleanValue();
            }
            case ENUM -> parseConstant(name, value, field);
            case MESSAGE -> {
                Message.Builder child = parent.newBuilderForField(field);
                mergeObject(name, value, child);
                yield child.build();
            }
            default -> throw new IllegalArgumentException("field " + field + " has no JSON form");
        };
    }

    private static EnumValueDescriptor parseConstant(String name, JsonNode value, FieldDescriptor field)
            throws InvalidInputException {
        List<String> names = new ArrayList<>();
        for (EnumValueDescriptor constant : field.getEnumType().getValues()) {
            if (constant.getNumber() != 0) {
                if (value.isString() && constant.getName().equalsIgnoreCase(value.stringValue())) {
                    return constant;
                }
                names.add(constant.getName());
            }
        }
        throw createTypeError(name, value, "one of " + names);
    }

    /** Returns one line, which ends in a line feed. */
    public static byte[] formatMessage(Message message) {
        return JsonCodec.formatObject(json -> writeFields(json, message));
    }

    public static void writeFields(JsonGenerator json, MessageOrBuilder message) {
        for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
            if (field.isRepeated()) {
                if (message.getRepeatedFieldCount(field) > 0 || PERMANENT_LISTS.contains(field.getName())) {
                    writeField(json, field, message.getField(field));
                }
            } else if (!field.hasPresence() || message.hasField(field)) {
                Object value = message.getField(field);
                json.writeName(field.getJsonName());
                writeValue(
                        json,
                        value instanceof ByteString && message instanceof SectionMapInfo map
                                ? formatSeatLetters(map)
                                : value);
            }
        }
    }

    public static void writeField(JsonGenerator json, FieldDescriptor field, Object value) {
        writeValue(json.writeName(field.getJsonName()), value);
    }

    private static void writeValue(JsonGenerator json, Object value) {
        switch (value) {
            case List<?> elements -> {
                json.writeStartArray();
                elements.forEach(element -> writeValue(json, element));
                json.writeEndArray();
            }
            case Long number -> JsonCodec.writeLong(json, number);
            case Boolean flag -> json.writeBoolean(flag);
            case Number number -> json.writeNumber(number.longValue());
            case String text -> json.writeString(text);
            case EnumValueDescriptor constant -> json.writeString(constant.getName());
            case CartItem item -> writeItem(json, item);
            case Message child -> {
                json.writeStartObject();
                writeFields(json, child);
                json.writeEndObject();
            }
            default -> throw new IllegalArgumentException(value.getClass() + " has no JSON form");
        }
    }

    /** A cart can have dozens, and reflection would take most of its response's time. */
    private static void writeItem(JsonGenerator json, CartItem item) {
        json.writeStartObject();
        JsonCodec.writeLong(json.writeName(EVENT_NAME), item.getEvent());
        json.writeName(SECTION_NAME).writeNumber(item.getSection());
        if (item.hasFirstSeat()) {
            json.writeName(FIRST_SEAT_NAME).writeNumber(item.getFirstSeat());
        }
        json.writeName(COUNT_NAME).writeNumber(item.getCount());
        json.writeEndObject();
    }

    /** Returns one letter per seat: F for free, H for held, S for sold and B for blocked. */
    public static String formatSeatLetters(SectionMapInfo map) {
        byte[] states = map.getStates().toByteArray();
        char[] letters = new char[states.length == 0 ? 0 : map.getSummary().getCapacity()];
        for (int seat = 0; seat < letters.length; seat++) {
            letters[seat] = SEAT_LETTERS.charAt((states[seat / 4] >> (2 * (seat % 4))) & 3);
        }
        return new String(letters);
    }
}
