package io.seatlog.core.execution;

import io.seatlog.command.Epoch;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.Seal;
import java.util.List;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * The files of one data directory. Until the first snapshot of an epoch, its log continues that of an earlier one.
 *
 * @param name identifies the directory in errors
 * @param recordsByEpoch by epoch number
 */
public record StoredEpochs(String name, @Nullable Snapshot snapshot, NavigableMap<Long, List<Message>> recordsByEpoch) {
    long getSnapshotEpochNumber() {
        return snapshot == null ? Epoch.FIRST_NUMBER : snapshot.epochState().getNumber();
    }

    /** Returns the numbers of the epochs whose records the snapshot has not replaced. */
    List<Long> listEpochNumbers() {
        return List.copyOf(recordsByEpoch.tailMap(getSnapshotEpochNumber()).keySet());
    }

    /** Returns null for the first epoch. */
    @Nullable
    Seal findOpeningSeal(long epochNumber) {
        if (epochNumber == getSnapshotEpochNumber()) {
            return snapshot == null ? null : snapshot.epochState().openingSeal();
        }
        return getStart(epochNumber).seal();
    }

    /** Whether the replica has entered the epoch with its state, and has no snapshot of it. */
    boolean needsEarlierEpoch(long epochNumber) {
        return epochNumber != getSnapshotEpochNumber() && getStart(epochNumber).hasState();
    }

    private Message.EpochStarted getStart(long epochNumber) {
        return (Message.EpochStarted) listRecords(epochNumber).getFirst();
    }

    List<Message> listRecords(long epochNumber) {
        return recordsByEpoch.getOrDefault(epochNumber, List.of());
    }
}
