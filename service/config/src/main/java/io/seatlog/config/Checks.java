package io.seatlog.config;

/** Builds validation errors in one format: key, value, expectation. */
final class Checks {
    private Checks() {}

    static IllegalArgumentException createError(String key, Object value, String expected) {
        String text = value instanceof String ? "\"" + value + "\"" : value.toString();
        return new IllegalArgumentException(key + " = " + text + ": expected " + expected);
    }

    static void checkRange(String key, long value, long minimum, long maximum) {
        if (value < minimum || value > maximum) {
            throw createError(key, value, "an integer from " + minimum + " to " + maximum);
        }
    }
}
