package io.seatlog.storage;

import static io.seatlog.storage.TestData.SEGMENT_BYTES;
import static io.seatlog.storage.TestData.appendGroups;
import static io.seatlog.storage.TestData.createBytes;
import static io.seatlog.storage.TestData.openLog;
import static io.seatlog.storage.TestData.replayLog;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteAheadLogTest {
    private static final int HALF_SEGMENT_RECORD_BYTES = 1800;

    private final SimulatedDisk disk = new SimulatedDisk(1);

    @Test
    void replaysRecordsOfEveryLengthAroundSectorBoundaries() {
        WriteAheadLog log = openLog(disk);
        List<byte[]> records = IntStream.range(0, 1100)
                .mapToObj(length -> createBytes(length, length))
                .toList();
        for (byte[] record : records) {
            log.append(record, 0);
            log.sync();
        }
        assertThat(replayLog(disk)).containsExactlyElementsOf(records);
    }

    @Test
    void truncatesOnlyAPrefixOfClosedSegments() {
        WriteAheadLog log = openLog(disk);
        long[] retainUntil = {1, 5, 9, 2, 1, 1, 1};
        for (int index = 0; index < retainUntil.length; index++) {
            log.append(createBytes(index, HALF_SEGMENT_RECORD_BYTES), retainUntil[index]);
            log.sync();
        }
        log.truncateThrough(4);
        assertThat(replayLog(disk.copy())).hasSize(7);
        log.truncateThrough(8);
        assertThat(replayLog(disk.copy())).hasSize(5);
        SimulatedDisk restarted = disk.copy();
        log.truncateThrough(9);
        assertThat(replayLog(disk)).containsExactly(createBytes(6, HALF_SEGMENT_RECORD_BYTES));

        openLog(restarted).truncateThrough(8);
        assertThat(replayLog(restarted)).hasSize(5);
        openLog(restarted).truncateThrough(9);
        assertThat(replayLog(restarted)).isEmpty();
    }

    @Test
    void diskUseReturnsToSteadyStateAfterABacklog() {
        WriteAheadLog log = openLog(disk);
        appendGroups(log, 100, HALF_SEGMENT_RECORD_BYTES);
        assertThat(disk.getUsedBytes()).isGreaterThan(50L * SEGMENT_BYTES);
        for (int round = 0; round < 60; round++) {
            appendGroups(log, 4, HALF_SEGMENT_RECORD_BYTES);
            log.truncateThrough(Long.MAX_VALUE);
        }
        assertThat(disk.getUsedBytes()).isLessThan(7L * SEGMENT_BYTES);
    }

    @Test
    void freesALargeSurplusSegmentInSteps() {
        WriteAheadLog log = WriteAheadLog.open(disk, 3 << 20, _ -> {});
        for (int groupCount : new int[] {6, 1}) {
            appendGroups(log, groupCount, 2 << 20);
            log.truncateThrough(Long.MAX_VALUE);
        }
        for (long expectedFreedBytes : new long[] {1 << 20, 1 << 20, 1 << 20, 0}) {
            long usedBytes = disk.getUsedBytes();
            appendGroups(log, 1, 10);
            assertThat(usedBytes - disk.getUsedBytes()).isEqualTo(expectedFreedBytes);
        }
    }

    @Test
    void shortRunsShareOneFile() {
        List<byte[]> records = new ArrayList<>();
        for (int run = 0; run < 40; run++) {
            records.addAll(appendGroups(openLog(disk), run % 8 == 0 ? 1 : 0, 100));
        }
        assertThat(replayLog(disk)).containsExactlyElementsOf(records);
        assertThat(disk.listFiles()).containsExactly("wal-manifest-0", "wal-manifest-1", "wal-segment-0");
        assertThat(disk.getSize("wal-manifest-0")).isEqualTo(disk.getBlockBytes());
    }

    @Test
    void restoredManifestsNeverReviveTheRecordsOfALaterRun() {
        List<byte[]> records = appendGroups(openLog(disk), 1, 100);
        Map<String, byte[]> manifests = new TreeMap<>();
        for (String name : List.of("wal-manifest-0", "wal-manifest-1")) {
            manifests.put(name, new byte[512]);
            disk.read(name, 0, manifests.get(name), 0, 512);
        }
        appendGroups(openLog(disk), 3, 200);
        manifests.forEach((name, content) -> disk.write(name, 0, content, content.length));

        records.addAll(appendGroups(openLog(disk), 1, 300));
        assertThat(replayLog(disk)).containsExactlyElementsOf(records);
    }

    @Test
    void doesNoIoWithoutWork() {
        WriteAheadLog log = openLog(disk);
        long operationCount = disk.getOperationCount();
        log.sync();
        log.truncateThrough(Long.MAX_VALUE);
        log.append(new byte[1], 0);
        assertThat(disk.getOperationCount()).isEqualTo(operationCount);
    }

    @Test
    void syncsWhenTheBufferIsFull() {
        WriteAheadLog log = openLog(disk);
        for (int index = 0; index < 3; index++) {
            log.append(new byte[WriteAheadLog.MAX_RECORD_BYTES], 0);
        }
        disk.crash();
        assertThat(replayLog(disk)).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void staysFailedAfterAFailedWriteOrSync(int ordinal) {
        WriteAheadLog log = openLog(disk);
        log.append(new byte[10], 0);
        disk.scheduleFailure(ordinal);
        assertThatThrownBy(log::sync).hasMessageContaining("simulated I/O error");
        long operationCount = disk.getOperationCount();
        for (Runnable call :
                List.<Runnable>of(log::sync, () -> log.append(new byte[1], 0), () -> log.truncateThrough(0))) {
            assertThatThrownBy(call::run)
                    .isInstanceOf(StorageException.class)
                    .hasMessageContainingAll("unusable after an earlier failure", "simulated I/O error");
        }
        log.close();
        assertThat(disk.getOperationCount()).isEqualTo(operationCount);
    }

    @Test
    void discardsGarbageAfterTheLastGroup() {
        List<byte[]> records = appendGroups(openLog(disk), 2, 100);
        byte[] hugeLengths = new byte[1024];
        Arrays.fill(hugeLengths, (byte) 0x7f);
        disk.write("wal-segment-0", 1024, hugeLengths, hugeLengths.length);
        assertThat(replayLog(disk)).containsExactlyElementsOf(records);
    }

    @Test
    void rejectsInvalidUse() {
        assertThatThrownBy(() -> WriteAheadLog.open(disk, 0, _ -> {})).hasMessageContainingAll("segmentBytes", "is 0");
        WriteAheadLog log = openLog(disk);
        assertThatThrownBy(() -> log.append(new byte[WriteAheadLog.MAX_RECORD_BYTES + 1], 0))
                .hasMessageContaining("16777217 bytes");
        log.close();
        assertThatThrownBy(log::sync).hasMessageContaining("closed");
    }
}
