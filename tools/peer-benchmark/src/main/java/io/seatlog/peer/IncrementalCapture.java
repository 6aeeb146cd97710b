package io.seatlog.peer;

import io.seatlog.command.IncrementalStateMachine;
import io.seatlog.command.RecordChunks;
import io.seatlog.command.RecordTable;
import java.util.ArrayList;
import java.util.List;

/** Captures a state as seatlog's checkpoints do: an image, and then only the changed records. The store writes each array once. */
final class IncrementalCapture {
    private static final long MIN_CHANGE_BYTES_PER_IMAGE = 64 << 20;
    private static final int CHANGE_BYTES_PER_IMAGE_BYTE = 4;

    private final IncrementalStateMachine stateMachine;
    private final List<byte[]> chunks = new ArrayList<>();
    private long remainingChangeBytes;

    IncrementalCapture(IncrementalStateMachine stateMachine) {
        this.stateMachine = stateMachine;
    }

    /** Returns parts for {@link IncrementalStateMachine#restoreSnapshot}. */
    List<byte[]> captureParts() {
        var encoder = new RecordChunks(stateMachine.getRecordTables());
        if (remainingChangeBytes <= 0) {
            stateMachine.getRecordTables().forEach(RecordTable::discardChanges);
            chunks.clear();
            chunks.addAll(stateMachine.captureSnapshot());
            long imageBytes = chunks.stream().mapToLong(chunk -> chunk.length).sum();
            remainingChangeBytes = Math.max(MIN_CHANGE_BYTES_PER_IMAGE, CHANGE_BYTES_PER_IMAGE_BYTE * imageBytes);
        } else {
            boolean isComplete = false;
            while (!isComplete) {
                isComplete = encoder.writeChanges();
            }
            remainingChangeBytes -= encoder.getByteCount();
            chunks.addAll(encoder.takeChunks());
        }
        return List.copyOf(chunks);
    }
}
