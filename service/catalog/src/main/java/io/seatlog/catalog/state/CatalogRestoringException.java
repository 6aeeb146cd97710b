package io.seatlog.catalog.state;

/** A stale read arrived while the catalog was being replaced. Try it again later, or elsewhere. */
public final class CatalogRestoringException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    CatalogRestoringException() {
        super("the replica is restoring its catalog");
    }
}
