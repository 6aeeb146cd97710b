package io.seatlog.command;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/** The immutable parts of a captured snapshot, which carry their verifier to whoever saves or sends them. */
public final class CheckedParts extends AbstractList<byte[]> implements RandomAccess {
    private final List<byte[]> parts;
    private final PartVerifier verifier;

    /** @param parts must not change afterwards */
    public CheckedParts(List<byte[]> parts, PartVerifier verifier) {
        this.parts = parts;
        this.verifier = verifier;
    }

    /** Returns {@link PartVerifier#NONE} for any other list. */
    public static PartVerifier getVerifier(List<byte[]> parts) {
        return parts instanceof CheckedParts checked ? checked.verifier : PartVerifier.NONE;
    }

    @Override
    public byte[] get(int index) {
        return parts.get(index);
    }

    @Override
    public int size() {
        return parts.size();
    }
}
