package io.seatlog.server.submission;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.Locale;
import java.util.regex.Pattern;

/** A request that is invalid and changed nothing. It has no stack trace, because a client can cause one per command. */
public final class InvalidInputException extends Exception {
    private static final int MAX_QUOTED_CHARACTERS = 64;
    private static final Pattern WORD_START = Pattern.compile("_([a-z])");

    private final String field;
    private final String problem;
    private boolean isBeyondCapacity;

    public InvalidInputException(String field, String problem) {
        super(field + " " + problem, null, false, false);
        this.field = field;
        this.problem = problem;
    }

    public InvalidInputException(String field, Object value, String expected) {
        this(field, "is " + value + "; expected " + expected);
    }

    /** Returns the error for a numbered seat outside {@code seatCount}, the capacity that this process knows. */
    public static InvalidInputException createSeatError(String field, int seat, int seatCount) {
        var error = new InvalidInputException(field, seat, "a seat from 0 to " + (seatCount - 1));
        error.isBeyondCapacity = seat >= seatCount;
        return error;
    }

    /** Whether a later epoch can have made the request valid, so that an outdated replica must refuse it instead. */
    public boolean isBeyondCapacity() {
        return isBeyondCapacity;
    }

    /** Returns client-supplied text in quotes, truncated to bound the message length. */
    public static String quoteText(String text) {
        return text.length() <= MAX_QUOTED_CHARACTERS
                ? "\"" + text + "\""
                : "\"" + text.substring(0, MAX_QUOTED_CHARACTERS) + "...\"";
    }

    public static int parseInteger(String field, String text) throws InvalidInputException {
        try {
            return Integer.parseInt(text);
        } catch (NumberFormatException exception) {
            throw new InvalidInputException(field, quoteText(text), "a 32-bit integer");
        }
    }

    public static long parseLong(String field, String text) throws InvalidInputException {
        try {
            return Long.parseLong(text);
        } catch (NumberFormatException exception) {
            throw new InvalidInputException(field, quoteText(text), "a 64-bit integer");
        }
    }

    public StatusRuntimeException createGrpcError() {
        return Status.INVALID_ARGUMENT.withDescription(getProtoMessage()).asRuntimeException();
    }

    /** Returns the message with the field name of the protocol buffer. */
    public String getProtoMessage() {
        return field + " " + problem;
    }

    /** Returns the message with the field name of the JSON API. */
    public String getJsonMessage() {
        return WORD_START.matcher(field).replaceAll(match -> match.group(1).toUpperCase(Locale.ROOT)) + " " + problem;
    }
}
