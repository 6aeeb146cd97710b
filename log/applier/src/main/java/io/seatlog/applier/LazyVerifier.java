package io.seatlog.applier;

import io.seatlog.command.CorruptedStateException;
import io.seatlog.command.PartVerifier;
import io.seatlog.command.StateMachine;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Verifies a captured snapshot. It reads the headers at the first call, since execution waits for the capture. */
final class LazyVerifier implements PartVerifier {
    private final StateMachine stateMachine;
    private final List<byte[]> parts;
    private @Nullable PartVerifier delegate;

    LazyVerifier(StateMachine stateMachine, List<byte[]> parts) {
        this.stateMachine = stateMachine;
        this.parts = parts;
    }

    @Override
    public void verifyPart(int partIndex) {
        getDelegate().verifyPart(partIndex);
    }

    private synchronized PartVerifier getDelegate() {
        if (delegate == null) {
            try {
                delegate = createDelegate();
            } catch (IllegalArgumentException exception) {
                // This process wrote the headers, so only damage makes one malformed.
                var corruption = new CorruptedStateException("a header of a snapshot");
                corruption.initCause(exception);
                throw corruption;
            }
        }
        return delegate;
    }

    private PartVerifier createDelegate() {
        SnapshotHeader header = SnapshotHeader.decodeHeader(parts);
        if (header.isUnchecked()) {
            return PartVerifier.NONE;
        }
        PartVerifier stateVerifier = stateMachine.createSnapshotVerifier(parts.subList(1, header.firstChunkIndex()));
        return partIndex -> {
            if (partIndex == 0) {
                SnapshotHeader.verifyHeader(parts.getFirst());
            } else if (partIndex < header.firstChunkIndex()) {
                stateVerifier.verifyPart(partIndex - 1);
            } else {
                EntryChunks.verifyChunk(parts.get(partIndex));
            }
        };
    }
}
