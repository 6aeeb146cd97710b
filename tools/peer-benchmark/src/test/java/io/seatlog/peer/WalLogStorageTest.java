package io.seatlog.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.conf.ConfigurationManager;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.google.common.base.Ticker;
import io.seatlog.replica.pipeline.SnapshotPacer;
import io.seatlog.storage.FileDisk;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WalLogStorageTest {
    @TempDir
    private Path directory;

    @Test
    void recoversEntriesAndTruncationsWithoutShutdown() {
        List<PeerId> peers = List.of(new PeerId("127.0.0.1", 1));
        var configurationEntry = new LogEntry(EntryType.ENTRY_TYPE_CONFIGURATION);
        configurationEntry.setId(new LogId(1, 1));
        configurationEntry.setPeers(peers);
        try (var disk = new FileDisk(directory)) {
            WalLogStorage storage = openStorage(disk, new ConfigurationManager());
            storage.appendEntries(List.of(configurationEntry, createEntry(2, 1), createEntry(3, 1), createEntry(4, 1)));
            storage.truncateSuffix(2);
            storage.appendEntry(createEntry(3, 2));
        }

        try (var disk = new FileDisk(directory)) {
            var configurations = new ConfigurationManager();
            WalLogStorage storage = openStorage(disk, configurations);

            assertThat(storage.getLastLogIndex()).isEqualTo(3);
            assertThat(storage.getEntry(2)).isEqualTo(createEntry(2, 1));
            assertThat(storage.getEntry(3)).isEqualTo(createEntry(3, 2));
            assertThat(configurations.getLastConfiguration().getConf().getPeers())
                    .isEqualTo(peers);
        }
    }

    @Test
    void removesOnlyTheTruncatedPrefix() {
        try (var disk = new FileDisk(directory)) {
            WalLogStorage storage = openStorage(disk, new ConfigurationManager());
            storage.appendEntries(List.of(createEntry(1, 1), createEntry(2, 1), createEntry(3, 1)));

            storage.truncatePrefix(2);

            assertThat(storage.getEntry(1)).isNull();
            assertThat(storage.getFirstLogIndex()).isEqualTo(2);
            assertThat(storage.getLastLogIndex()).isEqualTo(3);
        }
    }

    private static WalLogStorage openStorage(FileDisk disk, ConfigurationManager configurations) {
        var options = new LogStorageOptions();
        options.setConfigurationManager(configurations);
        options.setLogEntryCodecFactory(LogEntryV2CodecFactory.getInstance());
        var storage = new WalLogStorage(disk, new SnapshotPacer(Ticker.systemTicker()));
        storage.init(options);
        return storage;
    }

    private static LogEntry createEntry(long index, long term) {
        var entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
        entry.setId(new LogId(index, term));
        entry.setData(ByteBuffer.wrap(new byte[] {(byte) index, (byte) term}));
        return entry;
    }
}
