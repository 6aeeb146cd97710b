package io.seatlog.storage;

/** The files are intact, but were written for another owner. */
public final class WrongOwnerException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    public WrongOwnerException(String location, long storedOwner, long expectedOwner) {
        super("%s belongs to another replica, cluster or configuration: its identity is %s, expected %s"
                .formatted(location, storedOwner, expectedOwner));
    }
}
