package io.seatlog.server;

/** A request that is invalid and changed nothing. It has no stack trace, because a client can cause one per command. */
final class InvalidInputException extends Exception {
    private static final int MAX_QUOTED_CHARACTERS = 64;

    private final String field;
    private final String problem;

    InvalidInputException(String field, String problem) {
        super(field + " " + problem, null, false, false);
        this.field = field;
        this.problem = problem;
    }

    InvalidInputException(String field, Object value, String expected) {
        this(field, "is " + value + "; expected " + expected);
    }

    /** Returns client-supplied text in quotes, truncated to bound the message length. */
    static String quoteText(String text) {
        return text.length() <= MAX_QUOTED_CHARACTERS
                ? "\"" + text + "\""
                : "\"" + text.substring(0, MAX_QUOTED_CHARACTERS) + "...\"";
    }

    /** Returns the message with the field name of the protocol buffer. */
    String getProtoMessage() {
        return field + " " + problem;
    }

    /** Returns the message with the field name of the JSON API. */
    String getJsonMessage() {
        return field.replace("request_id", "requestId").replace("ttl_ms", "ttlMs") + " " + problem;
    }
}
