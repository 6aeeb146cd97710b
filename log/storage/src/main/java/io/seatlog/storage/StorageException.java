package io.seatlog.storage;

/** A storage operation failed. The caller must not rely on any write that was not synced earlier. */
public class StorageException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public StorageException(String message) {
        super(message);
    }

    public StorageException(String message, Throwable cause) {
        super(message, cause);
    }
}
