package io.seatlog.server.backup;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.protobuf.UnsafeByteOperations;
import io.seatlog.api.backup.BackupChunk;
import io.seatlog.api.backup.BackupHeader;
import io.seatlog.api.backup.KnownPart;
import io.seatlog.command.chunk.Chunk;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/** The parts of a verified backup file, each of which is read when it is accessed. */
public final class BackupParts extends AbstractList<byte[]> {
    /** Keeps a request below {@link BackupService#MAX_REQUEST_BYTES}. */
    private static final int MAX_KNOWN_PART_COUNT = 500_000;

    private final BackupFile file;
    private final List<Chunk> names = new ArrayList<>();
    private final Map<Chunk, Long> offsets = new HashMap<>();

    /** @throws IllegalArgumentException if the file is not a backup, or is damaged or truncated */
    public BackupParts(Path path) throws IOException {
        file = BackupFile.readFile(path, this::addPart);
    }

    /**
     * Writes {@code download} to a new file, in one pass instead of the three of {@link BackupFile#writeFile} and the other
     * constructor. The file is not durable, and each part is verified only when it is accessed.
     */
    public BackupParts(Path path, Iterator<BackupChunk> download) throws IOException {
        PeekingIterator<BackupChunk> chunks = Iterators.peekingIterator(download);
        checkArgument(chunks.hasNext() && chunks.peek().hasHeader(), "the download has no header");
        BackupHeader header = chunks.peek().getHeader();
        Files.createFile(path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        try (OutputStream output = Files.newOutputStream(path)) {
            file = new BackupFile(
                    path,
                    header,
                    BackupFile.writeChunks(output, chunks, this::addPart).toString());
        }
        checkArgument(
                names.size() == header.getPartCount(),
                "the download has %s parts; expected %s",
                names.size(),
                header.getPartCount());
    }

    private void addPart(BackupChunk chunk, long endOffset) {
        if (!chunk.hasHeader()) {
            names.add(Chunk.identifyContent(chunk.getPart().toByteArray()));
            offsets.put(names.getLast(), endOffset - chunk.getPart().size());
        }
    }

    public BackupFile getFile() {
        return file;
    }

    /** Returns the {@code known_parts} of a download that omits these parts. */
    public List<Long> listKnownParts() {
        return names.stream().limit(MAX_KNOWN_PART_COUNT).map(Chunk::hashHigh).toList();
    }

    /** Returns {@code download} with the parts that it omits. */
    public Iterator<BackupChunk> completeDownload(Iterator<BackupChunk> download) {
        return Iterators.transform(download, chunk -> {
            if (!chunk.hasKnownPart()) {
                return chunk;
            }
            KnownPart known = chunk.getKnownPart();
            byte[] part = readPart(new Chunk(known.getHashHigh(), known.getHashLow(), known.getByteCount()));
            return BackupChunk.newBuilder()
                    .setPart(UnsafeByteOperations.unsafeWrap(part))
                    .build();
        });
    }

    @Override
    public byte[] get(int index) {
        return readPart(names.get(index));
    }

    @Override
    public int size() {
        return names.size();
    }

    private byte[] readPart(Chunk name) {
        Long offset = offsets.get(name);
        checkArgument(offset != null, "%s lacks a part that the replica has omitted", file.path());
        byte[] part = new byte[name.byteCount()];
        try (var input = new RandomAccessFile(file.path().toFile(), "r")) {
            input.seek(offset);
            input.readFully(part);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read " + file.path() + ": " + exception, exception);
        }
        checkArgument(Chunk.identifyContent(part).equals(name), "%s has changed since it was verified", file.path());
        return part;
    }
}
