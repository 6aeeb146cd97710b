package io.seatlog.peer;

import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.impl.RocksDBLogStorage;
import com.alipay.sofa.jraft.util.StorageOptionsFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.rocksdb.CompressionType;
import org.rocksdb.NativeLibraryLoader;

/** Every JRaft setting that differs from its default. journal/raft-comparison.md has the measurements. */
final class RaftTuning {
    private RaftTuning() {}

    static void configureNode(NodeOptions options, Path dataDirectory) throws IOException {
        options.setLogUri(dataDirectory.resolve("log").toString());
        options.setRaftMetaUri(dataDirectory.resolve("meta").toString());
        options.setSnapshotUri(dataDirectory.resolve("snapshot").toString());
        // The interval of seatlog.
        options.setSnapshotIntervalSecs(10);
        // Longer than any pause of a passing run, so that the leader never steps down in one.
        options.setElectionTimeoutMs(2000);

        RaftOptions raft = options.getRaftOptions();
        raft.setSync(true);
        // 5,000 entries/s need 1,000 requests in flight on a round trip of 200 ms. The default is 256.
        raft.setMaxReplicatorInflightMsgs(8192);
        raft.setMaxBodySize(1 << 20);
        // A backlog reaches the disk in few fsync calls.
        raft.setMaxAppendBufferSize(16 << 20);
        raft.setApplyBatch(256);
        raft.setDisruptorBufferSize(32_768);
        raft.setOpenStatistics(false);
        raft.setMaxElectionDelayMs(100);

        if (System.getProperty("peer.log", "").equals("wal")) {
            options.setServiceFactory(new com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory() {
                @Override
                public com.alipay.sofa.jraft.storage.LogStorage createLogStorage(String uri, RaftOptions unused) {
                    return new WalLogStorage(new io.seatlog.storage.FileDisk(Path.of(uri)));
                }
            });
            return;
        }
        // By default the library is extracted to the temporary directory, where a killed process leaves it.
        NativeLibraryLoader.getInstance().loadLibrary(dataDirectory.toString());
        configureRocksDb();
    }

    /** Entries are mostly random request IDs, which do not compress. More memtables absorb a slow flush. */
    private static void configureRocksDb() {
        if (System.getProperty("peer.log", "").equals("smooth")) {
            StorageOptionsFactory.registerRocksDBColumnFamilyOptions(
                    RocksDBLogStorage.class,
                    StorageOptionsFactory.getDefaultRocksDBColumnFamilyOptions()
                            .setCompressionType(CompressionType.NO_COMPRESSION)
                            .setCompressionPerLevel(List.of())
                            .setWriteBufferSize(16 << 20)
                            .setMinWriteBufferNumberToMerge(1)
                            .setMaxWriteBufferNumber(32));
            StorageOptionsFactory.registerRocksDBOptions(
                    RocksDBLogStorage.class,
                    StorageOptionsFactory.getDefaultRocksDBOptions()
                            .setMaxBackgroundJobs(4)
                            .setBytesPerSync(1 << 20));
            return;
        }
        StorageOptionsFactory.registerRocksDBColumnFamilyOptions(
                RocksDBLogStorage.class,
                StorageOptionsFactory.getDefaultRocksDBColumnFamilyOptions()
                        .setCompressionType(CompressionType.NO_COMPRESSION)
                        .setCompressionPerLevel(List.of())
                        .setMaxWriteBufferNumber(8));
        StorageOptionsFactory.registerRocksDBOptions(
                RocksDBLogStorage.class,
                StorageOptionsFactory.getDefaultRocksDBOptions()
                        .setMaxBackgroundJobs(4)
                        .setBytesPerSync(1 << 20));
    }
}
