package io.seatlog.storage;

/** The files are intact, but a newer release wrote them. They must not be quarantined. */
public final class UnsupportedFormatException extends StorageException {
    private static final long serialVersionUID = 1;

    UnsupportedFormatException(String fileName, int version, int supportedVersion) {
        super("%s has format version %d, but this release supports versions 1 to %d; run a newer release"
                .formatted(fileName, version, supportedVersion));
    }
}
