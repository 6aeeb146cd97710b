package io.seatlog.feed;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The stored ranks whose results no quorum had confirmed, and the result sums of this process do not include. They may be wrong,
 * so a later segment must replace them. Thread-safe.
 */
final class UnconfirmedRanges {
    /** A replica whose results differ learns so within seconds. */
    static final long MAX_TAIL_MICROS = 10_000_000;

    private static final Logger LOGGER = LoggerFactory.getLogger(UnconfirmedRanges.class);
    /** The bounds of the ranges, as one {@linkplain Frames frame}. It exists only while there is a range. */
    private static final String FILE_NAME = "unconfirmed";

    private final Path file;
    private final AtomicReference<ImmutableRangeSet<Long>> ranges;
    private ImmutableRangeSet<Long> savedRanges;

    UnconfirmedRanges(Path directory) {
        file = directory.resolve(FILE_NAME);
        savedRanges = readRanges(file);
        ranges = new AtomicReference<>(savedRanges);
    }

    private static ImmutableRangeSet<Long> readRanges(Path file) {
        ImmutableRangeSet.Builder<Long> builder = ImmutableRangeSet.builder();
        try {
            ByteReader content = Frames.readFrame(ByteBuffer.wrap(Files.readAllBytes(file)));
            while (content.getRemaining() > 0) {
                builder.add(Range.openClosed(content.readVarint(), content.readVarint()));
            }
        } catch (NoSuchFileException _) {
            // Every rank is confirmed.
        } catch (IOException exception) {
            LOGGER.warn("Cannot read {}: {}. Its ranks count as confirmed.", file, exception.toString());
        }
        return builder.build();
    }

    /** Returns the end of a replica's {@code coverage} in which it may have wrong results without a dispute. */
    static RangeSet<Long> selectTail(RangeSet<Long> coverage) {
        return coverage.isEmpty()
                ? coverage
                : coverage.subRangeSet(Range.greaterThan(coverage.span().upperEndpoint() - MAX_TAIL_MICROS));
    }

    /** Does not block. */
    ImmutableRangeSet<Long> getRanges() {
        return Objects.requireNonNull(ranges.get());
    }

    void addRanges(RangeSet<Long> addedRanges) {
        ranges.updateAndGet(current -> current.union(addedRanges));
    }

    void removeRange(Range<Long> range) {
        ranges.updateAndGet(
                current -> current.intersects(range) ? current.difference(ImmutableRangeSet.of(range)) : current);
    }

    synchronized void saveRanges() throws IOException {
        ImmutableRangeSet<Long> current = getRanges();
        if (current.equals(savedRanges)) {
            return;
        }
        if (current.isEmpty()) {
            Files.deleteIfExists(file);
        } else {
            var content = new ByteWriter(32);
            for (Range<Long> range : current.asRanges()) {
                content.writeVarint(range.lowerEndpoint());
                content.writeVarint(range.upperEndpoint());
            }
            FeedFiles.replaceFile(file, Frames.createFrame(content));
        }
        savedRanges = current;
    }
}
