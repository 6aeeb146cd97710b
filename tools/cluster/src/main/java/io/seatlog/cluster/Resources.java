package io.seatlog.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;

/** Reads this package's resource files. */
final class Resources {
    private Resources() {}

    static String readText(String name) throws IOException {
        try (InputStream input = Objects.requireNonNull(Resources.class.getResourceAsStream(name), name)) {
            return new String(input.readAllBytes(), UTF_8);
        }
    }
}
