package io.seatlog.server.feed;

import io.grpc.Status;
import io.grpc.StatusException;
import io.seatlog.api.ChangeBatch;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Reads the change feed of one subscriber from the {@link ExecutionLog}. Never blocks, and is not thread-safe. */
final class FeedReader implements AutoCloseable {
    static final int MAX_SUBSCRIBER_COUNT = 16;

    /** A batch without commands is sent once it advances the cursor this far. */
    private static final long HEARTBEAT_MICROS = 200_000;

    private final ExecutionLog log;
    private final CursorCodec cursors;
    private final AtomicLong totalPendingBytes;
    private long pendingBytes;
    private ChangeSequencer sequencer;
    /** Every command through this rank has been returned. */
    private long cursorMicros;
    /** Every command through this rank has been added to the sequencer. */
    private long completeMicros;
    /** Whether the last batch had no cursor, because more commands of its last rank follow. */
    private boolean isContinuing;

    /**
     * @param totalPendingBytes what all readers of {@code log} hold above the watermark
     * @throws StatusException with the code OUT_OF_RANGE if the cursor has expired
     */
    FeedReader(ExecutionLog log, CursorCodec cursors, AtomicLong totalPendingBytes, long cursorMicros)
            throws StatusException {
        this.log = log;
        this.cursors = cursors;
        this.totalPendingBytes = totalPendingBytes;
        this.cursorMicros = cursorMicros;
        seekToCursor();
    }

    /**
     * Returns null if there is nothing new.
     *
     * @throws StatusException with the code OUT_OF_RANGE if the cursor has expired, or RESOURCE_EXHAUSTED if the
     *     readers together hold more references to commands above the watermark than their budget allows
     */
    @Nullable
    ChangeBatch pollBatch() throws StatusException {
        var batch = new ChangeColumns();
        boolean isAtEnd = false;
        long returnedMicros = cursorMicros;
        while (batch.getCommandCount() < ChangeSequencer.MAX_GROUP_COMMANDS
                && batch.getSeatCount() < ChangeSequencer.MAX_GROUP_SEATS) {
            long rankMicros = sequencer.getFirstRankMicros();
            if (rankMicros <= completeMicros) {
                if (!sequencer.pollGroup(batch)) {
                    cursorMicros = returnedMicros;
                    throw createExpiryError();
                }
                isContinuing = sequencer.getFirstRankMicros() == rankMicros;
                cursorMicros = isContinuing ? cursorMicros : rankMicros;
            } else if (batch.getCommandCount() > 0 || completeMicros - cursorMicros >= HEARTBEAT_MICROS) {
                cursorMicros = Math.max(cursorMicros, completeMicros);
                break;
            } else if (isAtEnd) {
                return null;
            } else {
                isAtEnd = readEntries();
            }
        }
        return isContinuing ? batch.buildContinuedBatch() : batch.buildBatch(cursors, cursorMicros);
    }

    /** Passes the next entries to the sequencer. Returns true if they reach the end of the log. */
    private boolean readEntries() throws StatusException {
        long watermarkMicros = log.getWatermarkMicros();
        long endSequence = log.getEndSequence();
        if (cursorMicros < log.getFloorMicros()) {
            throw createExpiryError();
        }
        checkPendingBytes();
        if (!sequencer.addCommands(endSequence)) {
            seekToCursor();
            return false;
        }
        completeMicros = Math.max(completeMicros, sequencer.getWatermarkMicros());
        if (sequencer.getNextSequence() < endSequence) {
            return false;
        }
        completeMicros = Math.max(completeMicros, watermarkMicros);
        return true;
    }

    /** Each reader keeps references to the commands that execute while the watermark stands still. */
    private void checkPendingBytes() throws StatusException {
        long totalBytes = totalPendingBytes.addAndGet(sequencer.getPendingBytes() - pendingBytes);
        pendingBytes = sequencer.getPendingBytes();
        long limitBytes = log.getSubscriberBudget().maxPendingBytes();
        // A resumed reader meets the same stall, so one at a time must be able to pass it.
        boolean canExceedLimit = totalBytes - pendingBytes <= limitBytes
                && pendingBytes <= log.getSubscriberBudget().maxSingleReaderBytes();
        if (totalBytes > limitBytes && pendingBytes > limitBytes / MAX_SUBSCRIBER_COUNT && !canExceedLimit) {
            throw Status.RESOURCE_EXHAUSTED
                    .withDescription("the subscribers hold " + totalBytes
                            + " bytes of references to commands that wait for an earlier one; the limit is "
                            + limitBytes)
                    .asException();
        }
    }

    @Override
    public void close() {
        totalPendingBytes.addAndGet(-pendingBytes);
        pendingBytes = 0;
    }

    private void seekToCursor() throws StatusException {
        long startSequence = log.findStartSequence(cursorMicros);
        if (startSequence < 0) {
            throw createExpiryError();
        }
        sequencer = new ChangeSequencer(log, cursorMicros, startSequence);
        completeMicros = cursorMicros;
    }

    private StatusException createExpiryError() {
        return Status.OUT_OF_RANGE
                .withDescription("cursor " + cursors.formatCursor(cursorMicros) + " has expired: it is at "
                        + Instant.ofEpochMilli(cursorMicros / 1000) + ", and this replica retains the changes after "
                        + Instant.ofEpochMilli(log.getFloorMicros() / 1000))
                .asException();
    }
}
