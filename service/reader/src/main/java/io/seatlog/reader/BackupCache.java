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
import io.seatlog.server.backup.BackupParts;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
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
    private static final String BASE_FILE_NAME = "reader.base";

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
        Path file = Files.createDirectories(directory).resolve(FILE_NAME);
        Path baseFile = directory.resolve(BASE_FILE_NAME);
        // While the base exists, the other file is from a download that has failed.
        if (Files.notExists(baseFile) && Files.exists(file)) {
            Files.move(file, baseFile);
        }
        Files.deleteIfExists(file);
        BackupParts base = findBase(baseFile);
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
        var parts = new BackupParts(file, base == null ? chunks : base.completeDownload(chunks));
        checkArgument(
                parts.getFile().header().getHorizonMicros() != 0,
                "the backup has no horizon_micros; upgrade the voter");
        Files.deleteIfExists(baseFile);
        return parts;
    }

    /** Returns the size of the backup that is loaded, or about to be. */
    static long countBytes(Path directory) {
        return Math.max(
                directory.resolve(FILE_NAME).toFile().length(),
                directory.resolve(BASE_FILE_NAME).toFile().length());
    }

    private static @Nullable BackupParts findBase(Path file) throws IOException {
        try {
            return Files.exists(file) ? new BackupParts(file) : null;
        } catch (IOException | IllegalArgumentException exception) {
            LOG.warn("Downloading a whole backup, since the previous one is unusable: {}", exception.toString());
            Files.delete(file);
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
