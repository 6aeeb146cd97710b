package io.seatlog.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.common.hash.Hashing;
import com.sun.security.auth.module.UnixSystem;
import io.seatlog.core.model.LogPosition;
import io.seatlog.storage.StorageException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A position marker in a memory-backed file system. Where there is none, it stays empty, and every start counts as one
 * after a reboot.
 *
 * <p>The file holds the data directory, the replica's identity and the boot ID, each followed by a zero byte, and then the
 * incarnation and the position.
 */
public final class MarkerFile implements PositionMarker, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(MarkerFile.class);
    private static final String ROOT_VARIABLE = "SEATLOG_MARKER_ROOT";
    private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");
    private static final Set<String> MEMORY_FILE_SYSTEMS = Set.of("tmpfs", "ramfs", "devtmpfs");
    private static final Set<PosixFilePermission> OWNER_ONLY = PosixFilePermissions.fromString("rwx------");

    private final @Nullable RandomAccessFile file;
    private final Path path;
    private final int headerBytes;
    private final ByteBuffer content;

    private MarkerFile(@Nullable RandomAccessFile file, Path path, String header) {
        this.file = file;
        this.path = path;
        byte[] encodedHeader = header.getBytes(UTF_8);
        headerBytes = encodedHeader.length;
        content = ByteBuffer.allocate(headerBytes + 2 * Long.BYTES).put(encodedHeader);
    }

    /** The caller holds the lock of the data directory. */
    static MarkerFile openMarker(ReplicaOptions options) {
        return openMarker(
                getRoot(),
                BOOT_ID_FILE,
                options.dataDirectory(),
                options.createCoreConfig().identity());
    }

    static MarkerFile openMarker(Path root, Path bootIdFile, Path dataDirectory, long identity) {
        try {
            Path realDirectory = dataDirectory.toRealPath();
            String header = realDirectory + "\0" + identity + "\0"
                    + Files.readString(bootIdFile).strip() + "\0";
            Path path = resolveMarker(root, realDirectory);
            var file = new RandomAccessFile(path.toFile(), "rw");
            return new MarkerFile(file, path, header);
        } catch (IOException exception) {
            LOGGER.warn(
                    "No position marker in {}, so each start counts as one after a reboot. Set {} to a memory-backed"
                            + " directory. Cause: {}",
                    root,
                    ROOT_VARIABLE,
                    exception.toString());
            return new MarkerFile(null, root, "");
        }
    }

    /** Has the effect of a reboot on the stopped replica of {@code dataDirectory}. */
    public static void deleteMarker(Path dataDirectory) throws IOException {
        Files.deleteIfExists(resolveMarker(getRoot(), dataDirectory.toRealPath()));
    }

    /** Deletes the markers of data directories that no longer exist, which would otherwise take memory until a reboot. */
    void deleteOrphans() {
        if (file == null) {
            return;
        }
        try (var markers = Files.newDirectoryStream(Objects.requireNonNull(path.getParent()))) {
            for (Path marker : markers) {
                String text = new String(Files.readAllBytes(marker), UTF_8);
                int end = text.indexOf('\0');
                if (end > 0 && Files.notExists(Path.of(text.substring(0, end)))) {
                    Files.deleteIfExists(marker);
                }
            }
        } catch (IOException exception) {
            LOGGER.debug("Another process is deleting the orphaned markers", exception);
        }
    }

    @Override
    public @Nullable LogPosition readPosition() {
        try {
            byte[] stored = file == null ? new byte[0] : Files.readAllBytes(path);
            if (stored.length < content.capacity()
                    || !Arrays.equals(stored, 0, headerBytes, content.array(), 0, headerBytes)) {
                return null;
            }
            ByteBuffer values = ByteBuffer.wrap(stored).position(headerBytes);
            return new LogPosition(values.getLong(), values.getLong());
        } catch (IOException exception) {
            throw new StorageException("cannot read the position marker " + path + ": " + exception, exception);
        }
    }

    /** One system call, so that a killed process leaves the old value or the new one. */
    @Override
    public void writePosition(LogPosition position) {
        if (file == null) {
            return;
        }
        content.position(headerBytes).putLong(position.incarnation()).putLong(position.position());
        try {
            file.seek(0);
            file.write(content.array());
        } catch (IOException exception) {
            throw new StorageException("cannot write the position marker " + path + ": " + exception, exception);
        }
    }

    @Override
    public void close() {
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static Path getRoot() {
        return Path.of(Objects.requireNonNullElse(System.getenv(ROOT_VARIABLE), "/dev/shm"));
    }

    /** A marker that another user could lower, or that a disk image includes, would hide a rollback. */
    private static Path resolveMarker(Path root, Path realDataDirectory) throws IOException {
        String type = Files.getFileStore(root).type();
        if (!MEMORY_FILE_SYSTEMS.contains(type)) {
            throw new IOException("the file system of " + root + " is " + type + ", expected tmpfs");
        }
        long userId = new UnixSystem().getUid();
        Path directory = root.resolve("seatlog-" + userId);
        Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
        if (!Files.getAttribute(directory, "unix:uid", NOFOLLOW_LINKS).equals((int) userId)
                || !Files.getPosixFilePermissions(directory, NOFOLLOW_LINKS).equals(OWNER_ONLY)) {
            throw new IOException(directory + " must belong to user " + userId + " and have mode 700");
        }
        return directory.resolve(
                Hashing.sha256().hashString(realDataDirectory.toString(), UTF_8).toString());
    }
}
