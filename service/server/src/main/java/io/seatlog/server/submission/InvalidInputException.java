package io.seatlog.server.submission;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.Locale;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;

/** A request that is invalid and changed nothing. It has no stack trace, because a client can cause one per command. */
public final class InvalidInputException extends Exception {
    private static final int MAX_QUOTED_CHARACTERS = 64;
    private static final Pattern WORD_START = Pattern.compile("_([a-z])");

    private final String field;
    private final String problem;
    private boolean dependsOnEpoch;
    private boolean isOutdated;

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
        error.dependsOnEpoch = seat >= seatCount;
        return error;
    }

    /** Returns an error that holds only under the cluster version that this process knows. */
    public static InvalidInputException createVersionError(String field, String problem) {
        var error = new InvalidInputException(field, problem);
        error.dependsOnEpoch = true;
        return error;
    }

    /** Returns an error that is always reported as a refusal. */
    public static InvalidInputException createOutdatedError() {
        var error = new InvalidInputException("epoch", "may be outdated on this node");
        error.isOutdated = true;
        return error;
    }

    /** Whether a later epoch can have made the request valid, so that it must be refused instead. */
    public boolean needsRefusal(BooleanSupplier hasLatestEpoch) {
        return isOutdated || (dependsOnEpoch && !hasLatestEpoch.getAsBoolean());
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
