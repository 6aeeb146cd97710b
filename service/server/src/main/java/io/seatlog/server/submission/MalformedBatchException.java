package io.seatlog.server.submission;

/** A message of a stream cannot be split into commands. The exception's message is for the caller. */
public final class MalformedBatchException extends Exception {
    private static final long serialVersionUID = 1;

    MalformedBatchException(String message, Exception cause) {
        super(message, cause);
    }
}
