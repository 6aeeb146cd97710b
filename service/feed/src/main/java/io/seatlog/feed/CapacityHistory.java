package io.seatlog.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableMap;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Epoch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * The raises of {@link Epoch#capacity}, which are no changes of the feed, but which a restore needs.
 *
 * @param startMicrosByLimit the start of the earliest epoch that is known to have the limit
 */
public record CapacityHistory(Map<Limit, Long> startMicrosByLimit) {
    public static final CapacityHistory EMPTY = new CapacityHistory(Map.of());

    static final String FILE_NAME = "capacity";

    public record Limit(String key, long value) {}

    public CapacityHistory {
        startMicrosByLimit = ImmutableMap.copyOf(startMicrosByLimit);
    }

    static CapacityHistory createForEpoch(Epoch epoch) {
        Map<Limit, Long> starts = new HashMap<>();
        epoch.capacity().forEach((key, value) -> starts.put(new Limit(key, value), epoch.startMicros()));
        return new CapacityHistory(starts);
    }

    CapacityHistory mergeHistory(CapacityHistory other) {
        Map<Limit, Long> starts = new HashMap<>(startMicrosByLimit);
        other.startMicrosByLimit.forEach((limit, startMicros) -> starts.merge(limit, startMicros, Math::min));
        return new CapacityHistory(starts);
    }

    /** Returns 0 if the capacity {@code key} is not known to have been raised by {@code timeMicros}. */
    public long findCapacity(String key, long timeMicros) {
        return startMicrosByLimit.entrySet().stream()
                .filter(entry -> entry.getKey().key.equals(key) && entry.getValue() <= timeMicros)
                .mapToLong(entry -> entry.getKey().value)
                .reduce(0, Math::max);
    }

    /** Returns one {@linkplain Frames frame}. */
    public byte[] encodeFrame() {
        var content = new ByteWriter(64);
        startMicrosByLimit.forEach((limit, startMicros) -> {
            byte[] key = limit.key.getBytes(UTF_8);
            content.writeVarint(key.length);
            content.writeBytes(key, 0, key.length);
            content.writeVarint(limit.value);
            content.writeVarint(startMicros);
        });
        return Frames.createFrame(content);
    }

    public static CapacityHistory decodeFrame(byte[] frame) throws IOException {
        ByteReader content = Frames.readFrame(ByteBuffer.wrap(frame));
        Map<Limit, Long> starts = new HashMap<>();
        while (content.getRemaining() > 0) {
            var limit = new Limit(new String(content.readBytes(content.readCount()), UTF_8), content.readVarint());
            starts.put(limit, content.readVarint());
        }
        return new CapacityHistory(starts);
    }

    static CapacityHistory readFile(Path directory) throws IOException {
        try {
            return decodeFrame(Files.readAllBytes(directory.resolve(FILE_NAME)));
        } catch (NoSuchFileException _) {
            return EMPTY;
        }
    }
}
