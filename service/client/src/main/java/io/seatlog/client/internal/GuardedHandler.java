package io.seatlog.client.internal;

import io.seatlog.api.CatalogResponse;
import io.seatlog.api.Status;
import io.seatlog.client.CatalogResultHandler;
import io.seatlog.client.ResultHandler;
import java.lang.System.Logger.Level;
import org.jspecify.annotations.Nullable;

/** Keeps the application's exceptions and errors from the client. Callers hold this monitor for a whole group of results. */
final class GuardedHandler implements ResultHandler {
    private static final System.Logger LOGGER = System.getLogger("io.seatlog.client.BatchClient");

    private final ResultHandler delegate;
    private final @Nullable CatalogResultHandler bodyHandler;

    GuardedHandler(ResultHandler delegate) {
        this(delegate, null);
    }

    GuardedHandler(ResultHandler delegate, @Nullable CatalogResultHandler bodyHandler) {
        this.delegate = delegate;
        this.bodyHandler = bodyHandler;
    }

    /** @param body null on a stream whose results are only a status and a detail */
    void onExecuted(long tag, Status status, long detail, @Nullable CatalogResponse body, int attemptCount) {
        if (bodyHandler == null || body == null) {
            onResult(tag, status, detail, attemptCount);
            return;
        }
        try {
            bodyHandler.onResult(tag, body, attemptCount);
        } catch (Throwable e) {
            LOGGER.log(Level.ERROR, "CatalogResultHandler.onResult failed for tag " + tag, e);
        }
    }

    @Override
    public void onResult(long tag, Status status, long detail, int attemptCount) {
        try {
            delegate.onResult(tag, status, detail, attemptCount);
        } catch (Throwable e) {
            LOGGER.log(Level.ERROR, "ResultHandler.onResult failed for tag " + tag, e);
        }
    }

    @Override
    public void onGroupStart() {
        try {
            delegate.onGroupStart();
        } catch (Throwable e) {
            LOGGER.log(Level.ERROR, "ResultHandler.onGroupStart failed", e);
        }
    }

    @Override
    public void onInvalid(long tag, String message, int attemptCount) {
        try {
            delegate.onInvalid(tag, message, attemptCount);
        } catch (Throwable e) {
            LOGGER.log(Level.ERROR, "ResultHandler.onInvalid failed for tag " + tag, e);
        }
    }

    @Override
    public void onAccessDenied(long tag, String message) {
        try {
            delegate.onAccessDenied(tag, message);
        } catch (Throwable e) {
            LOGGER.log(Level.ERROR, "ResultHandler.onAccessDenied failed for tag " + tag, e);
        }
    }
}
