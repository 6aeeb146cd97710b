package io.seatlog.reader;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.AbstractIterator;
import io.grpc.Channel;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import io.seatlog.api.backup.BackupChunk;
import io.seatlog.api.backup.BackupsGrpc;
import io.seatlog.api.backup.DownloadRequest;
import io.seatlog.server.FixedKeysFile;
import io.seatlog.server.backup.BackupFile;
import io.seatlog.server.backup.BackupParts;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A reader's data directory. It keeps the last backup, so that the next download has only the changed parts. */
final class BackupCache implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BackupCache.class);
    private static final String FILE_NAME = "reader.backup";
    private static final String NEW_FILE_NAME = "reader.download";

    /** A voter takes up to 10 s for its checkpoint. */
    private static final int CHUNK_TIMEOUT_SECONDS = 15;

    private final Path directory;
    private final FileChannel lockFile;

    BackupCache(Path directory) throws IOException {
        checkArgument(
                Files.notExists(directory.resolve(FixedKeysFile.FILE_NAME)),
                "%s is a voter's data directory; expected one of the reader's own",
                directory);
        this.directory = Files.createDirectories(directory);
        lockFile =
                FileChannel.open(directory.resolve("reader.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (lockFile.tryLock() == null) {
            lockFile.close();
            throw new IOException("another reader uses the data directory " + directory);
        }
    }

    /** Returns a backup with every command that was acknowledged before this call, whose results a quorum has confirmed. */
    BackupParts downloadBackup(Channel voter) throws IOException {
        try (var leftovers = Files.newDirectoryStream(Files.createDirectories(directory), NEW_FILE_NAME + "*")) {
            for (Path leftover : leftovers) {
                Files.delete(leftover);
            }
        }
        Path file = directory.resolve(FILE_NAME);
        BackupParts base = findBase(file);
        BlockingClientCall<?, BackupChunk> call = BackupsGrpc.newBlockingV2Stub(voter)
                .download(DownloadRequest.newBuilder()
                        .setRequireConfirmedResults(true)
                        .addAllKnownParts(base == null ? List.of() : base.listKnownParts())
                        .build());
        Iterator<BackupChunk> chunks = new AbstractIterator<>() {
            @Override
            protected @Nullable BackupChunk computeNext() {
                BackupChunk chunk = readChunk(call);
                return chunk == null ? endOfData() : chunk;
            }
        };
        BackupFile written = BackupFile.writeFile(
                directory.resolve(NEW_FILE_NAME), base == null ? chunks : base.completeDownload(chunks));
        checkArgument(written.header().getHorizonMicros() != 0, "the backup has no horizon_micros; upgrade the voter");
        return new BackupParts(Files.move(written.path(), file, StandardCopyOption.ATOMIC_MOVE));
    }

    private static @Nullable BackupParts findBase(Path file) {
        try {
            return Files.exists(file) ? new BackupParts(file) : null;
        } catch (IOException | IllegalArgumentException exception) {
            LOG.warn("Downloading a whole backup, since the previous one is unusable: {}", exception.toString());
            return null;
        }
    }

    /** Returns null at the end of the stream. */
    private static @Nullable BackupChunk readChunk(BlockingClientCall<?, BackupChunk> call) {
        try {
            return call.read(CHUNK_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } catch (StatusException exception) {
            throw exception.getStatus().asRuntimeException();
        } catch (TimeoutException _) {
            throw Status.DEADLINE_EXCEEDED
                    .withDescription("no part of the backup within " + CHUNK_TIMEOUT_SECONDS + " s")
                    .asRuntimeException();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw Status.CANCELLED.asRuntimeException();
        }
    }

    @Override
    public void close() throws IOException {
        lockFile.close();
    }
}
