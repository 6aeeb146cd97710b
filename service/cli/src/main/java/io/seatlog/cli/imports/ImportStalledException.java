package io.seatlog.cli.imports;

/** The cluster executes no commands. What it has loaded stays, and the same import continues from there. */
public final class ImportStalledException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ImportStalledException(String message) {
        super(message);
    }
}
