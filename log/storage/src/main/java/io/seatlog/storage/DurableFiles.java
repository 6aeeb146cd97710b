package io.seatlog.storage;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;

import com.google.common.util.concurrent.MoreExecutors;
import java.io.IOException;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** File operations whose result survives a power loss once they return: both the content and the directory entry. */
public final class DurableFiles {
    /** Mode 0600, for {@link #createFile}. */
    public static final FileAttribute<?> OWNER_ONLY =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

    private static final Logger LOG = LoggerFactory.getLogger(DurableFiles.class);

    private DurableFiles() {}

    /** Like {@link Files#createDirectories}, but only {@code directory} itself gets the {@code attributes}. */
    public static void createDirectories(Path directory, FileAttribute<?>... attributes) throws IOException {
        createMissingDirectories(directory.toAbsolutePath(), attributes);
        // Whoever created or renamed an existing directory may not have synced its entry.
        for (Path ancestor = directory.toRealPath().getParent(); ancestor != null; ancestor = ancestor.getParent()) {
            try {
                syncPath(ancestor);
            } catch (IOException e) {
                LOG.debug("Cannot sync {}, which may be unreadable or on a read-only file system", ancestor, e);
            }
        }
    }

    private static void createMissingDirectories(Path directory, FileAttribute<?>... attributes) throws IOException {
        Path parent = directory.getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createMissingDirectories(parent);
            Files.createDirectories(directory, attributes);
            syncPath(parent);
        }
    }

    /** Writes a file that must not exist. */
    public static void createFile(Path file, String text, FileAttribute<?>... attributes) throws IOException {
        Files.writeString(Files.createFile(file, attributes), text);
        syncPath(file);
        syncParent(file);
    }

    /** Creates or replaces {@code file} atomically. */
    public static void replaceFile(Path file, String text) throws IOException {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        syncPath(Files.writeString(temporaryFile, text));
        renamePath(temporaryFile, file);
    }

    /** Renames a durable file or directory atomically, within its parent. */
    public static void renamePath(Path source, Path target) throws IOException {
        Files.move(source, target, ATOMIC_MOVE);
        syncParent(target);
    }

    public static void deleteIfExists(Path file) throws IOException {
        if (Files.deleteIfExists(file)) {
            syncParent(file);
        }
    }

    private static void syncParent(Path path) throws IOException {
        syncPath(path.toAbsolutePath().resolveSibling("."));
    }

    /** An interrupt would close a {@link java.nio.channels.FileChannel}, but not this one. */
    static void syncPath(Path path) throws IOException {
        try (var channel = AsynchronousFileChannel.open(path, Set.of(READ), MoreExecutors.newDirectExecutorService())) {
            channel.force(true);
        }
    }
}
