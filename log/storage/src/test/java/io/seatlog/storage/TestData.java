package io.seatlog.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

final class TestData {
    static final int SEGMENT_BYTES = 4096;

    private TestData() {}

    /** Returns the same bytes for the same arguments on every Java release. */
    static byte[] createBytes(long seed, int length) {
        byte[] bytes = new byte[length];
        new Random(seed).nextBytes(bytes);
        return bytes;
    }

    static WriteAheadLog openLog(Disk disk) {
        return WriteAheadLog.open(disk, SEGMENT_BYTES, _ -> {});
    }

    static List<byte[]> replayLog(Disk disk) {
        List<byte[]> records = new ArrayList<>();
        WriteAheadLog.open(disk, SEGMENT_BYTES, records::add).close();
        return records;
    }

    /** Syncs one record per group, with {@code retainUntil} equal to its index. */
    static List<byte[]> appendGroups(WriteAheadLog log, int groupCount, int recordBytes) {
        List<byte[]> records = new ArrayList<>();
        for (int index = 0; index < groupCount; index++) {
            records.add(createBytes(index, recordBytes));
            log.append(records.getLast(), index);
            log.sync();
        }
        return records;
    }
}
