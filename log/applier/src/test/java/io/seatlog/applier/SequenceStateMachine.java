package io.seatlog.applier;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import io.seatlog.command.StateMachine;
import java.util.List;

/** Counts executions. A result differs per execution, and its length is the command's first key. */
final class SequenceStateMachine implements StateMachine {
    long executionCount;

    static byte[] createResult(long executionNumber, int byteCount) {
        byte[] result = new byte[byteCount];
        for (int index = 0; index < byteCount; index++) {
            result[index] = (byte) (executionNumber >>> (8 * (index % 4)));
        }
        return result;
    }

    @Override
    public void execute(Command command, long timestampMicros, ByteWriter result) {
        int byteCount = (int) command.getKey(0);
        result.writeBytes(createResult(++executionCount, byteCount), 0, byteCount);
    }

    @Override
    public List<byte[]> captureSnapshot() {
        var part = new ByteWriter(10);
        part.writeVarint(executionCount);
        return List.of(part.toByteArray());
    }

    @Override
    public void restoreSnapshot(List<byte[]> parts) {
        executionCount = ByteReader.wrap(parts.getFirst()).readVarint();
    }
}
