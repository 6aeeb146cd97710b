package io.seatlog.config;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/** Typed access to one TOML table. It records the keys that were asked for, and rejects all others. */
final class TomlTable {
    private final JsonNode node;
    private final String keyPrefix;
    private final Set<String> knownKeys = new LinkedHashSet<>();

    TomlTable(JsonNode node, String keyPrefix) {
        this.node = node;
        this.keyPrefix = keyPrefix;
    }

    Optional<String> findString(String key) {
        return findNode(key, JsonNode::isString, "a string in quotes").map(JsonNode::stringValue);
    }

    Optional<List<String>> findStrings(String key) {
        return findNode(
                        key,
                        value -> value.isArray() && value.valueStream().allMatch(JsonNode::isString),
                        "a list of strings")
                .map(array -> array.valueStream().map(JsonNode::stringValue).toList());
    }

    Optional<Integer> findInt(String key) {
        return findNode(key, JsonNode::isInt, "a 32-bit integer without quotes").map(JsonNode::intValue);
    }

    Optional<Long> findLong(String key) {
        return findNode(key, value -> value.isInt() || value.isLong(), "an integer without quotes")
                .map(JsonNode::longValue);
    }

    Optional<Double> findDouble(String key) {
        return findNode(key, JsonNode::isNumber, "a number without quotes")
                .map(value -> value.numberValue().doubleValue());
    }

    Optional<TomlTable> findTable(String key) {
        return findNode(key, JsonNode::isObject, "a table").map(value -> new TomlTable(value, keyPrefix + key + "."));
    }

    List<TomlTable> findTables(String key) {
        var tables = new ArrayList<TomlTable>();
        findNode(
                        key,
                        value -> value.isArray() && value.valueStream().allMatch(JsonNode::isObject),
                        "[[" + key + "]] tables")
                .ifPresent(array -> array.forEach(
                        element -> tables.add(new TomlTable(element, keyPrefix + key + "[" + tables.size() + "]."))));
        return tables;
    }

    <T> T requireValue(String key, Optional<T> value) {
        return value.orElseThrow(() -> new IllegalArgumentException(keyPrefix + key + " is missing"));
    }

    /** Call this before {@link #requireValue}, so that a misspelled key is reported as such. */
    void rejectUnknownKeys() {
        for (var property : node.properties()) {
            if (!knownKeys.contains(property.getKey())) {
                throw new IllegalArgumentException(
                        "unknown key " + keyPrefix + property.getKey() + " = " + property.getValue()
                                + ": expected one of " + knownKeys + describeMisplacement(property.getKey()));
            }
        }
    }

    /** TOML assigns a line that is appended to the file to the last table. */
    private static String describeMisplacement(String key) {
        boolean isSetting = Arrays.stream(Setting.values())
                .anyMatch(setting -> setting.getKey().equals(key));
        return isSetting ? "; move " + key + " above the first [table]" : "";
    }

    private Optional<JsonNode> findNode(String key, Predicate<JsonNode> hasType, String expected) {
        knownKeys.add(key);
        JsonNode value = node.get(key);
        if (value != null && !hasType.test(value)) {
            throw Checks.createError(keyPrefix + key, value, expected);
        }
        return Optional.ofNullable(value);
    }
}
