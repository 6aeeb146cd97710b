package io.seatlog.replica;

import static com.google.common.base.Preconditions.checkState;

import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.EnvelopeDecoder;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.DiskState;
import io.seatlog.storage.Disk;
import io.seatlog.storage.SnapshotStore;
import io.seatlog.storage.StorageFiles;
import io.seatlog.storage.WriteAheadLog;

/** The files of a replica that started on an empty directory and got no incarnation. They are equivalent to no files. */
final class UnusedStorage {
    private UnusedStorage() {}

    /** Returns false, and changes nothing, if the files may hold any state. */
    static boolean deleteIfUnused(Disk disk, int replicaCount) {
        if (!isStorageUnused(disk, replicaCount)) {
            return false;
        }
        StorageFiles.listStorageFiles(disk).forEach(disk::delete);
        disk.syncDirectory();
        return true;
    }

    static boolean isStorageUnused(Disk disk, int replicaCount) {
        var decoder = new EnvelopeDecoder(replicaCount);
        try {
            // The exception ends the read of a long log at its first record.
            WriteAheadLog.read(disk, bytes -> checkState(isStartOfRejoin(decoder.decode(bytes))));
            return new SnapshotStore(disk).readRoots().snapshot() == null;
        } catch (RuntimeException _) {
            // The files hold state, are damaged, or those of a cluster with another replicaCount.
            return false;
        }
    }

    private static boolean isStartOfRejoin(Envelope record) {
        return record.incarnation() == 0
                && record.messages().stream()
                        .allMatch(message -> message instanceof Message.MembershipState state
                                && state.diskState() == DiskState.LOST);
    }
}
