package io.seatlog.peer;

import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import io.seatlog.replica.pipeline.SnapshotPacer;
import io.seatlog.storage.FileDisk;
import java.nio.file.Path;

/** Every JRaft setting that differs from its default. journal/raft-comparison.md has the measurements. */
final class RaftTuning {
    /** As in seatlog, which keeps the log small at high rates. */
    static final long MAX_COMMANDS_PER_SNAPSHOT = 6_000_000;

    private RaftTuning() {}

    static void configureNode(NodeOptions options, Path dataDirectory, SnapshotPacer snapshotPacer) {
        options.setLogUri(dataDirectory.resolve("log").toString());
        options.setRaftMetaUri(dataDirectory.resolve("meta").toString());
        options.setSnapshotUri(dataDirectory.resolve("snapshot").toString());
        // The interval of seatlog.
        options.setSnapshotIntervalSecs(10);
        // Longer than any pause of a passing run, so that the leader never steps down in one.
        options.setElectionTimeoutMs(2000);

        RaftOptions raft = options.getRaftOptions();
        // 2,500 entries/s need 500 requests in flight on a round trip of 200 ms. The default is 256.
        raft.setMaxReplicatorInflightMsgs(8192);
        raft.setMaxBodySize(1 << 20);
        // A backlog reaches the disk in few fsync calls.
        raft.setMaxAppendBufferSize(16 << 20);
        raft.setApplyBatch(256);
        raft.setDisruptorBufferSize(32_768);
        raft.setMaxElectionDelayMs(100);

        // RocksDB, the default, writes each entry at least twice, and the disk limits the rate.
        options.setServiceFactory(new DefaultJRaftServiceFactory() {
            @Override
            public LogStorage createLogStorage(String directory, RaftOptions raftOptions) {
                return new WalLogStorage(new FileDisk(Path.of(directory)), snapshotPacer);
            }
        });
    }
}
