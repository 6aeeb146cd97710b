package io.seatlog.reader;

import static com.google.common.base.Preconditions.checkArgument;

import io.seatlog.client.Endpoint;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * @param name selects NAME.pem and NAME-key.pem in the security directory
 * @param dataDirectory has only copies: the last loaded backup, the feed and the members
 * @param defaultMaxStaleness the age beyond which the reader is not ready, and refuses a read without a bound of its own
 * @param servesFeed whether the reader keeps a copy of the change feed
 * @param upstreamReader the gRPC address of a reader whose feed it prefers to a voter's
 */
public record ReaderOptions(
        String name,
        Path dataDirectory,
        InetSocketAddress grpcAddress,
        InetSocketAddress httpAddress,
        Duration defaultMaxStaleness,
        boolean servesFeed,
        @Nullable Endpoint upstreamReader) {
    public ReaderOptions {
        checkArgument(
                name.matches("[A-Za-z0-9][\\w-]{0,62}"),
                "name is '%s'; expected 1 to 63 letters, digits, hyphens or underscores",
                name);
        checkArgument(
                defaultMaxStaleness.toMillis() > 0,
                "the maximum staleness is %s ms; expected at least 1",
                defaultMaxStaleness.toMillis());
    }
}
