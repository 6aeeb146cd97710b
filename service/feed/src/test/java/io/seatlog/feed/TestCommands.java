package io.seatlog.feed;

import io.seatlog.command.BatchBuilder;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Commands that are identified by the low half of their request ID. The only byte of the payload is their kind. */
final class TestCommands implements ChangeSchema {
    static final long SECOND = 1_000_000;

    record TestCommand(long id, Kind kind, long... keys) {
        static TestCommand createSuccessful(long id, long... keys) {
            return new TestCommand(id, Kind.SUCCESSFUL, keys);
        }
    }

    static void executeCommands(ExecutionListener listener, long timestampMicros, List<TestCommand> commands) {
        executeCommands(listener, timestampMicros, commands, 0);
    }

    /** Each command gets a random result of {@code resultBytes}. */
    static void executeCommands(
            ExecutionListener listener, long timestampMicros, List<TestCommand> commands, int resultBytes) {
        var builder = new BatchBuilder();
        for (TestCommand command : commands) {
            var payload = new ByteWriter(1);
            payload.writeByte(command.kind().ordinal());
            builder.addCommand(
                    (timestampMicros / 1000) << 16, command.id(), command.keys(), command.keys().length, payload);
        }
        byte[] data = new byte[commands.size() * resultBytes];
        new SplittableRandom(timestampMicros).nextBytes(data);
        byte[] outcomes = new byte[commands.size()];
        Arrays.fill(outcomes, (byte) Outcome.EXECUTED.ordinal());
        int[] resultOffsets = IntStream.rangeClosed(0, commands.size())
                .map(index -> index * resultBytes)
                .toArray();
        listener.onExecuted(
                0,
                timestampMicros,
                builder.build(),
                new Results(IntStream.range(0, commands.size()).toArray(), outcomes, resultOffsets, data));
    }

    /** Restores a snapshot that a replica with a feed has captured, and that reflects no command above its watermark. */
    static void restoreSnapshot(ExecutionListener listener, long watermarkMicros) {
        var source = new ChangeSequencer(new TestCommands(), _ -> {});
        source.onWatermarkAdvanced(watermarkMicros);
        listener.restoreState(watermarkMicros, source.captureState());
        listener.onSnapshotRestored(watermarkMicros, watermarkMicros);
    }

    static List<Long> listIds(ChangeBlock block) {
        List<Long> ids = new ArrayList<>();
        for (var reader = new BlockReader(block); reader.moveToNext(); ) {
            ids.add(reader.getRequestIdLow());
        }
        return ids;
    }

    static boolean sharesKey(TestCommand first, TestCommand second) {
        return Arrays.stream(first.keys())
                .anyMatch(key -> Arrays.stream(second.keys()).anyMatch(other -> other == key));
    }

    @Override
    public Kind classifyCommand(ByteReader payload, ByteReader result) {
        return Kind.values()[payload.readByte()];
    }

    @Override
    public void listIndexTerms(ByteReader payload, ByteReader result, IndexTerms terms) {
        throw new AssertionError("the keys are the terms");
    }

    @Override
    public ChangePacker createPacker(IndexTerms terms) {
        throw new AssertionError("no test of this schema uses cluster version 2");
    }
}
