package io.seatlog.server.backup;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.collect.Iterators;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import com.google.common.hash.HashingOutputStream;
import com.google.common.io.CountingInputStream;
import com.google.common.io.CountingOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.seatlog.api.backup.BackupChunk;
import io.seatlog.api.backup.BackupHeader;
import io.seatlog.catalog.state.Inventory;
import io.seatlog.command.Epoch;
import io.seatlog.command.StateMachine;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.Setting;
import io.seatlog.feed.CompleteTimes;
import io.seatlog.replica.Backup;
import io.seatlog.server.Release;
import io.seatlog.server.feed.CursorCodec;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.UUID;
import java.util.function.ObjLongConsumer;

/**
 * A verified backup on disk: a line with the format version, the length-delimited {@link BackupChunk}s, and the SHA-256
 * of all that.
 *
 * @param checksum the SHA-256 in hexadecimal
 */
public record BackupFile(Path path, BackupHeader header, String checksum) {
    private static final String MAGIC = "seatlog backup 1";
    private static final byte[] FIRST_LINE = (MAGIC + "\n").getBytes(US_ASCII);

    static Iterator<BackupChunk> createChunks(ClusterConfig config, Backup backup) {
        return createChunks(
                createHeader(config.withCapacity(backup.capacity()), backup.clusterVersion())
                        .build(),
                backup);
    }

    static BackupHeader.Builder createHeader(ClusterConfig config, int clusterVersion) {
        return BackupHeader.newBuilder()
                .setClusterVersion(clusterVersion)
                .setClusterId(config.clusterId().toString())
                .setSeatCount(config.getSeatCount())
                .setCatalogSeats(config.getCatalogSeats())
                .setRetryWindowMs(config.getRetryWindow().toMillis());
    }

    /** Returns {@code header} with the watermark and the part count of {@code backup}, and then the parts. */
    public static Iterator<BackupChunk> createChunks(BackupHeader header, Backup backup) {
        BackupHeader.Builder completeHeader = header.toBuilder()
                .setWatermarkMicros(backup.watermarkMicros())
                .setPartCount(backup.parts().size());
        return Iterators.concat(
                Iterators.singletonIterator(
                        BackupChunk.newBuilder().setHeader(completeHeader).build()),
                Iterators.transform(
                        backup.parts().iterator(),
                        part -> BackupChunk.newBuilder()
                                .setPart(UnsafeByteOperations.unsafeWrap(part))
                                .build()));
    }

    /** Creates {@code path} with mode 0600. It appears only when it is complete, verified and durable. */
    public static BackupFile writeFile(Path path, Iterator<BackupChunk> chunks) throws IOException {
        Path directory = path.toAbsolutePath().resolveSibling(".");
        Path temporaryFile = directory.resolve(path.getFileName() + "." + UUID.randomUUID() + ".partial");
        // SIGINT and SIGTERM skip the finally block.
        temporaryFile.toFile().deleteOnExit();
        Files.createFile(
                temporaryFile, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        try {
            try (var channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
                writeChunks(Channels.newOutputStream(channel), chunks, (_, _) -> {});
                channel.force(true);
            }
            BackupFile written = verifyFile(temporaryFile);
            Files.move(temporaryFile, path);
            try (var channel = FileChannel.open(directory)) {
                channel.force(true);
            }
            return new BackupFile(path, written.header, written.checksum);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }

    /** Returns the checksum. {@code chunkConsumer} also receives the offset at which the chunk ends. */
    static HashCode writeChunks(
            OutputStream file, Iterator<BackupChunk> chunks, ObjLongConsumer<BackupChunk> chunkConsumer)
            throws IOException {
        var output = new CountingOutputStream(new BufferedOutputStream(file));
        var hashedOutput = new HashingOutputStream(Hashing.sha256(), output);
        hashedOutput.write(FIRST_LINE);
        while (chunks.hasNext()) {
            BackupChunk chunk = chunks.next();
            chunk.writeDelimitedTo(hashedOutput);
            chunkConsumer.accept(chunk, output.getCount());
        }
        HashCode checksum = hashedOutput.hash();
        output.write(checksum.asBytes());
        output.flush();
        return checksum;
    }

    /** @throws IllegalArgumentException if the file is not a backup, or is damaged or truncated */
    public static BackupFile verifyFile(Path path) throws IOException {
        return readFile(path, (_, _) -> {});
    }

    /** Returns the cursor of the source cluster's change feed after which follows every command that this file lacks. */
    public String getCursor() {
        return new CursorCodec(UUID.fromString(header.getClusterId())).formatCursor(header.getWatermarkMicros());
    }

    /** Returns the last millisecond of which this file has every command. */
    public Instant getCompleteTime() {
        return Instant.ofEpochMilli(CompleteTimes.toCompleteMillis(header.getWatermarkMicros()));
    }

    public static long getCatalogSeats(BackupHeader header) {
        return header.getCatalogSeats() != 0 ? header.getCatalogSeats() : Setting.CATALOG_SEATS.getDefaultValue();
    }

    public static int getClusterVersion(BackupHeader header) {
        return Math.max(Epoch.FIRST_CLUSTER_VERSION, header.getClusterVersion());
    }

    /**
     * Returns the state machine through which {@code inventory} restores a backup.
     *
     * @throws IllegalArgumentException if this release does not support {@code clusterVersion}
     */
    public static StateMachine createStateMachine(Inventory inventory, int clusterVersion) {
        requireSupportedVersion(clusterVersion);
        StateMachine stateMachine = Release.createStateMachine(inventory);
        if (clusterVersion > Epoch.FIRST_CLUSTER_VERSION) {
            // A backup has no members, and the inventory already has its capacity.
            stateMachine.startEpoch(Epoch.createFirst(0, 0, 0).createSuccessor().withClusterVersion(clusterVersion));
        }
        return stateMachine;
    }

    private static void requireSupportedVersion(int clusterVersion) {
        checkArgument(
                clusterVersion <= Release.getMaxClusterVersion(),
                "the backup has the cluster version %s, but this binary supports at most %s; use a newer release",
                clusterVersion,
                Release.getMaxClusterVersion());
    }

    /** Returns {@code config} as the configuration of a cluster that starts from this backup. */
    public ClusterConfig applyTo(ClusterConfig config) {
        return config.withSetting(Setting.SEAT_COUNT, header.getSeatCount())
                .withSetting(Setting.CATALOG_SEATS, Math.max(config.getCatalogSeats(), getCatalogSeats(header)))
                .withSetting(Setting.RETRY_WINDOW_MS, header.getRetryWindowMs())
                .withBackupChecksum(checksum);
    }

    /** @throws IllegalArgumentException unless {@code config} is that of a new cluster that starts from this file */
    public static Backup loadBackup(Path path, ClusterConfig config) throws IOException {
        var parts = new BackupParts(path);
        BackupFile file = parts.getFile();
        checkArgument(
                !file.header.getClusterId().equals(config.clusterId().toString()),
                "cluster_id = \"%s\" is that of the backup: expected a new cluster from 'seatlog configure --backup'",
                config.clusterId());
        checkArgument(
                file.applyTo(config).equals(config),
                "%s requires backup_checksum = \"%s\", seat_count = %s and retry_window_ms = %s, as 'seatlog configure --backup' writes them",
                path,
                file.checksum,
                file.header.getSeatCount(),
                file.header.getRetryWindowMs());
        int clusterVersion = getClusterVersion(file.header);
        requireSupportedVersion(clusterVersion);
        return new Backup(file.header.getWatermarkMicros(), parts, Map.of(), clusterVersion);
    }

    /** @param partConsumer also receives the offset in the file at which the part ends */
    static BackupFile readFile(Path path, ObjLongConsumer<BackupChunk> partConsumer) throws IOException {
        checkArgument(!Files.isDirectory(path), "%s is a directory, expected a backup file", path);
        try (var input = new CountingInputStream(new BufferedInputStream(Files.newInputStream(path)))) {
            var hashedInput = new HashingInputStream(Hashing.sha256(), input);
            checkArgument(
                    Arrays.equals(hashedInput.readNBytes(FIRST_LINE.length), FIRST_LINE),
                    "%s does not start with '%s'",
                    path,
                    MAGIC);
            BackupHeader header = readChunk(path, hashedInput).getHeader();
            for (int index = 0; index < header.getPartCount(); index++) {
                partConsumer.accept(readChunk(path, hashedInput), input.getCount());
            }
            HashCode checksum = hashedInput.hash();
            checkArgument(
                    Arrays.equals(input.readNBytes(checksum.bits() / Byte.SIZE + 1), checksum.asBytes()),
                    "%s is damaged: its checksum is wrong",
                    path);
            return new BackupFile(path, header, checksum.toString());
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalArgumentException(path + " is damaged or truncated", exception);
        }
    }

    private static BackupChunk readChunk(Path path, InputStream input) throws IOException {
        BackupChunk chunk = BackupChunk.parseDelimitedFrom(input);
        checkArgument(chunk != null, "%s is damaged or truncated", path);
        return chunk;
    }
}
