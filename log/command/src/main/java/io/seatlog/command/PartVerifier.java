package io.seatlog.command;

/** Verifies the check values in the parts of one snapshot. Thread-safe. */
@FunctionalInterface
public interface PartVerifier {
    /** For parts without check values. */
    PartVerifier NONE = _ -> {};

    /** @throws CorruptedStateException if the part at {@code partIndex} is damaged */
    void verifyPart(int partIndex);

    default void verifyParts(int partCount) {
        for (int partIndex = 0; partIndex < partCount; partIndex++) {
            verifyPart(partIndex);
        }
    }
}
