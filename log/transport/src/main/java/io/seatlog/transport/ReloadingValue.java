package io.seatlog.transport;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A value that is loaded from a few small files, and again whenever their content changes. After a failed reload, the
 * previous value stays. It polls, since change notifications miss the symbolic links that a container's secrets use.
 */
public final class ReloadingValue<T> implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Logger LOGGER = LoggerFactory.getLogger(ReloadingValue.class);

    private final String description;
    private final List<Path> files;
    private volatile T value;
    private volatile @Nullable String failure;
    private volatile boolean isClosed;
    private List<ByteBuffer> loadedContent;
    private List<ByteBuffer> polledContent;

    /** Throws what {@code initialLoader} throws. */
    public ReloadingValue(String description, List<Path> files, Loader<T> initialLoader) throws IOException {
        this.description = description;
        this.files = List.copyOf(files);
        loadedContent = readFiles();
        polledContent = loadedContent;
        value = initialLoader.loadValue();
    }

    public interface Loader<T> {
        T loadValue() throws IOException;
    }

    /** @param onReload runs after {@link #getValue} has begun to return a new value */
    public void startPolling(Loader<T> loader, Runnable onReload) {
        Thread.ofVirtual().name("credential-reloader").start(() -> {
            try {
                for (Thread.sleep(POLL_INTERVAL); !isClosed; Thread.sleep(POLL_INTERVAL)) {
                    if (pollFiles(loader)) {
                        onReload.run();
                    }
                }
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        });
    }

    public T getValue() {
        return value;
    }

    /** Whether the files differ from the value in use because they could not be loaded. */
    public boolean hasFailed() {
        return failure != null;
    }

    /** Returns true if it has replaced the value. */
    boolean pollFiles(Loader<T> loader) {
        try {
            List<ByteBuffer> previousContent = polledContent;
            polledContent = readFiles();
            if (polledContent.equals(loadedContent)) {
                failure = null;
                return false;
            }
            // A file that is being copied can be empty, and a certificate can arrive before its key.
            if (!polledContent.equals(previousContent)) {
                return false;
            }
            T newValue = loader.loadValue();
            if (!polledContent.equals(readFiles())) {
                return false;
            }
            value = newValue;
            loadedContent = polledContent;
            failure = null;
            LOGGER.info("Reloaded {}", description);
            return true;
        } catch (IOException | RuntimeException exception) {
            if (failure == null) {
                LOGGER.error(
                        "Cannot reload {}, so the previous ones stay in use: {}", description, exception.toString());
            }
            failure = exception.toString();
            return false;
        }
    }

    private List<ByteBuffer> readFiles() throws IOException {
        List<ByteBuffer> content = new ArrayList<>();
        for (Path file : files) {
            try {
                content.add(ByteBuffer.wrap(Files.readAllBytes(file)));
            } catch (NoSuchFileException _) {
                content.add(ByteBuffer.allocate(0));
            }
        }
        return content;
    }

    @Override
    public void close() {
        isClosed = true;
    }
}
