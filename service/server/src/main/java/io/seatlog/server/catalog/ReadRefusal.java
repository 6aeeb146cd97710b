package io.seatlog.server.catalog;

import io.grpc.Status;
import io.grpc.StatusException;

/** The failure of a stale read. It has no stack trace, which would make a refusal cost more than an answer. */
public final class ReadRefusal extends StatusException {
    private static final long serialVersionUID = 1;

    public ReadRefusal(Status status, String description) {
        super(status.withDescription(description));
    }

    @Override
    public synchronized Throwable fillInStackTrace() {
        return this;
    }
}
