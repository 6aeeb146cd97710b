package io.seatlog.feed;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.AccessMode;
import java.nio.file.CopyOption;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.nio.file.StandardOpenOption;
import java.nio.file.WatchService;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.FileAttributeView;
import java.nio.file.attribute.FileStoreAttributeView;
import java.nio.file.attribute.UserPrincipalLookupService;
import java.nio.file.spi.FileSystemProvider;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A view of the default file system with switchable faults. It implements only the operations that the feed uses. */
final class FaultyDisk extends FileSystemProvider {
    static final long TOTAL_BYTES = 20L << 30;

    volatile boolean isReadOnly;
    volatile boolean isHung;
    volatile boolean failsAttributes;
    /** Whether all directories are on one file system. */
    volatile boolean isUnmounted;
    /** A channel of another mount cannot write. */
    volatile int mountNumber;

    volatile Duration syncDelay = Duration.ZERO;
    volatile long usableBytes = TOTAL_BYTES;
    /** Takes the file's name. */
    volatile Predicate<String> isUnreadable = _ -> false;

    private final FileStore rootStore = new FaultyStore();
    private final FileSystem fileSystem = new FaultyFileSystem();

    Path wrapPath(Path path) {
        return Reflection.newProxy(Path.class, new PathHandler(path));
    }

    private static Path unwrapPath(Path path) {
        return Proxy.isProxyClass(path.getClass()) ? ((PathHandler) Proxy.getInvocationHandler(path)).path : path;
    }

    private Path unwrapWritablePath(Path path) throws IOException {
        checkWritable();
        return unwrapPath(path);
    }

    private void waitWhileHung() {
        while (isHung) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
        }
    }

    private void checkWritable() throws IOException {
        waitWhileHung();
        if (isReadOnly) {
            throw new IOException("Read-only file system");
        }
    }

    private final class PathHandler implements InvocationHandler {
        private final Path path;

        PathHandler(Path path) {
            this.path = path;
        }

        @Override
        public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] arguments) throws Throwable {
            if (method.getName().equals("getFileSystem")) {
                return fileSystem;
            }
            Object[] unwrappedArguments = Arrays.stream(arguments == null ? new Object[0] : arguments)
                    .map(argument -> argument instanceof Path other ? unwrapPath(other) : argument)
                    .toArray();
            try {
                Object result = method.invoke(path, unwrappedArguments);
                return result instanceof Path other ? wrapPath(other) : result;
            } catch (InvocationTargetException exception) {
                throw exception.getCause();
            }
        }
    }

    @Override
    public FileChannel newFileChannel(Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes)
            throws IOException {
        Path file = options.contains(StandardOpenOption.WRITE) ? unwrapWritablePath(path) : unwrapPath(path);
        return new FaultyChannel(FileChannel.open(file, options, attributes), String.valueOf(file.getFileName()));
    }

    @Override
    public SeekableByteChannel newByteChannel(
            Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes) throws IOException {
        return newFileChannel(path, options, attributes);
    }

    @Override
    public DirectoryStream<Path> newDirectoryStream(Path directory, DirectoryStream.Filter<? super Path> filter)
            throws IOException {
        List<Path> files = new ArrayList<>();
        try (DirectoryStream<Path> stream = Files.newDirectoryStream(unwrapPath(directory), filter)) {
            stream.forEach(file -> files.add(wrapPath(file)));
        }
        return new DirectoryStream<>() {
            @Override
            public Iterator<Path> iterator() {
                return files.iterator();
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public void createDirectory(Path directory, FileAttribute<?>... attributes) throws IOException {
        Files.createDirectory(unwrapWritablePath(directory), attributes);
    }

    @Override
    public void delete(Path path) throws IOException {
        Files.delete(unwrapWritablePath(path));
    }

    @Override
    public void move(Path source, Path target, CopyOption... options) throws IOException {
        Files.move(unwrapWritablePath(source), unwrapPath(target), options);
    }

    @Override
    public void checkAccess(Path path, AccessMode... modes) throws IOException {
        unwrapPath(path).getFileSystem().provider().checkAccess(unwrapPath(path), modes);
    }

    @Override
    public <A extends BasicFileAttributes> A readAttributes(Path path, Class<A> type, LinkOption... options)
            throws IOException {
        if (failsAttributes) {
            throw new IOException("Input/output error");
        }
        return Files.readAttributes(unwrapPath(path), type, options);
    }

    @Override
    public FileStore getFileStore(Path path) {
        return isUnmounted ? rootStore : new FaultyStore();
    }

    @Override
    public String getScheme() {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileSystem newFileSystem(URI uri, Map<String, ?> environment) {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileSystem getFileSystem(URI uri) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Path getPath(URI uri) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void copy(Path source, Path target, CopyOption... options) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean isSameFile(Path path, Path other) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean isHidden(Path path) {
        throw new UnsupportedOperationException();
    }

    @Override
    public <V extends FileAttributeView> V getFileAttributeView(Path path, Class<V> type, LinkOption... options) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Map<String, Object> readAttributes(Path path, String attributes, LinkOption... options) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void setAttribute(Path path, String attribute, Object value, LinkOption... options) {
        throw new UnsupportedOperationException();
    }

    private final class FaultyChannel extends FileChannel {
        private final FileChannel channel;
        private final String fileName;
        private final int channelMountNumber = mountNumber;

        FaultyChannel(FileChannel channel, String fileName) {
            this.channel = channel;
            this.fileName = fileName;
        }

        private void checkReadable() throws IOException {
            waitWhileHung();
            if (isUnreadable.test(fileName)) {
                throw new IOException("Input/output error");
            }
        }

        @Override
        public int read(ByteBuffer target) throws IOException {
            checkReadable();
            return channel.read(target);
        }

        @Override
        public int read(ByteBuffer target, long position) throws IOException {
            checkReadable();
            return channel.read(target, position);
        }

        @Override
        public int write(ByteBuffer source, long position) throws IOException {
            checkWritable();
            if (channelMountNumber != mountNumber) {
                throw new IOException("Input/output error");
            }
            if (usableBytes < source.remaining()) {
                throw new IOException("No space left on device");
            }
            return channel.write(source, position);
        }

        /** The tests cut no power, so the real sync would only take time. */
        @Override
        public void force(boolean includesMetadata) {
            Uninterruptibles.sleepUninterruptibly(syncDelay);
        }

        @Override
        public long size() throws IOException {
            return channel.size();
        }

        @Override
        public long position() throws IOException {
            return channel.position();
        }

        @Override
        protected void implCloseChannel() throws IOException {
            channel.close();
        }

        @Override
        public long read(ByteBuffer[] targets, int offset, int length) {
            throw new UnsupportedOperationException();
        }

        @Override
        public int write(ByteBuffer source) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long write(ByteBuffer[] sources, int offset, int length) {
            throw new UnsupportedOperationException();
        }

        @Override
        public FileChannel position(long position) {
            throw new UnsupportedOperationException();
        }

        @Override
        public FileChannel truncate(long size) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long transferTo(long position, long count, WritableByteChannel target) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long transferFrom(ReadableByteChannel source, long position, long count) {
            throw new UnsupportedOperationException();
        }

        @Override
        public MappedByteBuffer map(MapMode mode, long position, long size) {
            throw new UnsupportedOperationException();
        }

        @Override
        public FileLock lock(long position, long size, boolean isShared) {
            throw new UnsupportedOperationException();
        }

        @Override
        public FileLock tryLock(long position, long size, boolean isShared) {
            throw new UnsupportedOperationException();
        }
    }

    private final class FaultyStore extends FileStore {
        @Override
        public long getTotalSpace() {
            return TOTAL_BYTES;
        }

        @Override
        public long getUsableSpace() {
            return usableBytes;
        }

        @Override
        public String name() {
            throw new UnsupportedOperationException();
        }

        @Override
        public String type() {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean isReadOnly() {
            throw new UnsupportedOperationException();
        }

        @Override
        public long getUnallocatedSpace() {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean supportsFileAttributeView(Class<? extends FileAttributeView> type) {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean supportsFileAttributeView(String name) {
            throw new UnsupportedOperationException();
        }

        @Override
        public <V extends FileStoreAttributeView> V getFileStoreAttributeView(Class<V> type) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Object getAttribute(String attribute) {
            throw new UnsupportedOperationException();
        }
    }

    private final class FaultyFileSystem extends FileSystem {
        @Override
        public FileSystemProvider provider() {
            return FaultyDisk.this;
        }

        @Override
        public void close() {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean isOpen() {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean isReadOnly() {
            throw new UnsupportedOperationException();
        }

        @Override
        public String getSeparator() {
            throw new UnsupportedOperationException();
        }

        @Override
        public Iterable<Path> getRootDirectories() {
            throw new UnsupportedOperationException();
        }

        @Override
        public Iterable<FileStore> getFileStores() {
            throw new UnsupportedOperationException();
        }

        @Override
        public Set<String> supportedFileAttributeViews() {
            throw new UnsupportedOperationException();
        }

        @Override
        public Path getPath(String first, String... more) {
            throw new UnsupportedOperationException();
        }

        @Override
        public PathMatcher getPathMatcher(String pattern) {
            throw new UnsupportedOperationException();
        }

        @Override
        public UserPrincipalLookupService getUserPrincipalLookupService() {
            throw new UnsupportedOperationException();
        }

        @Override
        public WatchService newWatchService() {
            throw new UnsupportedOperationException();
        }
    }
}
