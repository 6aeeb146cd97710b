package io.seatlog.replica;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.seatlog.core.model.LogPosition;
import io.seatlog.storage.StorageException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A position marker in a memory-backed file system. Where there is none, it stays empty, and every start counts as one
 * after a reboot.
 */
public final class MarkerFile implements PositionMarker, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(MarkerFile.class);
    private static final String ROOT_VARIABLE = "SEATLOG_MARKER_ROOT";
    private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");
    private static final Map<MarkerPaths, Value> VALUES_FOR_NEXT_OPEN = new ConcurrentHashMap<>();

    private final MarkerPaths paths;
    private final String bootId;
    private final int headerBytes;
    private final ByteBuffer content;
    private @Nullable RandomAccessFile file;
    private @Nullable Value valueWithoutFile;
    private boolean isLocationWritten;

    private MarkerFile(MarkerPaths paths, String bootId) {
        this.paths = paths;
        this.bootId = bootId;
        byte[] header = MarkerContent.encodeHeader(paths.dataDirectory(), paths.identity(), bootId);
        headerBytes = header.length;
        content = ByteBuffer.allocate(headerBytes + MarkerContent.VALUE_BYTES).put(header);
    }

    /** The caller holds the lock of the data directory. */
    static MarkerFile openMarker(ReplicaOptions options) {
        return openMarker(getRoot(), BOOT_ID_FILE, options.dataDirectory(), options.computeMarkerIdentity());
    }

    static MarkerFile openMarker(Path root, Path bootIdFile, Path dataDirectory, long identity) {
        MarkerPaths paths = resolvePaths(root, dataDirectory, identity);
        Value keptValue = VALUES_FOR_NEXT_OPEN.remove(paths);
        String bootId = "";
        try {
            bootId = Files.readString(bootIdFile).strip();
            var marker = new MarkerFile(paths, bootId);
            marker.openFile();
            return marker;
        } catch (IOException exception) {
            LOGGER.warn(
                    "No position marker in {}, so each start counts as one after a reboot. Set {} to a memory-backed"
                            + " directory. Cause: {}",
                    root,
                    ROOT_VARIABLE,
                    exception.toString());
            var marker = new MarkerFile(paths, bootId);
            marker.valueWithoutFile = keptValue;
            return marker;
        }
    }

    /** Has the effect of a reboot on the stopped replica of {@code dataDirectory}. */
    public static void deleteMarker(Path dataDirectory) throws IOException {
        for (Path marker : resolvePaths(getRoot(), dataDirectory, 0).listMarkersOfDataDirectory()) {
            Files.deleteIfExists(marker);
        }
    }

    /** Frees the marker of a temporary replica, which may be running and is never started again. */
    public static void deleteMarker(ReplicaOptions options) throws IOException {
        long identity = options.computeMarkerIdentity();
        Files.deleteIfExists(
                resolvePaths(getRoot(), options.dataDirectory(), identity).getMarker());
    }

    /** Without a file, passes the last written value to the next opening in this process, and to no later one. */
    void keepValueForNextOpen() {
        if (valueWithoutFile != null) {
            VALUES_FOR_NEXT_OPEN.put(paths, valueWithoutFile);
        }
    }

    @Override
    public @Nullable Value readValue() {
        try {
            return file == null ? valueWithoutFile : readOwnValue(paths.getMarker());
        } catch (IOException exception) {
            throw describeFailure("read", exception);
        }
    }

    /** One system call, so that a killed process leaves the old value or the new one. */
    @Override
    public void writeValue(Value value) {
        if (file == null) {
            valueWithoutFile = value;
            return;
        }
        MarkerContent.encodeValue(value, content.position(headerBytes));
        try {
            if (!isLocationWritten) {
                paths.writeLocation(bootId);
                isLocationWritten = true;
            }
            file.seek(0);
            file.write(content.array());
        } catch (IOException exception) {
            throw describeFailure("write", exception);
        }
    }

    @Override
    public List<LogPosition> readAllPositions() {
        List<LogPosition> positions = new ArrayList<>(PositionMarker.super.readAllPositions());
        findOtherMarkers().values().forEach(value -> positions.add(value.position()));
        return positions;
    }

    @Override
    public void deleteOtherMarkers() {
        for (Path marker : findOtherMarkers().keySet()) {
            try {
                Files.deleteIfExists(marker);
            } catch (IOException exception) {
                throw describeInaccessibleMarker(marker, exception);
            }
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

    private static MarkerPaths resolvePaths(Path root, Path dataDirectory, long identity) {
        try {
            return new MarkerPaths(root, dataDirectory.toRealPath(), identity);
        } catch (IOException exception) {
            throw new StorageException("cannot resolve " + dataDirectory + ": " + exception, exception);
        }
    }

    private void openFile() throws IOException {
        paths.prepareDirectory();
        if (readOwnValue(paths.getFormat1Marker()) != null) {
            Files.move(paths.getFormat1Marker(), paths.getMarker(), ATOMIC_MOVE);
        }
        var newFile = new RandomAccessFile(paths.getMarker().toFile(), "rw");
        try {
            // Allocates the memory, so that a full file system fails now and not while the replica votes.
            long length = newFile.length();
            newFile.seek(length);
            newFile.write(new byte[(int) Math.max(0, content.capacity() - length)]);
        } catch (IOException exception) {
            newFile.close();
            throw exception;
        }
        file = newFile;
    }

    private @Nullable Value readOwnValue(Path marker) throws IOException {
        MarkerContent stored = MarkerContent.readFile(marker);
        return stored != null
                        && isSameReplicaAndBoot(stored)
                        && stored.dataDirectory().equals(paths.dataDirectory().toString())
                ? stored.value()
                : null;
    }

    private boolean isSameReplicaAndBoot(MarkerContent stored) {
        return stored.identity().equals(Long.toString(paths.identity()))
                && stored.bootId().equals(bootId);
    }

    private Map<Path, Value> findOtherMarkers() {
        List<Path> candidates = new ArrayList<>();
        try {
            MarkerPaths.Location previous = paths.readLocation(bootId).orElse(null);
            if (previous != null) {
                if (!previous.isMounted()) {
                    throw describeInaccessibleMarker(
                            previous.marker(), new IOException("its file system is not mounted here"));
                }
                candidates.add(previous.marker());
            }
            if (file != null) {
                candidates.addAll(paths.listMarkersOfIdentity());
            }
        } catch (IOException exception) {
            throw describeFailure("find the predecessors of", exception);
        }
        Map<Path, Value> values = new HashMap<>();
        for (Path marker : candidates) {
            try {
                MarkerContent stored = MarkerContent.readFile(marker);
                if (stored != null
                        && isSameReplicaAndBoot(stored)
                        && (file == null || !Files.isSameFile(marker, paths.getMarker()))) {
                    values.put(marker, stored.value());
                }
            } catch (IOException exception) {
                throw describeInaccessibleMarker(marker, exception);
            }
        }
        return values;
    }

    private IllegalArgumentException describeInaccessibleMarker(Path marker, IOException cause) {
        return new IllegalArgumentException(
                "cannot access the replica's previous position marker, which would validate old copies of %s: %s. Make sure that %s no longer exists, and then delete %s"
                        .formatted(paths.dataDirectory(), cause, marker, paths.getLocationFile()),
                cause);
    }

    private StorageException describeFailure(String verb, IOException cause) {
        return new StorageException(
                "cannot " + verb + " the position marker " + paths.getMarker() + ": " + cause, cause);
    }
}
