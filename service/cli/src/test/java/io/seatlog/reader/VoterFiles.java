package io.seatlog.reader;

import io.seatlog.api.members.Epoch;
import io.seatlog.config.ClusterConfig;
import java.nio.file.Path;

/** Lets a traced program write a reader's file of members without the reader's caches, which need no sync. */
public final class VoterFiles {
    private VoterFiles() {}

    public static void saveEpoch(ClusterConfig config, Path file) {
        new VoterDirectory(config, file)
                .addEpoch(Epoch.newBuilder().setNumber(1).build());
    }
}
