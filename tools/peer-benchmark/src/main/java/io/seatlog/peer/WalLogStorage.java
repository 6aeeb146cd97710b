package io.seatlog.peer;

import static com.google.common.base.Preconditions.checkState;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import io.seatlog.replica.pipeline.SnapshotPacer;
import io.seatlog.storage.Disk;
import io.seatlog.storage.WriteAheadLog;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * JRaft's log in seatlog's {@link WriteAheadLog}, which writes each entry once. Reads come from memory, which holds the
 * entries until JRaft truncates them after a snapshot. One thread writes, and any thread reads.
 */
@SuppressWarnings("NullAway.Init") // JRaft calls init first
final class WalLogStorage implements LogStorage {
    private static final int SEGMENT_BYTES = 32 << 20;
    /** The first byte of a record that holds the last index to keep. No encoded entry starts with it. */
    private static final byte TRUNCATION_TAG = 0;

    private final Disk disk;
    private final SnapshotPacer snapshotPacer;
    private final NavigableMap<Long, LogEntry> entriesByIndex = new ConcurrentSkipListMap<>();
    private LogEntryCodecFactory codec;
    private WriteAheadLog log;

    WalLogStorage(Disk disk, SnapshotPacer snapshotPacer) {
        this.snapshotPacer = snapshotPacer;
        this.disk = disk;
    }

    @Override
    public boolean init(LogStorageOptions options) {
        codec = options.getLogEntryCodecFactory();
        log = WriteAheadLog.open(disk, SEGMENT_BYTES, this::replayRecord);
        for (LogEntry entry : entriesByIndex.values()) {
            if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
                var oldConfiguration = entry.getOldPeers() == null
                        ? new Configuration()
                        : new Configuration(entry.getOldPeers(), entry.getOldLearners());
                var configuration = new Configuration(entry.getPeers(), entry.getLearners());
                options.getConfigurationManager()
                        .add(new ConfigurationEntry(entry.getId(), configuration, oldConfiguration));
            }
        }
        return true;
    }

    private void replayRecord(byte[] record) {
        if (record[0] == TRUNCATION_TAG) {
            removeEntriesAfter(ByteBuffer.wrap(record).getLong(1));
        } else {
            LogEntry entry = codec.decoder().decode(record);
            checkState(entry != null, "log record of %s bytes is not an entry", record.length);
            entriesByIndex.put(entry.getId().getIndex(), entry);
        }
    }

    @Override
    public void shutdown() {
        log.close();
    }

    @Override
    public long getFirstLogIndex() {
        Map.Entry<Long, LogEntry> first = entriesByIndex.firstEntry();
        return first == null ? 1 : first.getKey();
    }

    @Override
    public long getLastLogIndex() {
        Map.Entry<Long, LogEntry> last = entriesByIndex.lastEntry();
        return last == null ? 0 : last.getKey();
    }

    @Override
    public @Nullable LogEntry getEntry(long index) {
        return entriesByIndex.get(index);
    }

    @Override
    @Deprecated
    public long getTerm(long index) {
        LogEntry entry = getEntry(index);
        return entry == null ? 0 : entry.getId().getTerm();
    }

    @Override
    public boolean appendEntry(LogEntry entry) {
        return appendEntries(List.of(entry)) == 1;
    }

    @Override
    public int appendEntries(List<LogEntry> entries) {
        for (LogEntry entry : entries) {
            log.append(codec.encoder().encode(entry), entry.getId().getIndex());
            entriesByIndex.put(entry.getId().getIndex(), entry);
        }
        snapshotPacer.measureSync(log::sync);
        return entries.size();
    }

    /** A restart can bring back some of these entries, which are committed and therefore harmless. */
    @Override
    public boolean truncatePrefix(long firstKeptIndex) {
        entriesByIndex.headMap(firstKeptIndex, false).clear();
        log.truncateThrough(firstKeptIndex - 1);
        return true;
    }

    @Override
    public boolean truncateSuffix(long lastKeptIndex) {
        log.append(
                ByteBuffer.allocate(1 + Long.BYTES)
                        .put(TRUNCATION_TAG)
                        .putLong(lastKeptIndex)
                        .array(),
                0);
        log.sync();
        removeEntriesAfter(lastKeptIndex);
        return true;
    }

    /** JRaft resets the log only to a snapshot, which then supplies {@code nextIndex} after a restart. */
    @Override
    public boolean reset(long nextIndex) {
        return truncateSuffix(0);
    }

    private void removeEntriesAfter(long index) {
        entriesByIndex.tailMap(index, false).clear();
    }
}
