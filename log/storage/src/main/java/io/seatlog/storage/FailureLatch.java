package io.seatlog.storage;

import org.jspecify.annotations.Nullable;

/** Makes the first failure permanent: after a failed fsync the kernel may drop the data, and a retry would hide that. */
final class FailureLatch {
    private final String componentName;
    private @Nullable Throwable failure;

    FailureLatch(String componentName) {
        this.componentName = componentName;
    }

    boolean hasFailed() {
        return failure != null;
    }

    void checkNotFailed() {
        if (failure != null) {
            throw new StorageException(
                    componentName + " is unusable after an earlier failure: " + failure.getMessage(), failure);
        }
    }

    void runGuarded(Runnable operation) {
        checkNotFailed();
        try {
            operation.run();
        } catch (RuntimeException | Error e) {
            failure = e;
            throw e;
        }
    }
}
