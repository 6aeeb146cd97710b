package io.seatlog.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.UncheckedExecutionException;
import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A directory of the real file system, locked against other users until {@link #close}.
 *
 * <p>I/O bypasses the page cache. It uses {@link AsynchronousFileChannel} on the calling thread, because an interrupt
 * closes a {@code FileChannel} but has no effect on this one.
 */
public final class FileDisk implements Disk, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FileDisk.class);
    private static final String LOCK_FILE = "storage.lock";
    private static final OpenOption DIRECT = findDirectOption();
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final int READ_ATTEMPT_COUNT = 3;
    private static final int BLOCK_BYTES = 4096;
    private static final int TRANSFER_BYTES = 1 << 20;
    private static final ThreadLocal<ByteBuffer> TRANSFER_BUFFER = ThreadLocal.withInitial(
            () -> ByteBuffer.allocateDirect(TRANSFER_BYTES + BLOCK_BYTES).alignedSlice(BLOCK_BYTES));

    // Closing any descriptor of a file releases the process's POSIX lock, so a second opener must be stopped earlier.
    private static final Set<Path> LOCKED_DIRECTORIES = ConcurrentHashMap.newKeySet();

    private final Path directory;
    private final AsynchronousFileChannel lockChannel;
    private final boolean directIo;
    private final Map<String, AsynchronousFileChannel> channels = new ConcurrentHashMap<>();

    /** Creates {@code directory} if necessary and locks it. Throws {@link StorageException} if it is in use. */
    public FileDisk(Path directory) {
        this(directory, true);
    }

    /** Like the constructor, for a caller that only reads. Creates no file, so the file system may be read-only. */
    public static FileDisk openForReading(Path directory) {
        return new FileDisk(directory, false);
    }

    private FileDisk(Path directory, boolean isWritable) {
        try {
            if (isWritable) {
                DurableFiles.createDirectories(directory);
            }
            this.directory = directory.toRealPath();
            if (!LOCKED_DIRECTORIES.add(this.directory)) {
                throw new StorageException("data directory " + directory + " is in use by this process");
            }
            this.directIo = isWritable && supportsDirectIo(this.directory);
            this.lockChannel = lockDirectory(this.directory, isWritable);
        } catch (IOException e) {
            throw new StorageException("cannot open data directory " + directory + ": " + e, e);
        }
    }

    // The class is exported by jdk.unsupported, but naming it raises a javac warning that cannot be suppressed.
    private static OpenOption findDirectOption() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("the Java runtime lacks the module jdk.unsupported", e);
        }
    }

    private static AsynchronousFileChannel lockDirectory(Path directory, boolean isWritable) throws IOException {
        AsynchronousFileChannel channel = null;
        boolean locked = false;
        try {
            Path lockFile = directory.resolve(LOCK_FILE);
            // A copy can lack the lock file, and then has no writer.
            channel = isWritable
                    ? openChannel(lockFile, CREATE, WRITE)
                    : openChannel(Files.exists(lockFile) ? lockFile : directory, READ);
            locked = channel.tryLock(0, Long.MAX_VALUE, !isWritable) != null;
            if (!locked) {
                throw new StorageException("data directory " + directory + " is in use by another process");
            }
            return channel;
        } finally {
            if (!locked) {
                if (channel != null) {
                    channel.close();
                }
                LOCKED_DIRECTORIES.remove(directory);
            }
        }
    }

    private static boolean supportsDirectIo(Path directory) {
        try {
            openChannel(directory.resolve(LOCK_FILE), CREATE, WRITE, DIRECT).close();
            return true;
        } catch (IOException | UnsupportedOperationException e) {
            LOG.warn("Direct I/O is unavailable in {}; using the page cache: {}", directory, e.toString());
            return false;
        }
    }

    private static AsynchronousFileChannel openChannel(Path path, OpenOption... options) throws IOException {
        return AsynchronousFileChannel.open(path, Set.of(options), MoreExecutors.newDirectExecutorService());
    }

    @Override
    public int getBlockBytes() {
        return BLOCK_BYTES;
    }

    @Override
    public List<String> listFiles() {
        try (var paths = Files.list(directory)) {
            return paths.map(path -> path.getFileName().toString()).sorted().toList();
        } catch (IOException e) {
            throw describeFailure("list", directory, e);
        }
    }

    @Override
    public void create(String name) {
        runOperation("create", name, path -> openChannel(path, CREATE, WRITE).close());
    }

    @Override
    public long getSize(String name) {
        Path path = directory.resolve(name);
        try {
            return Files.size(path);
        } catch (IOException e) {
            throw describeFailure("stat", path, e);
        }
    }

    @Override
    public void setSize(String name, long sizeBytes) {
        runOperation("resize", name, path -> {
            // RandomAccessFile would create a missing file.
            try (var file = new RandomAccessFile(path.toRealPath().toFile(), "rw")) {
                file.setLength(sizeBytes);
            }
        });
    }

    @Override
    public void read(String name, long offset, byte[] target, int targetIndex, int length) {
        runOperation("read", name, path -> {
            try (var channel = openDataChannel(path, READ)) {
                ByteBuffer buffer = TRANSFER_BUFFER.get();
                for (int done = 0; done < length; ) {
                    long position = offset + done;
                    int skipped = (int) (position % BLOCK_BYTES);
                    int expected = Math.min(length - done, TRANSFER_BYTES - skipped);
                    buffer.clear().limit(Blocks.roundUp(skipped + expected, BLOCK_BYTES));
                    int received = readWithRetries(channel, path, buffer, position - skipped) - skipped;
                    if (received <= 0) {
                        throw new EOFException("end of file at offset " + position);
                    }
                    int copied = Math.min(expected, received);
                    buffer.get(skipped, target, targetIndex + done, copied);
                    done += copied;
                }
            }
        });
    }

    @Override
    public void write(String name, long offset, byte[] source, int length) {
        Blocks.checkAligned(offset, length, BLOCK_BYTES);
        runOperation("write", name, _ -> {
            ByteBuffer buffer = TRANSFER_BUFFER.get();
            for (int done = 0; done < length; ) {
                buffer.clear()
                        .put(source, done, Math.min(length - done, TRANSFER_BYTES))
                        .flip();
                done += Futures.getUnchecked(getChannel(name).write(buffer, offset + done));
            }
        });
    }

    @Override
    public void sync(String name) {
        runOperation("sync", name, path -> {
            AsynchronousFileChannel channel = channels.get(name);
            if (channel != null) {
                channel.force(false);
                return;
            }
            // Only a file that is written keeps a descriptor.
            try (var temporaryChannel = openDataChannel(path, WRITE)) {
                temporaryChannel.force(false);
            }
        });
    }

    @Override
    public void rename(String sourceName, String targetName) {
        runOperation("rename", sourceName, path -> {
            closeChannel(sourceName);
            closeChannel(targetName);
            Files.move(path, directory.resolve(targetName), StandardCopyOption.ATOMIC_MOVE);
        });
    }

    @Override
    public void delete(String name) {
        runOperation("delete", name, path -> {
            closeChannel(name);
            Files.delete(path);
        });
    }

    @Override
    public long generateId() {
        return RANDOM.nextLong();
    }

    @Override
    public void syncDirectory() {
        runOperation("sync", "", DurableFiles::syncPath);
    }

    /** Closes all files and releases the lock. It syncs nothing. */
    @Override
    public synchronized void close() {
        if (!lockChannel.isOpen()) {
            return;
        }
        try (lockChannel) {
            for (String name : channels.keySet()) {
                closeChannel(name);
            }
        } catch (IOException e) {
            throw describeFailure("close", directory, e);
        } finally {
            LOCKED_DIRECTORIES.remove(directory);
        }
    }

    @Override
    public String toString() {
        return directory.toString();
    }

    private AsynchronousFileChannel getChannel(String name) throws IOException {
        AsynchronousFileChannel channel = channels.get(name);
        if (channel == null) {
            channel = openDataChannel(directory.resolve(name), WRITE);
            channels.put(name, channel);
        }
        return channel;
    }

    private AsynchronousFileChannel openDataChannel(Path path, OpenOption mode) throws IOException {
        return directIo ? openChannel(path, mode, DIRECT) : openChannel(path, mode);
    }

    /** A device reports most damaged sectors as a read error, not as wrong bytes. */
    private static int readWithRetries(AsynchronousFileChannel channel, Path path, ByteBuffer buffer, long position) {
        for (int attempt = 1; ; attempt++) {
            try {
                return Futures.getUnchecked(channel.read(buffer.rewind(), position));
            } catch (UncheckedExecutionException e) {
                if (attempt == READ_ATTEMPT_COUNT) {
                    throw new CorruptedStorageException(
                            "cannot read %s at offset %d: %s".formatted(path, position, e.getMessage()));
                }
            }
        }
    }

    private void closeChannel(String name) throws IOException {
        AsynchronousFileChannel channel = channels.remove(name);
        if (channel != null) {
            channel.close();
        }
    }

    private interface FileOperation {
        void run(Path path) throws IOException;
    }

    private void runOperation(String verb, String name, FileOperation operation) {
        Path path = directory.resolve(name);
        if (!lockChannel.isOpen()) {
            throw new StorageException("cannot " + verb + " " + path + ": the disk is closed");
        }
        try {
            operation.run(path);
        } catch (IOException | UncheckedExecutionException e) {
            throw describeFailure(verb, path, e);
        }
    }

    private static StorageException describeFailure(String verb, Path path, Exception cause) {
        return new StorageException("cannot " + verb + " " + path + ": " + describeReason(cause), cause);
    }

    /** The message of a {@link FileSystemException} repeats the path, and often lacks the reason. */
    private static String describeReason(Exception failure) {
        return switch (Throwables.getRootCause(failure)) {
            case NoSuchFileException _ -> "No such file or directory";
            case AccessDeniedException _ -> "Permission denied";
            case FileSystemException cause ->
                Objects.requireNonNullElse(cause.getReason(), cause.getClass().getSimpleName());
            case Throwable cause -> Objects.requireNonNullElse(cause.getMessage(), cause.toString());
        };
    }
}
