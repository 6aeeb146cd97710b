package io.seatlog.storage;

/** Data that was synced is damaged or missing. {@link Quarantine#moveFilesAside} makes the disk usable again. */
public final class CorruptedStorageException extends StorageException {
    private static final long serialVersionUID = 1;

    public CorruptedStorageException(String message) {
        super(message);
    }
}
