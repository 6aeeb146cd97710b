package io.seatlog.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.common.hash.Hashing;
import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Where the markers of one replica are. A name has the data directory, so that a copy of a whole cluster has its own
 * markers, and the identity, since containers can share both a marker root and a path.
 *
 * @param dataDirectory a real path
 */
record MarkerPaths(Path root, Path dataDirectory, long identity) {
    private static final Set<String> MEMORY_FILE_SYSTEMS = Set.of("tmpfs", "ramfs", "devtmpfs");
    private static final Set<PosixFilePermission> OWNER_ONLY = PosixFilePermissions.fromString("rwx------");

    record Location(String deviceId, Path marker) {
        /** In another container, the path leads to another file system, and the marker may still exist. */
        boolean isMounted() throws IOException {
            return readDeviceId(marker).equals(deviceId);
        }
    }

    /** A marker that another user could lower, or that a disk image includes, would hide a rollback. */
    void prepareDirectory() throws IOException {
        String type = Files.getFileStore(root).type();
        if (!MEMORY_FILE_SYSTEMS.contains(type)) {
            throw new IOException("the file system of " + root + " is " + type + ", expected tmpfs");
        }
        long userId = new UnixSystem().getUid();
        Path directory = getDirectory();
        Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
        if (!Files.getAttribute(directory, "unix:uid", NOFOLLOW_LINKS).equals((int) userId)
                || !Files.getPosixFilePermissions(directory, NOFOLLOW_LINKS).equals(OWNER_ONLY)) {
            throw new IOException(directory + " must belong to user " + userId + " and have mode 700");
        }
    }

    Path getMarker() {
        return getDirectory().resolve(hashDataDirectory() + "-" + HexFormat.of().toHexDigits(identity));
    }

    Path getFormat1Marker() {
        return getDirectory().resolve(hashDataDirectory());
    }

    /** Returns the markers of any identity for {@link #dataDirectory}. */
    List<Path> listMarkersOfDataDirectory() throws IOException {
        return listMarkers(hashDataDirectory() + "*");
    }

    /** Returns the files in this user's directory that can be markers of {@link #identity}. Names of format 1 lack it. */
    List<Path> listMarkersOfIdentity() throws IOException {
        return listMarkers("?".repeat(hashDataDirectory().length()) + "{,-"
                + HexFormat.of().toHexDigits(identity) + "}");
    }

    /** The file in the data directory that names its last written marker, which may be under another root or user. */
    Path getLocationFile() {
        return dataDirectory.resolve("marker-location");
    }

    /** Returns nothing after a reboot, which has erased that marker. */
    Optional<Location> readLocation(String bootId) throws IOException {
        if (!Files.exists(getLocationFile())) {
            return Optional.empty();
        }
        String[] fields = new String(Files.readAllBytes(getLocationFile()), UTF_8).split("\n", 3);
        return fields.length == 3 && fields[0].equals(bootId) && fields[2].indexOf('\0') < 0
                ? Optional.of(new Location(fields[1], Path.of(fields[2])))
                : Optional.empty();
    }

    /** Needs no sync, because the content matters only until the next reboot. */
    void writeLocation(String bootId) throws IOException {
        var location = new Location(readDeviceId(getMarker()), getMarker());
        if (!readLocation(bootId).equals(Optional.of(location))) {
            Path temporaryFile = Path.of(getLocationFile() + ".partial");
            Files.writeString(temporaryFile, bootId + "\n" + location.deviceId + "\n" + location.marker);
            Files.move(temporaryFile, getLocationFile(), ATOMIC_MOVE);
        }
    }

    /** Returns the device of {@code path}, or of its nearest existing ancestor. */
    private static String readDeviceId(Path path) throws IOException {
        Path parent = path.getParent();
        return parent == null || Files.exists(path)
                ? Files.getAttribute(path, "unix:dev").toString()
                : readDeviceId(parent);
    }

    private Path getDirectory() {
        return root.toAbsolutePath().resolve("seatlog-" + new UnixSystem().getUid());
    }

    private String hashDataDirectory() {
        return Hashing.sha256().hashString(dataDirectory.toString(), UTF_8).toString();
    }

    private List<Path> listMarkers(String glob) throws IOException {
        List<Path> markers = new ArrayList<>();
        try (var entries = Files.newDirectoryStream(getDirectory(), glob)) {
            entries.forEach(markers::add);
        } catch (NoSuchFileException _) {
            return List.of();
        }
        return markers;
    }
}
