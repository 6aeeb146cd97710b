package io.seatlog.applier;

import io.seatlog.command.BatchReader;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import io.seatlog.command.StateMachine;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies ordered commands to a state machine, at most once per request ID. Deterministic, and not thread-safe.
 *
 * <p>An outcome depends only on the command, its timestamp and earlier commands with the same request ID, never on when
 * {@link #expireResults} ran. No result in the retry window is ever evicted: the caller bounds the memory by refusing
 * commands while {@link #getTableBytes} is too large.
 */
public final class CommandApplier {
    /** How far the timestamp in a request ID may be ahead of its command's timestamp. */
    public static final long MAX_REQUEST_ID_LEAD_MICROS = 10_000_000;

    private static final int FORMAT_VERSION = 1;

    private final StateMachine stateMachine;
    private final long retryWindowMicros;
    private final long hashSeed;
    private final ByteWriter resultBuffer = new ByteWriter(64);
    private final LookupBatch lookups = new LookupBatch();
    private DeduplicationTable table;

    public CommandApplier(StateMachine stateMachine, long retryWindowMicros) {
        this(stateMachine, retryWindowMicros, 0);
    }

    /**
     * @param hashSeed affects no outcome and no snapshot; a random value keeps clients from choosing request IDs that
     *     collide in the index
     */
    public CommandApplier(StateMachine stateMachine, long retryWindowMicros, long hashSeed) {
        if (retryWindowMicros <= 0) {
            throw new IllegalArgumentException("retryWindowMicros must be positive, but is " + retryWindowMicros);
        }
        this.stateMachine = stateMachine;
        this.retryWindowMicros = retryWindowMicros;
        this.hashSeed = hashSeed;
        table = new DeduplicationTable(hashSeed, 0, List.of());
    }

    /**
     * Applies the loaded batch in index order.
     *
     * @param timestampMicros Unix time of the commands; it can decrease between calls
     * @param selection the indexes of the commands to apply, or null for all
     */
    public Results applyCommands(BatchReader commands, long timestampMicros, @Nullable BitSet selection) {
        int[] commandIndexes = listCommandIndexes(commands.getBatch().commandCount(), selection);
        try {
            prefetchIndexSlots(commands, commandIndexes, timestampMicros);
            stateMachine.prefetchKeys(commands.getAllKeys(), commands.getTotalKeyCount());
            byte[] outcomes = new byte[commandIndexes.length];
            int[] resultOffsets = new int[commandIndexes.length + 1];
            resultBuffer.truncate(0);
            for (int entry = 0; entry < commandIndexes.length; entry++) {
                Outcome outcome = applyCommand(commands, commandIndexes[entry], entry, timestampMicros);
                outcomes[entry] = (byte) outcome.ordinal();
                resultOffsets[entry + 1] = resultBuffer.getLength();
            }
            return new Results(commandIndexes, outcomes, resultOffsets, resultBuffer.toByteArray());
        } finally {
            lookups.clearLookups();
        }
    }

    private static int[] listCommandIndexes(int commandCount, @Nullable BitSet selection) {
        if (selection != null && selection.length() > commandCount) {
            throw new IllegalArgumentException(
                    "selection has the index " + (selection.length() - 1) + ", but commandCount is " + commandCount);
        }
        int[] indexes = new int[selection == null ? commandCount : selection.cardinality()];
        int index = -1;
        for (int entry = 0; entry < indexes.length; entry++) {
            index = selection == null ? entry : selection.nextSetBit(index + 1);
            indexes[entry] = index;
        }
        return indexes;
    }

    /** Adds one lookup per command, which is empty if the request ID is outside the retry window. */
    private void prefetchIndexSlots(BatchReader commands, int[] commandIndexes, long timestampMicros) {
        for (int commandIndex : commandIndexes) {
            long idHigh = commands.moveTo(commandIndex).getRequestIdHigh();
            long ageMicros = timestampMicros - (idHigh >>> 16) * 1000;
            boolean expired = ageMicros > retryWindowMicros || ageMicros < -MAX_REQUEST_ID_LEAD_MICROS;
            lookups.addLookup(
                    expired ? null : table.getOrCreateBucket(idHigh).getOrCreateIndex(idHigh),
                    table.hashRequestId(idHigh, commands.getRequestIdLow()));
        }
        lookups.prefetchSlots();
    }

    private Outcome applyCommand(BatchReader commands, int commandIndex, int lookup, long timestampMicros) {
        IndexSegment segment = lookups.getSegment(lookup);
        if (segment == null) {
            return Outcome.REQUEST_EXPIRED;
        }
        long idHigh = commands.moveTo(commandIndex).getRequestIdHigh();
        long idLow = commands.getRequestIdLow();
        int position = segment.findPosition(lookups.getHash(lookup), idHigh, idLow);
        // The range starts inside the ID, which all attempts share, so that it has at least 8 bytes.
        int fingerprint = Hashes.computeFingerprint(
                commands.getBatch().data(),
                commands.getCommandOffset(commandIndex) + Long.BYTES,
                commands.getCommandOffset(commandIndex + 1));
        if (segment.getAddress(position) != 0) {
            return repeatResult(segment.arena, segment.getAddress(position), fingerprint);
        }
        int resultStart = resultBuffer.getLength();
        stateMachine.execute(commands, timestampMicros, resultBuffer);
        checkResultBytes(resultBuffer.getLength() - resultStart);
        long address = segment.arena.appendEntry(idHigh, idLow, fingerprint, resultBuffer, resultStart);
        segment.writeSlot(position, lookups.getHash(lookup), address);
        return Outcome.EXECUTED;
    }

    private Outcome repeatResult(EntryArena arena, long address, int fingerprint) {
        if (arena.getFingerprint(address) != fingerprint) {
            return Outcome.REQUEST_ID_CONFLICT;
        }
        arena.copyResult(address, resultBuffer);
        return Outcome.DUPLICATE;
    }

    private static void checkResultBytes(int byteCount) {
        if (byteCount < 0 || byteCount > StateMachine.MAX_RESULT_BYTES) {
            throw new IllegalStateException("the state machine wrote a result of " + byteCount + " bytes; the limit is "
                    + StateMachine.MAX_RESULT_BYTES);
        }
    }

    /** Drops the results that no command can need, given that all later timestamps exceed {@code watermarkMicros}. */
    public void expireResults(long watermarkMicros) {
        if (watermarkMicros > retryWindowMicros) {
            table.expireBuckets(watermarkMicros - retryWindowMicros);
        }
    }

    /** Returns the size of the deduplication table's arrays. Takes one step per 256 ms of the retry window. */
    public long getTableBytes() {
        return table.getAllocatedBytes();
    }

    /**
     * Returns a header, the state machine's parts and the table's chunks, under the contract of
     * {@link StateMachine#captureSnapshot}.
     */
    public List<byte[]> captureSnapshot() {
        List<byte[]> stateMachineParts = stateMachine.captureSnapshot();
        var header = new ByteWriter(32);
        header.writeByte(FORMAT_VERSION);
        header.writeVarint(retryWindowMicros);
        header.writeVarint(table.getFirstRetainedNumber());
        header.writeVarint(stateMachineParts.size());
        List<byte[]> parts = new ArrayList<>();
        parts.add(header.toByteArray());
        parts.addAll(stateMachineParts);
        table.captureChunks(parts);
        return parts;
    }

    /**
     * Replaces the table and the state machine's state. Keeps the arrays of {@code parts}, and never modifies them.
     *
     * @throws IllegalArgumentException if the snapshot has another format version or retry window
     */
    public void restoreSnapshot(List<byte[]> parts) {
        if (parts.isEmpty()) {
            throw new IllegalArgumentException("applier snapshot has no header");
        }
        ByteReader header = ByteReader.wrap(parts.getFirst());
        header.expectVarint("applier snapshot format version", FORMAT_VERSION);
        // Under a longer window, a request whose entry has expired would execute again.
        header.expectVarint("applier snapshot retryWindowMicros", retryWindowMicros);
        long firstRetainedNumber = header.readVarint();
        long stateMachinePartCount = header.readVarint();
        if (stateMachinePartCount < 0 || stateMachinePartCount >= parts.size()) {
            throw new IllegalArgumentException("applier snapshot has " + parts.size() + " parts, but its header lists "
                    + stateMachinePartCount + " more for the state machine");
        }
        int firstChunk = 1 + (int) stateMachinePartCount;
        var restoredTable =
                new DeduplicationTable(hashSeed, firstRetainedNumber, parts.subList(firstChunk, parts.size()));
        stateMachine.restoreSnapshot(parts.subList(1, firstChunk));
        table = restoredTable;
    }
}
